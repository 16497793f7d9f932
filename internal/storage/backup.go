package storage

import (
	"bytes"
	"context"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	meanPageBytes = 512 << 10
	maxPageBytes  = 8 * meanPageBytes
)

// backupService implements BackupService.
type backupService struct {
	replica *replica
	packs   *packstore.Store
}

func (s backupService) HoldPacks(_ context.Context, request *pb.HoldPacksRequest) (*pb.HoldPacksResponse, error) {
	return &pb.HoldPacksResponse{LostMemberIds: s.replica.GetLostIDs()}, s.packs.HoldShards(request.GetBackupName(), request.GetRelease())
}

func (s backupService) ReadState(ctx context.Context, _ *pb.ReadStateRequest, stream *connect.ServerStream[pb.StatePage]) error {
	if _, err := s.replica.ReadIndex(ctx); err != nil {
		return err
	}
	page, pageBytes := &pb.StatePage{}, 0
	err := s.replica.ReadState(func(view *state.View) error {
		return view.VisitRows(func(key, value []byte) error {
			page.Rows = append(page.Rows, &pb.StateRow{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			rowBytes := len(key) + len(value)
			if pageBytes += rowBytes; xxhash.Sum64(key)%meanPageBytes >= uint64(rowBytes) && pageBytes < maxPageBytes {
				return nil
			}
			full := page
			page, pageBytes = &pb.StatePage{}, 0
			return stream.Send(full)
		})
	})
	if err != nil {
		return err
	}
	return stream.Send(page)
}
