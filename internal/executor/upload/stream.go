package upload

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// maxStreamUploads bounds the parts of one Stream that are being uploaded.
const maxStreamUploads = 4

// StreamPartBytes is what a Stream uploads at once. It bounds what is left when the last byte arrives.
var StreamPartBytes = failpoint.Override[int64]("upload.stream-part-bytes", 16<<20)

// A Stream uploads a request's content while the rest is still being received. Like an Early upload, it holds no pin or stage and proposes nothing.
// A part that it drops or fails to upload is left to the commit.
type Stream struct {
	// tracker is that of the request. ctx has another, because the request's phase is the reception.
	tracker *progress.Tracker
	// ctx ends the running uploads, and queueContext the wait of the others.
	ctx, queueContext   context.Context
	cancel, cancelQueue context.CancelFunc
	getUploader         func() (*Uploader, error)
	slots               *semaphore.Weighted
	uploads             sync.WaitGroup

	// mutex guards the remaining fields.
	mutex    sync.Mutex
	uploader *Uploader
	packs    map[chunk.Hash]*PackSet
}

// NewStream calls newUploader for the first part. The chunks of its sources are not uploaded. The caller calls Close.
func NewStream(ctx context.Context, newUploader func(context.Context) (*Uploader, error)) *Stream {
	s := &Stream{tracker: progress.From(ctx), slots: semaphore.NewWeighted(maxStreamUploads), packs: map[chunk.Hash]*PackSet{}}
	ctx, _ = progress.With(ctx)
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.queueContext, s.cancelQueue = context.WithCancel(s.ctx)
	s.getUploader = sync.OnceValues(func() (*Uploader, error) {
		u, err := newUploader(s.ctx)
		if err == nil {
			u.ExpectedBytes = math.MaxInt64 // The size is unknown, so the cache is not seeded.
		}
		return u, err
	})
	return s
}

// AddPart starts the upload of the chunks of entry, which no earlier part has. It does not wait.
func (s *Stream) AddPart(entry manifest.Entry, read snapshot.ChunkReader) {
	s.uploads.Go(func() {
		if s.slots.Acquire(s.queueContext, 1) != nil {
			return
		}
		defer s.slots.Release(1)
		if err := s.uploadPart(entry, read); err != nil {
			slog.Debug("the commit uploads the rest of its request", "cause", err)
			s.cancelQueue()
		}
	})
}

func (s *Stream) uploadPart(entry manifest.Entry, read snapshot.ChunkReader) error {
	u, err := s.getUploader()
	if err != nil {
		return err
	}
	p := &part{Delta: &pb.Delta{}, upload: &PackSet{earlyStart: time.Now()}}
	for index, ref := range entry.AllChunks() {
		if !u.HasSource(ref.Hash) {
			p.missing, p.missingBytes = append(p.missing, Chunk{&entry, index}), p.missingBytes+int64(ref.Size)
		}
	}
	if len(p.missing) == 0 {
		return nil
	}
	// A failed upload counts too, because storage may hold most of it.
	s.tracker.AddUploadedBytes(p.missingBytes)
	earlyUploadBytes.Add(float64(p.missingBytes))
	if err := u.uploadPart(s.ctx, p, read); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uploader = u
	for _, m := range p.missing {
		s.packs[m.getRef().Hash] = p.upload
	}
	return nil
}

// Finish waits for the running uploads, and drops the others. It returns the packs if they were uploaded for workspaceID.
func (s *Stream) Finish(workspaceID []byte) Early {
	s.cancelQueue()
	s.uploads.Wait()
	if s.uploader == nil || string(s.uploader.WorkspaceID[:]) != string(workspaceID) {
		return Early{}
	}
	return Early{packs: s.packs}
}

// Close ends the uploads, and returns once none reads.
func (s *Stream) Close() {
	s.cancel()
	s.uploads.Wait()
}
