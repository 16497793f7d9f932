package storageclient

import (
	"context"
	"net/http"

	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

type trackerClient struct {
	direct pbconnect.TrackerServiceClient
	stream *transport.StreamClient
}

// NewTrackerClient returns an executor's client for the tracker of the storage node at address. It shares the call stream of httpClient.
func NewTrackerClient(httpClient *http.Client, address string) pbconnect.TrackerServiceClient {
	return trackerClient{pbconnect.NewTrackerServiceClient(httpClient, "https://"+address), transport.GetStreamClient(httpClient, address)}
}

func (c trackerClient) Announce(ctx context.Context, request *pb.AnnounceRequest) (*pb.AnnounceResponse, error) {
	return transport.CallOverStream(ctx, c.stream, pbconnect.TrackerServiceAnnounceProcedure, request, c.direct.Announce)
}

func (c trackerClient) FindSource(ctx context.Context, request *pb.FindSourceRequest) (*pb.FindSourceResponse, error) {
	return transport.CallOverStream(ctx, c.stream, pbconnect.TrackerServiceFindSourceProcedure, request, c.direct.FindSource)
}

func (c trackerClient) ListHolders(ctx context.Context, request *pb.ListHoldersRequest) (*pb.ListHoldersResponse, error) {
	return transport.CallOverStream(ctx, c.stream, pbconnect.TrackerServiceListHoldersProcedure, request, c.direct.ListHolders)
}
