package writeback

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// readerReasonPrefix starts the reason for each skipped change of a group that was only read.
const readerReasonPrefix = "left by a reader of "

const lockReasonPrefix = "a lock file of "

const reasonOutsideRepository = "it names a Git directory outside the source, which all runs would share: import a clone to keep the history"

// classifier is a pathrules.Classifier that reads headers from a capture. Its results hold only if readErr is nil afterwards.
type classifier struct {
	*pathrules.Classifier
	readErr error
}

// newClassifier classifies the paths of trees, newest first. A file that capture lacks counts as being written.
func newClassifier(ctx context.Context, rules *pathrules.Rules, capture *snapshot.Capture, trees ...manifest.Tree) *classifier {
	c := &classifier{}
	c.Classifier = rules.NewClassifier(func(entry manifest.Entry) []byte {
		if entry = capture.Tree.Get(entry.Path); entry.Size == 0 {
			return nil
		}
		header, err := capture.ReadChunk(ctx, entry, 0, nil)
		if !apierror.HasCode(err, apierror.Busy) {
			c.readErr = cmp.Or(c.readErr, err)
		}
		return header
	}, trees...)
	tracker := gitindex.NewTracker(gitindex.Source{Tree: capture.Tree, ReadChunk: capture.ReadChunk})
	c.IsTracked = func(path string) bool {
		isTracked, err := tracker.IsTracked(ctx, path)
		if !apierror.HasCode(err, apierror.Busy) && !apierror.HasCode(err, apierror.NotFound) {
			c.readErr = cmp.Or(c.readErr, err)
		}
		return isTracked
	}
	return c
}

// newChangeClassifier classifies the changes of capture, also by what their paths held when they were last saved.
func (l *CommitState) newChangeClassifier(ctx context.Context, capture *snapshot.Capture) *classifier {
	c := newClassifier(ctx, l.rules, capture, capture.Tree, l.savedTree)
	c.ReadSavedHeader = func(entry manifest.Entry) []byte {
		header, err := l.readSavedChunk(ctx, entry, 0, nil)
		if err != nil {
			return nil // The content may have been collected after the lease expired.
		}
		return header
	}
	return c
}

// applyStoreRules gives each change its atomic group. It removes and lists the lock files, and the changes of the groups that were only read.
// The deletion of a lock file that an earlier release saved is a change.
func (l *CommitState) applyStoreRules(ctx context.Context, capture *snapshot.Capture, changes changeset.List) (changeset.List, []*pb.SkippedPath, error) {
	classifier := l.newChangeClassifier(ctx, capture)
	classifier.IsInstalled = func(directory string) bool { // A database that the caller may have named keeps its group.
		isIncluded := capture.Included != nil && (capture.Included.Contains(directory) || capture.Included.IsAncestor(directory))
		return l.sentPaths == nil && capture.Selection == nil && !isIncluded && l.outputs.IsInstalled(directory)
	}
	isWritten, specialClasses := map[*pathrules.Group]bool{}, map[string]pathrules.Class{}
	changedPaths := map[*pathrules.Group][]string{}
	isPlain := l.findPlainChanges(ctx, capture, changes)
	for index, listed := range changes {
		if isPlain[index] {
			continue
		}
		c := listed.Expand()
		class := classifier.Classify(c.After.Path)
		if class.Role == pathrules.Lock && (!c.After.Exists() || c.Before.Kind == manifest.Directory) {
			class.Role = pathrules.Data
		}
		if changes[index].Group = class.Group; class.Role != pathrules.Data {
			specialClasses[c.After.Path] = class
		}
		if class.Role != pathrules.Lock && class.Group != nil {
			changedPaths[class.Group] = append(changedPaths[class.Group], c.After.Path)
		}
		if class.Role != pathrules.Lock && class.Group != nil && !isWritten[class.Group] {
			isRead, err := l.isSideEffectOfRead(ctx, capture, c, class.Role)
			if err != nil {
				return nil, nil, err
			}
			isWritten[class.Group] = !isRead
		}
	}
	queriedBy, err := l.findQueriedGroups(ctx, capture, changedPaths)
	if err != nil {
		return nil, nil, err
	}
	var skipped []*pb.SkippedPath
	changes = slices.DeleteFunc(changes, func(listed changeset.ListedChange) bool {
		path := listed.GetPath()
		switch class := specialClasses[path]; {
		case class.Role == pathrules.Lock:
			skipped = append(skipped, newSkippedLock(path, class))
		case queriedBy[listed.Group] != "":
			skipped = append(skipped, &pb.SkippedPath{Path: []byte(path), Reason: readerReasonPrefix + queriedBy[listed.Group]})
		case listed.Group == nil || isWritten[listed.Group]:
			return false
		case class.Role != pathrules.GitIndex && listed.Expand().After.Exists():
			skipped = append(skipped, &pb.SkippedPath{Path: []byte(path), Reason: readerReasonPrefix + class.Store})
		default:
			l.unlistedPaths = append(l.unlistedPaths, path)
		}
		return true
	})
	return changes, skipped, classifier.readErr
}

