package storage

import (
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// A catchUpLimit bounds the difference that accompanies the result of OpenMount.
type catchUpLimit struct {
	changeCount, inlineBytes int64
	// pageBytes covers the entries and the inline chunks.
	pageBytes int
}

var (
	fullCatchUpLimit = catchUpLimit{changeCount: 4096, inlineBytes: 1 << 20, pageBytes: 4 << 20}
	// smallCatchUpLimit keeps the cost of a mount independent of how long it has waited. See journal/overload.md.
	smallCatchUpLimit = catchUpLimit{changeCount: 64, inlineBytes: 24 << 10, pageBytes: 32 << 10}
)

// readCatchUp returns nil if the executor has to read the manifest itself.
func (s *service) readCatchUp(request *pb.ProposeRequest, result *pb.Result) *pb.ManifestPage {
	workspaceID := result.GetWorkspace().GetId()
	if request.GetCachedGeneration() == 0 || string(request.GetCachedWorkspaceId()) != string(workspaceID) {
		return nil
	}
	if request.GetCachedGeneration() == result.GetGeneration().GetGeneration() {
		return &pb.ManifestPage{}
	}
	limit := fullCatchUpLimit
	if request.GetLimitsCatchUp() {
		limit = smallCatchUpLimit
	}
	page, _ := queryState(s.replica, func(view *state.View) (*pb.ManifestPage, error) {
		return view.UseDeltaCache(s.deltaCache).ReadSmallDifference(&pb.ReadManifestRequest{
			WorkspaceId: workspaceID, FromGeneration: request.GetCachedGeneration(),
			ToGeneration: result.GetGeneration().GetGeneration(), MaxInlineBytes: limit.inlineBytes,
		}, limit.changeCount)
	})
	// A call stream is not paced, and the replies to commits wait behind this one. The executor's own read is paced, and any replica serves it.
	if pageBytes := proto.Size(page); pageBytes > limit.pageBytes || !s.pacer.TryReserveEgress(pageBytes) {
		return nil
	}
	return page
}
