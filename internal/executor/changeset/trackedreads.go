package changeset

import (
	"strings"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot/reads"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// MaxReadPreconditionCount leaves half of a commit's preconditions to other causes.
const MaxReadPreconditionCount = 4096

// TrackedReads is a pb.TrackedReads for lookups. A read is stale if the head's content differs from what the mount last saved,
// and a listing if the head has other names there.
type TrackedReads struct {
	*pb.TrackedReads
	matcher pathrules.Matcher
	isRead  map[string]bool
}

// NewTrackedReads accepts nil, which tracks nothing.
func NewTrackedReads(message *pb.TrackedReads) (TrackedReads, error) {
	matcher, err := pathrules.NewMatcher(message.GetGlobs())
	t := TrackedReads{message, matcher, make(map[string]bool, len(message.GetKeys()))}
	for _, key := range message.GetKeys() {
		t.isRead[string(key)] = true
	}
	return t, err
}

// IsEmpty reports whether no change can make a commit stale.
func (t TrackedReads) IsEmpty() bool {
	return len(t.isRead) == 0 && !t.GetIsAll() && len(t.GetStaleKeys()) == 0 && !t.GetHasUnknownStaleKeys()
}

// ListStaleKeys returns the reads that the change of a path from before to after makes stale. tree has before.
// A change of a database's log is one of its main file, because a transaction may be only there.
func (t TrackedReads) ListStaleKeys(tree manifest.Tree, before, after manifest.Entry) (keys []string) {
	isRead := func(key, path string) bool { return t.isRead[key] || t.GetIsAll() && t.matcher.Matches(path) }
	hasContent := isFileOrLink(before) || isFileOrLink(after)
	if hasContent && !before.HasSameContent(after) {
		if isRead(after.Path, after.Path) {
			keys = append(keys, after.Path)
		}
		for _, mainPath := range pathrules.ListMainPaths(after.Path) {
			if isRead(mainPath, mainPath) && pathrules.MayBeMainFile(tree.Get(mainPath)) {
				keys = append(keys, mainPath)
			}
		}
	}
	if parent, _ := manifest.SplitPath(after.Path); before.Exists() != after.Exists() && isRead(reads.GetListingKey(parent), parent) {
		keys = append(keys, reads.GetListingKey(parent))
	}
	if before.Kind == manifest.Directory && after.Kind != manifest.Directory && isRead(reads.GetListingKey(after.Path), after.Path) {
		keys = append(keys, reads.GetListingKey(after.Path))
	}
	return keys
}

func getEntryKey(entry manifest.Entry) string {
	if entry.Kind == manifest.Directory {
		return reads.GetListingKey(entry.Path)
	}
	return entry.Path
}

// ListPreconditions returns preconditions without a base that refuse every change which can make a read stale.
//
// One on a directory stands for the reads below it, and so also refuses other changes. It is divided while the result has at most
// preferredCount, and beyond that above the paths that other commits are known to change.
func (t TrackedReads) ListPreconditions(isContended map[string]bool, preferredCount int) (preconditions []*pb.Precondition) {
	if t.GetIsAll() {
		patterns, isWhole := t.matcher.ListPatterns()
		if isWhole {
			return []*pb.Precondition{{}}
		}
		for _, pattern := range patterns {
			preconditions = append(preconditions, &pb.Precondition{Glob: pattern})
		}
	}
	if len(t.isRead) == 0 {
		return preconditions
	}
	children := t.listReadChildren()
	// pending has the uncontended paths, which are divided last.
	contended, pending := []string{""}, []string(nil)
	for len(contended)+len(pending) > 0 {
		queue, maxCount := &contended, MaxReadPreconditionCount
		if len(contended) == 0 {
			queue, maxCount = &pending, min(preferredCount, maxCount)
		}
		path := (*queue)[0]
		*queue = (*queue)[1:]
		if t.isRead[path] || len(preconditions)+len(contended)+len(pending)+len(children[path]) >= maxCount {
			preconditions = append(preconditions, &pb.Precondition{Path: []byte(path)})
			continue
		} else if t.isRead[reads.GetListingKey(path)] {
			preconditions = append(preconditions, &pb.Precondition{Path: []byte(path), IsListing: true})
		}
		for _, child := range children[path] {
			if isContended[child] {
				contended = append(contended, child)
			} else {
				pending = append(pending, child)
			}
		}
	}
	return preconditions
}

// listReadChildren returns the children of each directory that have a read at or below them.
func (t TrackedReads) listReadChildren() map[string][]string {
	children, isAdded := map[string][]string{}, map[string]bool{"": true}
	for _, key := range t.GetKeys() {
		path := strings.TrimSuffix(string(key), "/")
		if manifest.ValidatePath(path) != nil {
			continue // No generation has it.
		}
		for !isAdded[path] {
			parent, _ := manifest.SplitPath(path)
			isAdded[path], children[parent] = true, append(children[parent], path)
			path = parent
		}
	}
	return children
}

// ListBytecodeSources returns the modules whose cached bytecode is among paths. Python opens only that, after a stat of the module.
func ListBytecodeSources(paths []string) (sources []string) {
	for _, path := range paths {
		cache, name := manifest.SplitPath(path)
		if directory, cacheName := manifest.SplitPath(cache); cacheName == "__pycache__" && strings.HasSuffix(name, ".pyc") {
			module, _, _ := strings.Cut(name, ".")
			sources = append(sources, manifest.JoinPath(directory, module+".py"))
		}
	}
	return sources
}