// findPlainChanges examines a large commit in parallel, and marks changes that have neither a group nor a role. It may leave any change unmarked.
func (l *CommitState) findPlainChanges(ctx context.Context, capture *snapshot.Capture, changes changeset.List) (isPlain []bool) {
	isPlain = make([]bool, len(changes))
	if len(changes) <= manifest.MaxBatchChanges {
		return isPlain
	}
	var group sync.WaitGroup
	length := len(changes)/runtime.GOMAXPROCS(0) + 1
	for start := 0; start < len(changes); start += length {
		group.Go(func() {
			classifier := l.newChangeClassifier(ctx, capture)
			for index := start; index < min(start+length, len(changes)) && classifier.readErr == nil; index++ {
				isPlain[index] = classifier.Classify(changes[index].GetPath()) == pathrules.Class{} && classifier.readErr == nil
			}
		})
	}
	group.Wait()
	return isPlain
}

func newSkippedLock(path string, class pathrules.Class) *pb.SkippedPath {
	return &pb.SkippedPath{Path: []byte(path), Reason: lockReasonPrefix + class.Store}
}

// RemoveLockFiles returns what an import of capture saves, and what it leaves out: lock files, and links to Git directories of the host.
// Afterwards capture has Git's indexes in their stored form.
func RemoveLockFiles(ctx context.Context, capture *snapshot.Capture) (_ manifest.Tree, skipped []*pb.SkippedPath, _ error) {
	rules, err := pathrules.New(nil)
	if err == nil {
		err = convertImportedIndexes(ctx, capture)
	}
	if err != nil {
		return manifest.Tree{}, nil, err
	}
	classifier := newClassifier(ctx, rules, capture, capture.Tree)
	source := gitindex.Source{Tree: capture.Tree, ReadChunk: capture.ReadChunk}
	var deletions []manifest.Entry
	for entry := range capture.Tree.All() {
		if class := classifier.FindRole(entry.Path); class.Role == pathrules.Lock {
			deletions, skipped = append(deletions, manifest.Entry{Path: entry.Path}), append(skipped, newSkippedLock(entry.Path, class))
		} else if isOutside, err := source.IsLinkToOutsideRepository(ctx, entry); err != nil {
			return manifest.Tree{}, nil, err
		} else if isOutside {
			deletions = append(deletions, manifest.Entry{Path: entry.Path})
			skipped = append(skipped, &pb.SkippedPath{Path: []byte(entry.Path), Reason: reasonOutsideRepository})
		}
	}
	return capture.Tree.Apply(deletions), skipped, classifier.readErr
}

// isSideEffectOfRead reports whether a query can cause the change of a file that has role.
func (l *CommitState) isSideEffectOfRead(ctx context.Context, capture *snapshot.Capture, c changeset.Change, role pathrules.Role) (bool, error) {
	switch {
	case c.Before.Kind > manifest.File || c.After.Kind > manifest.File:
		return false, nil
	case role == pathrules.Log:
		return c.Before.Size == 0 && c.After.Size == 0, nil
	case role == pathrules.GitSharedIndex:
		return !c.Before.Exists(), nil
	case role == pathrules.GitIndex:
		return merge.IsSameGitIndex(ctx, c.After.Path, l.savedTree, capture.Tree, l.readSaved, func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
			return readCaptured(ctx, capture, entry)
		})
	default:
		return role == pathrules.Transient, nil
	}
}

func readCaptured(ctx context.Context, capture *snapshot.Capture, entry manifest.Entry) ([]byte, error) {
	return readFile(entry, func(index int) ([]byte, error) { return capture.ReadChunk(ctx, entry, index, nil) })
}
