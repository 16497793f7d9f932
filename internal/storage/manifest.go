package storage

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxManifestScans bounds the processor time of whole manifests.
	maxManifestScans = 16
	// A stream whose reader has not taken a page within slowPageDelay gives up its scan slot until it has.
	slowPageDelay = 50 * time.Millisecond
)

func (s *service) ReadManifest(ctx context.Context, request *pb.ReadManifestRequest, stream *connect.ServerStream[pb.ManifestPage]) error {
	if err := s.replica.waitForRead(ctx, request.GetMinIndex()); err != nil {
		return err
	}
	var weight int64 // A difference is read in slices instead.
	var slot streamSlot
	defer slot.release()
	if request.GetFromGeneration() == 0 {
		var err error
		if slot, err = s.manifestStreamSlots.acquire(ctx); err != nil {
			return err
		}
		weight = 1
		if err := acquireCapacity(ctx, s.manifestScanSlots, weight); err != nil {
			return err
		}
	}
	// Encoding and encrypting a page takes about half as long as scanning it, so the two overlap.
	sent := make(chan error, 1)
	sent <- nil
	err := s.replica.ReadState(func(view *state.View) error {
		releaseScanSlot := func() {}
		if request.GetFromGeneration() != 0 {
			view.UseDeltaCache(s.deltaCache)
			releaseScanSlot = sliceReads(ctx, getScanSlots(), view)
		}
		defer releaseScanSlot()
		return view.ReadManifest(request, func(page *pb.ManifestPage) (err error) {
			releaseScanSlot()
			select {
			case err = <-sent:
			case <-time.After(slowPageDelay):
				s.manifestScanSlots.Release(weight)
				if err = <-sent; weight > 0 {
					_ = s.manifestScanSlots.Acquire(context.WithoutCancel(ctx), weight) // It cannot fail, and the holders of slots wait for no reader.
				}
			}
			if err != nil {
				sent <- err
			} else {
				go func() { sent <- sendPage(ctx, &slot, stream, page) }()
			}
			return err
		})
	})
	s.manifestScanSlots.Release(weight)
	return cmp.Or(<-sent, err)
}
