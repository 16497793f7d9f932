package snapshot

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// GetFileClock returns a time in nanoseconds that no later change of a file precedes.
func GetFileClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // This clock always exists.
	return now.Nano()
}

// ConvertGitIndex returns the form in which an index of c.Tree is saved. saved is the index that it replaces, or nil.
func (c *Capture) ConvertGitIndex(ctx context.Context, index manifest.Entry, saved []byte) ([]byte, error) {
	return gitindex.Source{Tree: c.Tree, ReadChunk: c.ReadChunk}.ConvertToStored(ctx, index, saved, c.getGitStat)
}

func (c *Capture) getGitStat(path string) (gitindex.Stat, bool) {
	if c.process != nil {
		stat, ok := c.process.gitStats[path]
		return stat, ok
	}
	n := c.root.findDescendant(path)
	if n == nil || n.isMetacopy {
		return gitindex.Stat{}, false
	}
	return gitindex.Stat{ChangedNanos: n.version.changedNanos, ModifiedNanos: n.version.modifiedNanos, Inode: n.version.inode}, true
}

// ReplaceFile makes c hold file, whose bytes getContent returns, in place of the captured one. A copy of c is not affected.
func (c *Capture) ReplaceFile(file manifest.Entry, getContent func() ([]byte, error)) {
	c.Tree, c.replacement = c.Tree.Apply([]manifest.Entry{file}), &replacement{file.Path, getContent, c.replacement}
}

// replacement is an element of an immutable list, newest first.
type replacement struct {
	path       string
	getContent func() ([]byte, error)
	next       *replacement
}

func (r *replacement) findPath(path string) *replacement {
	for r != nil && r.path != path {
		r = r.next
	}
	return r
}

func (r *replacement) readChunk(entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	content, err := r.getContent()
	if err != nil {
		return nil, err
	}
	return append(buffer[:0], content[index*chunk.MaxSize:][:entry.GetChunk(index).Size]...), nil
}

// showGitIndexes gives the indexes of tree the stat data of the files that w has written to root.
//
// Those files have the present change time, and Git compares whole seconds, so it would miss an edit in this second that keeps size and time.
// Either the second ends within maxDelay, or the index becomes as old as those files, which makes Git read them.
func (w *writer) showGitIndexes(ctx context.Context, root int, tree manifest.Tree, maxDelay time.Duration) error {
	source := gitindex.Source{Tree: tree, ReadChunk: func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		if w.isChanged(entry) {
			return w.spec.ReadChunk(ctx, entry, index, buffer)
		}
		return w.spec.Base.ReadChunk(ctx, entry.GetChunk(index), buffer)
	}}
	second := time.Unix(failpoint.Override[int64]("snapshot.git-clock-offset", 0), GetFileClock()).Truncate(time.Second)
	for index := range tree.All() {
		if !gitindex.IsIndex(tree, index) {
			continue
		}
		if isCurrent, err := w.isShownByBase(ctx, source, index); err != nil {
			return err
		} else if isCurrent {
			continue
		}
		oldestNanos, newestSecond := int64(math.MaxInt64), second
		shown, err := source.ConvertToShown(ctx, index, func(file manifest.Entry) (gitindex.Stat, bool) {
			var stat unix.Stat_t
			err := unix.Fstatat(root, file.Path, &stat, unix.AT_SYMLINK_NOFOLLOW)
			version := newFileVersion(&stat)
			if version.changedNanos >= second.UnixNano() {
				oldestNanos = min(oldestNanos, version.modifiedNanos)
			}
			if changed := time.Unix(0, version.changedNanos).Truncate(time.Second); changed.After(newestSecond) {
				newestSecond = changed // A fine-grained change time can lead the coarse clock.
			}
			return gitindex.Stat{ChangedNanos: version.changedNanos, ModifiedNanos: version.modifiedNanos, Inode: stat.Ino, UID: stat.Uid, GID: stat.Gid}, err == nil
		})
		if err != nil {
			return err
		}
		// Git takes an index time of zero seconds for unknown.
		if oldestNanos != math.MaxInt64 && (time.Until(newestSecond.Add(time.Second)) <= maxDelay || oldestNanos < int64(time.Second)) {
			waitForNewerChangeTime(newestSecond.UnixNano(), false)
		}
		if GetFileClock() >= newestSecond.Add(time.Second).UnixNano() {
			oldestNanos = math.MaxInt64
		}
		if err := overwriteFile(root, index.WithTime(min(oldestNanos, GetFileClock())), shown.Data); err != nil {
			return NewPathError("write", index.Path, err)
		}
	}
	return nil
}

// isShownByBase reports whether root is an overlay whose lower layers show index, and the changes do not affect it.
func (w *writer) isShownByBase(ctx context.Context, source gitindex.Source, index manifest.Entry) (bool, error) {
	if !w.from.Get(index.Path).Equal(index) {
		return false, nil
	}
	shown, err := source.ConvertToShown(ctx, index, func(manifest.Entry) (gitindex.Stat, bool) { return gitindex.Stat{}, false })
	return !slices.ContainsFunc(w.spec.Changes, shown.Dependencies.Contains), err
}

// overwriteFile leaves a file that an executor without privilege may not write.
func overwriteFile(root int, entry manifest.Entry, content []byte) error {
	descriptor, err := openAt(root, entry.Path, unix.O_WRONLY|unix.O_TRUNC, 0)
	if errors.Is(err, unix.EACCES) {
		return nil
	} else if err != nil {
		return err
	}
	file := os.NewFile(uintptr(descriptor), entry.Path)
	_, err = file.Write(content)
	return errors.Join(err, file.Close(), setModifiedTime(root, entry.Path, entry))
}
