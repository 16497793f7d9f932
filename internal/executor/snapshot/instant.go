package snapshot

import (
	"context"
	"errors"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/retry"
)

// A FreezeFunc calls work while the run's processes are stopped. work must not wait for the network.
type FreezeFunc func(ctx context.Context, work func(processIDs []int) error) error

// SQLite keeps a super-journal open while it writes the databases of one transaction. Their journals name it by its absolute path,
// so in a mount at another path they would not be rolled back. Such an instant is not captured.
var (
	getSuperJournalExpression = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`-mj[0-9A-F]{6}9[0-9A-F]{2}$`) })
	superJournalPolicy        = retry.Policy{InitialDelay: 2 * time.Millisecond, MaxDelay: 50 * time.Millisecond, MaxAttemptCount: 20}
	errOpenSuperJournal       = errors.New("the run is committing a transaction to several SQLite databases")
)

// SpoolConfig says where an InstantMount keeps its copies of chunks.
type SpoolConfig struct {
	Directory string
}

// An InstantMount is a Mount whose captures hold one instant of a run that goes on writing, as a crash would leave it.
//
// A capture reads file data later, so every chunk of it must have a source that the run cannot change: the saved
// content, or a copy in a spool. Most chunks are hashed and copied before the freeze, which then pays only for the
// open files and for what has changed since.
type InstantMount struct {
	Mount
	Freeze FreezeFunc
	Spool  SpoolConfig
	// ReadSaved reads the entries of CaptureOptions.Saved, which must be set.
	ReadSaved ChunkReader
}

// A spool holds chunks in a file without a name.
type spool struct {
	InstantMount
	saved manifest.Tree

	// mutex guards the remaining fields while chunks are added.
	mutex   sync.Mutex
	file    *os.File
	offsets map[chunk.Hash]int64
	size    int64
}

// Capture implements Mount.
func (m InstantMount) Capture(ctx context.Context, options CaptureOptions) (capture *Capture, err error) {
	s := &spool{InstantMount: m, saved: *options.Saved, offsets: map[chunk.Hash]int64{}}
	if s.file, err = os.OpenFile(m.Spool.Directory, os.O_RDWR|unix.O_TMPFILE, 0o600); err != nil {
		return nil, err
	}
	options.SinglePass = true
	if capture, err = s.captureAndCopy(ctx, options); err == nil {
		capture.Close()
		options.SinglePass = false
		err = superJournalPolicy.RunAttempts(ctx, func() error {
			err := m.Freeze(ctx, func([]int) (err error) {
				capture, err = s.captureAndCopy(ctx, options)
				return err
			})
			if errors.Is(err, errOpenSuperJournal) {
				return err
			}
			return retry.MarkPermanent(err)
		})
	}
	if err != nil {
		s.file.Close()
		return nil, err
	}
	capture.spool = s
	return capture, nil
}

// captureAndCopy captures the mount, and copies the chunks that are neither saved nor in the spool.
func (s *spool) captureAndCopy(ctx context.Context, options CaptureOptions) (*Capture, error) {
	capture, err := s.Mount.Capture(ctx, options)
	if err != nil {
		return nil, err
	}
	var files []manifest.Entry
	var byteCount int64
	for before, after := range manifest.Diff(s.saved, capture.Tree) {
		if slices.Equal(before.Chunks, after.Chunks) || options.isIgnored(after.Path) || !capture.root.findDescendant(after.Path).hasLocalData() {
			continue
		}
		if !options.SinglePass && capture.root.findDescendant(after.Path).isOpen && getSuperJournalExpression().MatchString(after.Path) {
			capture.Close()
			return nil, apierror.New(apierror.Busy, "%q is open: %w", after.Path, errOpenSuperJournal)
		}
		files = append(files, after)
		for index, ref := range after.AllChunks() {
			if _, isSpooled := s.offsets[ref.Hash]; !isSpooled && !hasChunkAt(before, index, ref.Hash) {
				byteCount += int64(ref.Size)
			}
		}
	}
	copyFiles := func(w *workers) error {
		return w.forEach(len(files), func(fileIndex int) error {
			file, saved := files[fileIndex], s.saved.Get(files[fileIndex].Path)
			return w.forEach(len(file.Chunks), func(index int) error {
				if hasChunkAt(saved, index, file.Chunks[index]) {
					return nil
				}
				if err := s.copyChunk(ctx, capture, file, index); !options.SinglePass || !apierror.HasCode(err, apierror.Busy) {
					return err
				}
				return nil
			})
		})
	}
	if byteCount > 0 {
		err = runWorkers(ctx, Credentials{}, copyFiles)
	}
	if err != nil {
		capture.Close()
		return nil, err
	}
	return capture, nil
}

func hasChunkAt(entry manifest.Entry, index int, hash chunk.Hash) bool {
	return index < len(entry.Chunks) && entry.Chunks[index] == hash
}

func (s *spool) copyChunk(ctx context.Context, capture *Capture, file manifest.Entry, index int) error {
	s.mutex.Lock()
	_, isSpooled := s.offsets[file.Chunks[index]]
	s.mutex.Unlock()
	if isSpooled {
		return nil
	}
	buffer := chunkBuffers.Get().(*[chunk.MaxSize]byte)
	defer chunkBuffers.Put(buffer)
	data, err := capture.ReadChunk(ctx, file, index, buffer[:])
	if err != nil {
		return err
	}
	s.mutex.Lock()
	offset := s.size
	s.offsets[file.Chunks[index]], s.size = offset, offset+int64(len(data))
	s.mutex.Unlock()
	_, err = s.file.WriteAt(data, offset)
	return err
}

// readChunk reads a chunk that the run has changed since the capture. It returns changedErr if it has no source for it.
func (s *spool) readChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte, changedErr error) ([]byte, error) {
	if s == nil {
		return nil, changedErr
	}
	ref := entry.GetChunk(index)
	if offset, isSpooled := s.offsets[ref.Hash]; isSpooled {
		data := slices.Grow(buffer[:0], ref.Size)[:ref.Size]
		if _, err := s.file.ReadAt(data, offset); err != nil {
			return nil, err
		}
		return data, chunk.Verify(ref.Hash, data)
	} else if saved := s.saved.Get(entry.Path); hasChunkAt(saved, index, ref.Hash) {
		return s.ReadSaved(ctx, saved, index, buffer)
	}
	return nil, changedErr
}

func (s *spool) close() {
	if s != nil {
		s.file.Close()
	}
}
