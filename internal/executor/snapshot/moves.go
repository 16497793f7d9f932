package snapshot

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// ReasonExcluded is the Skipped.Reason of a path that CaptureOptions.Exclude left out.
const ReasonExcluded = "excluded"

// RecordRenames implements Mount.RecordRenames.
func (s *Scanner) RecordRenames(hasGap bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.renames == nil {
		s.renames = renames.Start(s.Root, renames.Options{HasGap: hasGap, IsUpper: s.IsUpper})
	} else {
		s.renames.AddDirectories()
	}
}

// Close ends the recording of renames. It precedes the closing of Root. s may be nil.
func (s *Scanner) Close() {
	if s != nil {
		s.renames.Close()
	}
}

// FindMoves returns where the mount's recorded renames took the sources of query.
func (c *Capture) FindMoves(ctx context.Context, query renames.Query) ([]renames.Move, error) {
	return c.renames.FindMoves(ctx, int(c.directory.Fd()), query)
}

// TruncateRenames drops the record of what preceded the capture, once all of that is saved.
func (c *Capture) TruncateRenames() { c.renames.Truncate(c.renamePosition) }

// ListScannedFiles returns the files with an accepted size that may have another ID than the base's: all of a copy, and those of an upper directory.
func (c *Capture) ListScannedFiles(isAcceptedSize func(int64) bool) (paths []string) {
	c.root.visitDescendants("", manifest.File, func(path string, file *node) {
		if isAcceptedSize(file.version.size) {
			paths = append(paths, path)
		}
	})
	return paths
}

// maxExcludedWalkerCount bounds the goroutines of one call of ListExcludedFiles.
const maxExcludedWalkerCount = 8

// ListExcludedFiles returns the accepted files that CaptureOptions.Exclude left out, outside the directories that isSkipped accepts.
// They are in path order, and have no chunks. It calls both functions concurrently.
func (c *Capture) ListExcludedFiles(
	ctx context.Context, isAccepted func(path string, size int64) bool, isSkipped func(path string) bool,
) (files []manifest.Entry, _ error) {
	var mutex sync.Mutex
	addFile := func(directory int, name, path string) {
		var stat unix.Stat_t
		if unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG && isAccepted(path, stat.Size) {
			mutex.Lock()
			defer mutex.Unlock()
			files = append(files, manifest.Entry{Path: path, Kind: manifest.File, Size: stat.Size, ModifiedNanos: convertToNanos(stat.Mtim)})
		}
	}
	addEntries := func(directory int, path string, entries []os.DirEntry) error {
		for _, entry := range entries {
			addFile(directory, entry.Name(), manifest.JoinPath(path, entry.Name()))
		}
		return ctx.Err()
	}
	var walkers errgroup.Group
	walkers.SetLimit(min(runtime.GOMAXPROCS(0), maxExcludedWalkerCount))
	var walkPath func(path string) error
	walkPath = func(path string) error {
		parentPath, name := manifest.SplitPath(path)
		parent, err := c.scanner.openPath(int(c.directory.Fd()), cmp.Or(parentPath, "."), unix.O_PATH|unix.O_DIRECTORY, c.scanner.resolveFlags)
		if errno, _ := errors.AsType[unix.Errno](err); err != nil && c.scanner.isReplacementError(errno) {
			return nil
		} else if err != nil {
			return NewPathError("open", parentPath, err)
		}
		defer unix.Close(parent)
		addFile(parent, name, path)
		// An idle walker takes over a subdirectory.
		return renames.WalkDirectories(parent, path, addEntries, func(child string) bool {
			return isSkipped(child) || walkers.TryGo(func() error { return walkPath(child) })
		})
	}
	for _, skipped := range c.Skipped {
		if skipped.Reason == ReasonExcluded && c.directory != nil && !isSkipped(skipped.Path) {
			walkers.Go(func() error { return walkPath(skipped.Path) })
		}
	}
	err := walkers.Wait()
	slices.SortFunc(files, func(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) })
	return files, cmp.Or(err, ctx.Err())
}

// InspectExcludedFile calls inspect with the content of the file at path, unless it cannot be opened or its data is in an overlay's base.
func (c *Capture) InspectExcludedFile(path string, inspect func(io.ReaderAt)) {
	c.inspectFile(path, func(file *os.File, _ *unix.Stat_t) {
		if _, err := unix.Fgetxattr(int(file.Fd()), "trusted.overlay.metacopy", nil); !c.scanner.IsUpper || err != nil {
			inspect(file)
		}
	})
}

// HashExcludedFile returns the chunks of entry, a result of ListExcludedFiles, or nil if InspectExcludedFile cannot read it.
func (c *Capture) HashExcludedFile(entry manifest.Entry) (hashes []chunk.Hash) {
	c.InspectExcludedFile(entry.Path, func(content io.ReaderAt) {
		splitter := chunk.NewSplitter()
		if _, err := io.CopyN(splitter, io.NewSectionReader(content, 0, entry.Size), entry.Size); err == nil {
			hashes = splitter.ListHashes()
		}
	})
	return hashes
}

// MayHaveExcludedFile reports whether CaptureOptions.Exclude left out path, and the mount may have a file or link there.
// A rename since the capture may have taken that file to a path which FindMoves has not returned.
func (c *Capture) MayHaveExcludedFile(path string) bool {
	return c.isExcluded(path) && (c.directory == nil || !c.isProvedAbsent(path) || c.renames.HasEventsAfter(c.renamePosition))
}

// isProvedAbsent looks up a path that the base lacks. An upper directory proves nothing below a redirect, which shows the base's entries of another path.
func (c *Capture) isProvedAbsent(path string) bool {
	directory, isRedirected := int(c.directory.Fd()), false
	for name := range strings.SplitSeq(path, "/") {
		var stat unix.Stat_t
		if err := unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return errors.Is(err, unix.ENOENT) && !isRedirected
		} else if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
			return stat.Mode&unix.S_IFMT == unix.S_IFCHR // It is a whiteout, or else is never saved.
		}
		var err error
		if directory, err = openAt(directory, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, c.scanner.resolveFlags); err != nil {
			return false
		}
		defer unix.Close(directory)
		if _, err := unix.Fgetxattr(directory, "trusted.overlay.redirect", nil); c.scanner.IsUpper && !errors.Is(err, unix.ENODATA) {
			isRedirected = true
		}
	}
	return false
}

func (c *Capture) isExcluded(path string) bool {
	for ; path != ""; path, _ = manifest.SplitPath(path) {
		index, exists := slices.BinarySearchFunc(c.Skipped, path, func(skipped Skipped, path string) int { return strings.Compare(skipped.Path, path) })
		if exists && c.Skipped[index].Reason == ReasonExcluded {
			return true
		}
	}
	return false
}
