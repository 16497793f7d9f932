package storageclient

import (
	"context"

	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// streamingClient sends the calls of runs and the periodic calls over a call stream, and the others as HTTP requests.
type streamingClient struct {
	pbconnect.StorageServiceClient
	sender *cellSender
	stream *transport.StreamClient
}

func (c *streamingClient) Propose(ctx context.Context, request *pb.ProposeRequest) (*pb.ProposeResponse, error) {
	ctx = c.sender.addCell(ctx)
	return transport.CallOverStream(ctx, c.stream, pbconnect.StorageServiceProposeProcedure, request, c.StorageServiceClient.Propose)
}

func (c *streamingClient) Reserve(ctx context.Context, request *pb.ReserveRequest) (*pb.ReadEntriesResponse, error) {
	ctx = c.sender.addCell(ctx)
	return transport.CallOverStream(ctx, c.stream, pbconnect.StorageServiceReserveProcedure, request, c.StorageServiceClient.Reserve)
}

func (c *streamingClient) GetWorkspace(ctx context.Context, request *pb.GetWorkspaceRequest) (*pb.WorkspaceInfo, error) {
	ctx = c.sender.addCell(ctx)
	return transport.CallOverStream(ctx, c.stream, pbconnect.StorageServiceGetWorkspaceProcedure, request, c.StorageServiceClient.GetWorkspace)
}

func (c *streamingClient) ReportInstance(ctx context.Context, request *pb.ReportInstanceRequest) (*pb.ReportInstanceResponse, error) {
	ctx = c.sender.addCell(ctx)
	return transport.CallOverStream(ctx, c.stream, pbconnect.StorageServiceReportInstanceProcedure, request, c.StorageServiceClient.ReportInstance)
}

// GetNodeStatus also probes a route, which must test the connection that calls use, and must not cost a slow leader a handshake.
func (c *streamingClient) GetNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.GetNodeStatusResponse, error) {
	ctx = c.sender.addCell(ctx)
	return transport.CallOverStream(ctx, c.stream, pbconnect.StorageServiceGetNodeStatusProcedure, request, c.StorageServiceClient.GetNodeStatus)
}
