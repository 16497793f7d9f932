package storage

import (
	"context"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/storage/tracker"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// newStreamHandler serves the calls that storageclient sends over a call stream.
func (s *service) newStreamHandler(holders *tracker.Tracker) http.Handler {
	methods := transport.StreamMethods{}
	holders.AddStreamMethods(methods)
	transport.AddStreamMethod(methods, pbconnect.StorageServiceProposeProcedure, s.interceptStreamedCall, s.Propose)
	transport.AddStreamMethod(methods, pbconnect.StorageServiceReserveProcedure, s.interceptStreamedCall, s.Reserve)
	transport.AddStreamMethod(methods, pbconnect.StorageServiceGetWorkspaceProcedure, s.interceptStreamedCall, s.GetWorkspace)
	transport.AddStreamMethod(methods, pbconnect.StorageServiceReportInstanceProcedure, s.interceptStreamedCall, s.ReportInstance)
	transport.AddStreamMethod(methods, pbconnect.StorageServiceGetNodeStatusProcedure, s.interceptStreamedCall, s.GetNodeStatus)
	handler := transport.NewStreamHandler(methods)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// refuseRevoked sees a stream only once, so this node must know every earlier revocation by then.
		if !s.replica.Status().IsRecovered || s.loadRevocations() != nil {
			transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "storage node %q is catching up", s.self.Name))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

func (s *service) interceptStreamedCall(ctx context.Context, procedure string, request proto.Message, invoke func() error) error {
	release, err := s.admitRequest(ctx, procedure, int64(proto.Size(request)))
	if err != nil {
		return err
	}
	defer release()
	start := time.Now()
	err = invoke()
	recordRequest(ctx, procedure, transport.GetRequestID(ctx), request, time.Since(start), err)
	return err
}
