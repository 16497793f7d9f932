package writeback

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// change is a path whose captured content differs from what the mount last saved.
type change struct {
	before, after manifest.Entry
	// group is the path's atomic group, or nil.
	group *pathrules.Group
}

func (c change) isDirectory() bool {
	return c.before.Kind == manifest.Directory || c.after.Kind == manifest.Directory
}

// changeList holds changes in path order, in 24 bytes each.
type changeList []listedChange

type listedChange struct {
	manifest.Difference
	group *pathrules.Group
}

func (c listedChange) expand() (expanded change) {
	expanded.before, expanded.after = c.GetEntries()
	expanded.group = c.group
	return expanded
}

func (l changeList) all() iter.Seq[change] {
	return func(yield func(change) bool) {
		for _, listed := range l {
			if !yield(listed.expand()) {
				return
			}
		}
	}
}

func (l changeList) find(path string) (change, bool) {
	index, found := slices.BinarySearchFunc(l, path, func(c listedChange, path string) int { return strings.Compare(c.GetPath(), path) })
	if !found {
		return change{}, false
	}
	return l[index].expand(), true
}

// AddCaptureOptions tells a capture which content is saved already.
func (l *CommitState) AddCaptureOptions(options snapshot.CaptureOptions) snapshot.CaptureOptions {
	options.Saved = new(l.savedTree)
	return options
}

// ListChanges returns the reverted replays and what a commit of capture would save, and then what it would skip.
func (l *CommitState) ListChanges(ctx context.Context, capture *snapshot.Capture) ([]*pb.PathChange, []*pb.SkippedPath, error) {
	changes, skipped, err := l.findSavableChanges(ctx, capture)
	if err != nil {
		return nil, nil, err
	}
	messages := l.describeRevertedReplays(capture, changes)
	changes, skipped = l.removeSkippedReplays(changes, skipped)
	for change := range changes.all() {
		messages = append(messages, manifest.NewPathChange([]byte(change.after.Path), change.before.Exists(), change.after.Exists()))
	}
	return messages, skipped, nil
}

func (l *CommitState) findSavableChanges(ctx context.Context, capture *snapshot.Capture) (changeList, []*pb.SkippedPath, error) {
	changes, skipped, err := l.findChanges(ctx, capture)
	if err != nil {
		return nil, nil, err
	}
	changes, excluded, err := l.removeExcluded(ctx, capture, changes)
	if err != nil {
		return nil, nil, err
	}
	changes, skipped = keepSelected(capture, changes, slices.Concat(listSkipped(capture), skipped, excluded))
	return changes, skipped, nil
}

// removeOrphanDeletions is for a mount that an earlier release made of an invalid generation. It never showed the orphans, so the run has not deleted them.
func (l *CommitState) removeOrphanDeletions(changes changeList) changeList {
	base := l.base.Tree()
	if base.Validate(manifest.Tree{}) == nil {
		return changes
	}
	return slices.DeleteFunc(changes, func(c listedChange) bool {
		_, isSaved := l.saved[c.GetPath()]
		return !isSaved && !c.expand().after.Exists() && base.IsOrphan(c.GetPath())
	})
}

func listSkipped(capture *snapshot.Capture) []*pb.SkippedPath {
	var messages []*pb.SkippedPath
	for _, skipped := range capture.Skipped {
		messages = append(messages, &pb.SkippedPath{Path: []byte(skipped.Path), Reason: skipped.Reason})
	}
	return messages
}

func listContentChanges(from, to manifest.Tree) (changes changeList) {
	for difference := range manifest.AllDifferences(from, to) {
		if before, after := difference.GetEntries(); !before.HasSameContent(after) {
			changes = append(changes, listedChange{Difference: difference})
		}
	}
	return changes
}

// readSaved returns the content of an entry of savedTree.
func (l *CommitState) readSaved(ctx context.Context, entry manifest.Entry) ([]byte, error) {
	if l.saved[entry.Path].diverged || l.findRebasedEntry(entry).Exists() { // See addCollectedAncestors for the latter.
		content, err := l.store.GetContent(l.mountID, entry.Path)
		if err != nil || slices.Equal(chunk.Split(content), entry.Chunks) {
			return content, err
		}
	}
	for _, base := range []Base{l.base, l.rebasedBase} {
		if base != nil && slices.Equal(base.Tree().Get(entry.Path).Chunks, entry.Chunks) {
			return readFile(entry, func(index int) ([]byte, error) { return base.ReadChunk(ctx, entry.GetChunk(index), nil) })
		}
	}
	return l.readStored(ctx, entry, l.getMinIndex(), nil)
}

// readStored returns the content of a committed file. It asks storage for the chunks that known lacks.
func (l *CommitState) readStored(ctx context.Context, entry manifest.Entry, minIndex uint64, known map[chunk.Hash][]byte) ([]byte, error) {
	var missing []chunk.Ref
	for _, ref := range entry.AllChunks() {
		if known[ref.Hash] == nil {
			missing = append(missing, ref)
		}
	}
	var mutex sync.Mutex
	fetched := make(map[chunk.Hash][]byte, len(missing))
	err := l.packs.ReadChunks(ctx, l.workspaceID, minIndex, missing, func(hash chunk.Hash, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		fetched[hash] = slices.Clone(data)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return readFile(entry, func(index int) ([]byte, error) {
		if data := known[entry.Chunks[index]]; data != nil {
			return data, nil
		}
		return fetched[entry.Chunks[index]], nil
	})
}

func readFile(entry manifest.Entry, readChunk func(index int) ([]byte, error)) ([]byte, error) {
	content := make([]byte, 0, entry.Size)
	for index := range entry.Chunks {
		data, err := readChunk(index)
		if err != nil {
			return nil, err
		}
		content = append(content, data...)
	}
	return content, nil
}

// checkBase implements I2 for writes: a run may have copied damaged bytes of its base into any file
// that it wrote. So over a damaged base, only chunks that the mount had before can be saved.
func (l *CommitState) checkBase(changes changeList) error {
	l.verifyReplacedChunks(changes)
	damage := l.base.CheckIntegrity()
	if damage == nil {
		return nil
	}
	known := map[chunk.Hash]bool{}
	for entry := range l.savedTree.All() {
		for _, hash := range entry.Chunks {
			known[hash] = true
		}
	}
	for c := range changes.all() {
		if slices.ContainsFunc(c.after.Chunks, func(hash chunk.Hash) bool { return !known[hash] }) {
			return apierror.New(apierror.BaseDamaged, "the cache under %q is damaged (%v), so %q may hold wrong bytes that the run read from it; "+
				"nothing was committed or discarded: check the changed files, copy them into a new mount, and unmount this one with --discard",
				l.record.GetDirectory(), damage, c.after.Path)
		}
	}
	return nil
}

// convertAll converts each value when it is needed, so that no second copy of a large delta exists.
func convertAll[From, To any](values iter.Seq[From], convert func(From) To) iter.Seq[To] {
	return func(yield func(To) bool) {
		values(func(value From) bool { return yield(convert(value)) })
	}
}

func sortKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }
