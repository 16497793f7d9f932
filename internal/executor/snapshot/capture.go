package snapshot

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// Capture is the content of a directory at one instant. It holds hashes, and reads file data on demand.
type Capture struct {
	// Tree derives from the previous capture's tree, and so from the base's, which makes manifest.Diff between them cheap.
	// A path whose content equals the base's has the base's entry.
	Tree manifest.Tree
	// Skipped is sorted by path.
	Skipped []Skipped
	// BaseDirectories is set by a backend whose mounts are plain directories.
	BaseDirectories BaseDirectories
	// Selection and Included are those of the CaptureOptions.
	Selection, Included Selection

	scanner     *Scanner
	root        *node
	directory   *os.File
	replacement *replacement
	// flush is nil until StartFlush.
	flush *runningFlush
	// spool is nil unless an InstantMount made the capture.
	spool *spool
	// read is set instead of directory by NewCapture, and in addition by a SourceReader.
	read ChunkReader
	// process is set instead of directory by captureInChild.
	process *sourceProcess
	// abandonedReads is set by a SourceReader, whose reads hold it shared.
	abandonedReads *sync.RWMutex
	// views maps a path to its directoryView.
	views *sync.Map
	// renames is that of the scanner, and renamePosition precedes the first pass.
	renames        *renames.Record
	renamePosition renames.Position
}

// ReadChunk is the ChunkReader for the entries of Tree. It is safe for concurrent
// use, and returns busy if the chunk was modified after the capture.
func (c *Capture) ReadChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	if replaced := c.replacement.findPath(entry.Path); replaced != nil {
		return replaced.readChunk(entry, index, buffer)
	} else if c.read != nil {
		return c.read(ctx, entry, index, buffer)
	}
	return c.readScannedChunk(ctx, entry, index, buffer)
}

// HasLocalData reports whether the content of the file at path is in the scanned directory, and not only in the base.
func (c *Capture) HasLocalData(path string) bool { return c.findNode(path).hasLocalData() }

func (c *Capture) readScannedChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	if c.process != nil {
		return c.process.readChunk(entry, index)
	}
	ref := entry.GetChunk(index)
	if base := c.scanner.Base; base != nil && !c.HasLocalData(entry.Path) {
		return base.ReadChunk(ctx, ref, buffer)
	}
	data := slices.Grow(buffer[:0], ref.Size)[:ref.Size]
	err := c.scanner.caller.run(func() error {
		file, err := c.openFile(entry.Path)
		if err != nil {
			return err
		}
		defer unix.Close(file)
		if err := c.scanner.checkReadable(file, entry.Path); err != nil {
			return err
		}
		return readChunkAt(file, index, data)
	})
	errno, _ := errors.AsType[unix.Errno](err)
	switch {
	case err == nil && chunk.ComputeHash(data) == ref.Hash:
		return data, nil
	case err == nil || errors.Is(err, io.ErrUnexpectedEOF) || c.scanner.isReplacementError(errno):
		changedErr := apierror.New(apierror.Busy, "%q changed while it was being saved: try again when its writer has finished", entry.Path)
		return c.spool.readChunk(ctx, entry, index, buffer, changedErr)
	default:
		return nil, NewPathError("read", entry.Path, err)
	}
}

func (c *Capture) openFile(path string) (int, error) {
	return c.scanner.openPath(int(c.directory.Fd()), path, fileFlags, c.scanner.resolveFlags)
}

// openPath is openAt, and for an executor without root also opens what its own modes deny.
func (s *Scanner) openPath(directory int, path string, flags int, resolve uint64) (int, error) {
	file, err := openAt(directory, path, flags, resolve)
	if errors.Is(err, unix.EACCES) && s.usesOpener {
		return openDenied(directory, path, flags, resolve)
	}
	return file, err
}

// examineEntry calls examine with name in parent. If parent denies searching, it passes a descriptor of the entry and "" instead.
func (s *Scanner) examineEntry(parent int, name string, examine func(directory int, name string) error) error {
	if err := examine(parent, name); !errors.Is(err, unix.EACCES) || !s.usesOpener {
		return err
	}
	entry, err := openDenied(parent, name, unix.O_PATH|unix.O_NOFOLLOW, s.resolveFlags)
	if err != nil {
		return err
	}
	defer unix.Close(entry)
	return examine(entry, "")
}

// Close releases the directory. It may be called more than once.
func (c *Capture) Close() {
	if reads := c.abandonedReads; reads == nil {
		c.releaseDirectory()
	} else if reads.TryLock() {
		c.releaseDirectory()
		reads.Unlock()
	} else {
		go func() {
			reads.Lock()
			defer reads.Unlock()
			c.releaseDirectory()
		}()
	}
	c.spool.close()
}

func (c *Capture) releaseDirectory() {
	if c.directory.Close(); c.process != nil {
		c.process.kill()
	}
}
