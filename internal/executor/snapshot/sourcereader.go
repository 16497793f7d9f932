package snapshot

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// The bounds of a SourceReader's operations, including the abandoned ones, each of which blocks threads.
const (
	maxSourceScans = 32
	maxSourceReads = 1024
)

// A SourceReader captures the directories of imports. Their file systems can stop answering, and no context
// ends a system call, so a caller whose context ends abandons the operation.
type SourceReader struct {
	scans, reads *semaphore.Weighted
	buffers      sync.Pool
}

// NewSourceReader returns a reader that shares no limit with the captures of mounts.
func NewSourceReader() *SourceReader {
	return &SourceReader{
		scans: semaphore.NewWeighted(maxSourceScans), reads: semaphore.NewWeighted(maxSourceReads),
		buffers: sync.Pool{New: func() any { return new([chunk.MaxSize]byte) }},
	}
}

// CaptureDirectory is the function of that name, but it and the capture's ReadChunk return when their context ends.
func (r *SourceReader) CaptureDirectory(ctx context.Context, directory string, caller Credentials, findMount MountFinder) (*Capture, error) {
	if r.scans.Acquire(ctx, 1) != nil {
		return nil, apierror.New(apierror.Busy, "the call ended while the executor was scanning its limit of %d source directories", maxSourceScans)
	}
	capture, err := runAbandonable(ctx, directory, func() (*Capture, error) {
		defer r.scans.Release(1)
		if caller.reachesFUSE(directory, findMount) {
			return captureInChild(ctx, directory, caller, findMount)
		}
		return CaptureDirectory(ctx, directory, caller, findMount)
	}, (*Capture).Close)
	if err != nil {
		return nil, err
	}
	capture.abandonedReads = &sync.RWMutex{}
	capture.read = func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		if r.reads.Acquire(ctx, 1) != nil {
			return nil, apierror.New(apierror.Busy, "the call ended while the executor was reading its limit of %d source files", maxSourceReads)
		}
		capture.abandonedReads.RLock()
		// An abandoned read must not write to the caller's buffer.
		own := r.buffers.Get().(*[chunk.MaxSize]byte)
		data, err := runAbandonable(ctx, directory, func() ([]byte, error) {
			defer r.reads.Release(1)
			defer capture.abandonedReads.RUnlock()
			return capture.readScannedChunk(ctx, entry, index, own[:])
		}, func([]byte) {})
		if err != nil {
			return nil, err
		}
		defer r.buffers.Put(own)
		return append(buffer[:0], data...), nil
	}
	return capture, nil
}

// runAbandonable returns the result of operation, unless ctx ends first. A later success then goes to discard.
func runAbandonable[T any](ctx context.Context, directory string, operation func() (T, error), discard func(T)) (zero T, _ error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result)
	go func() {
		value, err := operation()
		select {
		case results <- result{value, err}:
		case <-ctx.Done():
			if err == nil {
				discard(value)
			}
		}
	}()
	select {
	case received := <-results:
		return received.value, received.err
	case <-ctx.Done():
		return zero, apierror.New(apierror.Unavailable, "the call ended while the executor was reading %q: %w", directory, ctx.Err())
	}
}
