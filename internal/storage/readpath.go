package storage

import (
	"context"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) ReadPath(ctx context.Context, request *pb.ReadPathRequest, stream *connect.ServerStream[pb.ReadPathResponse]) error {
	if err := s.replica.waitForRead(ctx, request.GetMinIndex()); err != nil {
		return err
	}
	var slot streamSlot
	defer slot.release()
	if request.GetScope() == pb.PathScope_PATH_SCOPE_DESCENDANTS {
		var err error
		if slot, err = s.manifestStreamSlots.acquire(ctx); err != nil {
			return err
		}
	}
	return s.replica.ReadState(func(view *state.View) error {
		releaseScanSlot := sliceReads(ctx, getScanSlots(), view)
		defer releaseScanSlot()
		return view.ReadPath(request, func(page *pb.ReadPathResponse) error {
			releaseScanSlot()
			return sendPage(ctx, &slot, stream, page)
		})
	})
}
