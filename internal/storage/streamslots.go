package storage

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

const (
	// maxManifestStreams bounds the memory of whole manifests, two pages each. As many again may be stalled.
	maxManifestStreams = 256
	// A stream whose reader has not taken a page within stallDelay counts as stalled, and pageTimeout ends it.
	stallDelay  = time.Second
	pageTimeout = 30 * time.Second
)

// streamSlots bounds the streams of manifest pages. A stalled stream moves from an active slot to a stalled one for good, or
// ends if there is none. So however many readers stop, each keeps another from starting for at most stallDelay.
type streamSlots struct{ active, stalled *semaphore.Weighted }

func newStreamSlots(slotCount int64) *streamSlots {
	return &streamSlots{semaphore.NewWeighted(slotCount), semaphore.NewWeighted(slotCount)}
}

// A streamSlot belongs to one stream, which sends one page at a time. The zero value is that of a short stream, which takes none.
type streamSlot struct {
	slots *streamSlots
	held  *semaphore.Weighted
}

func (s *streamSlots) acquire(ctx context.Context) (streamSlot, error) {
	if err := acquireCapacity(ctx, s.active, 1); err != nil {
		return streamSlot{}, err
	}
	return streamSlot{s, s.active}, nil
}

func (s *streamSlot) release() {
	if s.held != nil {
		s.held.Release(1)
	}
}

// markStalled returns false if the stream must end.
func (s *streamSlot) markStalled() bool {
	if s.held == nil || s.held == s.slots.stalled {
		return true
	} else if !s.slots.stalled.TryAcquire(1) {
		return false
	}
	s.held.Release(1)
	s.held = s.slots.stalled
	return true
}

type controllerKey struct{}

// withResponseController lets a Connect handler set the deadlines of its response.
func withResponseController(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), controllerKey{}, http.NewResponseController(writer))))
	})
}

// sendPage fails if the reader does not take page in time.
func sendPage[Page any](ctx context.Context, slot *streamSlot, stream *connect.ServerStream[Page], page *Page) error {
	controller := ctx.Value(controllerKey{}).(*http.ResponseController)
	if err := cmp.Or(ctx.Err(), controller.SetWriteDeadline(time.Now().Add(pageTimeout))); err != nil {
		return err
	}
	marked := make(chan struct{})
	timer := time.AfterFunc(stallDelay, func() {
		defer close(marked)
		if !slot.markStalled() {
			_ = controller.SetWriteDeadline(time.Now()) // pageTimeout applies if this fails.
		}
	})
	err := stream.Send(page)
	if !timer.Stop() {
		<-marked
	}
	return cmp.Or(err, controller.SetWriteDeadline(time.Time{}))
}
