package writeback

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/pathrules"
	"github.com/quillfern/snapws/proto/pb"
)

const reasonExcluded = "excluded by the workspace's path rules"

// change is a path whose captured content differs from what the mount last saved.
type change struct {
	before, after manifest.Entry
	// group holds the roots of the path's atomic group, if it has one.
	group []string
}

func (c change) isDirectory() bool {
	return c.before.Kind == manifest.Directory || c.after.Kind == manifest.Directory
}

// changeList holds changes in path order, in 24 bytes each.
type changeList []listedChange

type listedChange struct {
	manifest.Difference
	group *[]string
}

func (c listedChange) expand() (expanded change) {
	if expanded.before, expanded.after = c.GetEntries(); c.group != nil {
		expanded.group = *c.group
	}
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

// AddCaptureOptions tells a capture which content is saved already, and which paths it need not read.
func (l *Ledger) AddCaptureOptions(options snapshot.CaptureOptions) snapshot.CaptureOptions {
	options.Saved = new(l.savedTree)
	if len(l.record.GetWorkspace().GetRules().GetExclude()) > 0 {
		options.Exclude = func(path string, _ bool) bool { return l.rules.IsExcluded(path) }
	}
	return options
}

// ListChanges returns what a commit of capture would save and skip.
func (l *Ledger) ListChanges(ctx context.Context, capture *snapshot.Capture) ([]*pb.PathChange, []*pb.SkippedPath, error) {
	changes, skipped, err := l.findSavableChanges(ctx, capture)
	if err != nil {
		return nil, nil, err
	}
	messages := make([]*pb.PathChange, 0, len(changes))
	for change := range changes.all() {
		messages = append(messages, NewPathChange([]byte(change.after.Path), change.before.Exists(), change.after.Exists()))
	}
	return messages, skipped, nil
}

// NewPathChange classifies a change by the path's existence before and after it.
func NewPathChange(path []byte, existed, exists bool) *pb.PathChange {
	kind := "modified"
	if !existed {
		kind = "added"
	} else if !exists {
		kind = "deleted"
	}
	return &pb.PathChange{Path: path, Kind: kind}
}

func (l *Ledger) findSavableChanges(ctx context.Context, capture *snapshot.Capture) (changeList, []*pb.SkippedPath, error) {
	changes, err := l.findChanges(ctx, capture)
	if err != nil {
		return nil, nil, err
	}
	skipped := listSkipped(capture)
	excluded := map[string]bool{}
	changes = slices.DeleteFunc(changes, func(listed listedChange) bool {
		c, path := listed.expand(), listed.GetPath()
		parent, _ := manifest.SplitPath(path)
		if c.before.Exists() || !excluded[parent] && !l.rules.IsExcluded(path) {
			return false
		}
		excluded[path] = true
		skipped = append(skipped, &pb.SkippedPath{Path: []byte(path), Reason: reasonExcluded})
		return true
	})
	return changes, skipped, nil
}

func listSkipped(capture *snapshot.Capture) []*pb.SkippedPath {
	var messages []*pb.SkippedPath
	for _, skipped := range capture.Skipped {
		messages = append(messages, &pb.SkippedPath{Path: []byte(skipped.Path), Reason: skipped.Reason})
	}
	return messages
}

// findChanges returns the changes in path order, without the atomic groups that were only read.
func (l *Ledger) findChanges(ctx context.Context, capture *snapshot.Capture) (changeList, error) {
	var changes changeList
	isWritten := map[string]bool{} // By the first root of a group.
	for difference := range manifest.AllDifferences(l.savedTree, capture.Tree) {
		before, after := difference.GetEntries()
		if before.HasSameContent(after) {
			continue
		}
		group, err := l.findAtomicGroup(ctx, capture, after)
		if err != nil {
			return nil, err
		}
		listed := listedChange{Difference: difference}
		if group != nil {
			listed.group = new(group)
		}
		changes = append(changes, listed)
		if group != nil && !isWritten[group[0]] {
			isRead, err := l.isSideEffectOfRead(ctx, capture, listed.expand())
			if err != nil {
				return nil, err
			}
			isWritten[group[0]] = !isRead
		}
	}
	return slices.DeleteFunc(changes, func(c listedChange) bool { return c.group != nil && !isWritten[(*c.group)[0]] }), nil
}

// findAtomicGroup also recognizes a SQLite database by its header, whatever its name.
func (l *Ledger) findAtomicGroup(ctx context.Context, capture *snapshot.Capture, entry manifest.Entry) ([]string, error) {
	const minPageSize = 512
	path, database := entry.Path, entry
	if group := l.rules.FindAtomicGroup(path); group != nil {
		return group, nil
	}
	if databasePath, isJournal := strings.CutSuffix(path, "-journal"); isJournal {
		database = capture.Tree.Get(databasePath)
	}
	if database.Size == 0 || database.Size%minPageSize != 0 {
		return nil, nil
	}
	header, err := capture.ReadChunk(ctx, database, 0, nil)
	if apierror.HasCode(err, apierror.Busy) {
		return pathrules.GetDatabaseGroup(path), nil // The file is being written. A needless group only adds preconditions.
	}
	if err != nil || !pathrules.IsDatabaseHeader(header) {
		return nil, err
	}
	return pathrules.GetDatabaseGroup(path), nil
}

// isSideEffectOfRead reports whether a query can cause the change of an atomic path: git refreshes
// the stat data in its index, and SQLite creates or removes its shared-memory file and an empty log.
func (l *Ledger) isSideEffectOfRead(ctx context.Context, capture *snapshot.Capture, c change) (bool, error) {
	path := c.after.Path
	isFileOrAbsent := c.before.Kind <= manifest.File && c.after.Kind <= manifest.File
	if suffix, ok := strings.CutPrefix(path, c.group[0]); ok && isFileOrAbsent && len(c.group) > 1 && l.savedTree.Get(c.group[0]).Kind == manifest.File {
		return suffix == "-shm" || suffix != "" && c.before.Size == 0 && c.after.Size == 0, nil
	}
	if !strings.HasSuffix("/"+path, "/.git/index") || c.before.Kind != manifest.File || c.after.Kind != manifest.File || max(c.before.Size, c.after.Size) > maxMergeFileBytes {
		return false, nil
	}
	after, err := readFile(c.after, func(index int) ([]byte, error) { return capture.ReadChunk(ctx, c.after, index, nil) })
	var before []byte
	if err == nil {
		before, err = l.readSaved(ctx, c.before)
	}
	if apierror.HasCode(err, apierror.Busy) || apierror.HasCode(err, apierror.NotFound) {
		return false, nil // git is still writing the index, or the saved one was collected after the lease expired.
	}
	return err == nil && pathrules.IsSameGitIndex(before, after), err
}

// readSaved returns the content of an entry of savedTree.
func (l *Ledger) readSaved(ctx context.Context, entry manifest.Entry) ([]byte, error) {
	if l.saved[entry.Path].diverged {
		content, err := l.store.GetContent(l.mountID, entry.Path)
		if err != nil || slices.Equal(chunk.Split(content), entry.Chunks) {
			return content, err
		}
	}
	if slices.Equal(l.base.Tree().Get(entry.Path).Chunks, entry.Chunks) {
		return readFile(entry, func(index int) ([]byte, error) { return l.base.ReadChunk(ctx, entry.GetChunk(index), nil) })
	}
	return l.readStored(ctx, entry, l.getMinIndex(), nil)
}

// readStored returns the content of a committed file. It asks storage for the chunks that known lacks.
func (l *Ledger) readStored(ctx context.Context, entry manifest.Entry, minIndex uint64, known map[chunk.Hash][]byte) ([]byte, error) {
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
func (l *Ledger) checkBase(changes changeList) error {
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
