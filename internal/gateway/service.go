package gateway

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/calltable"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/protoschema"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// maxMessageBytes bounds one message of a request. An upload has any number of them.
const maxMessageBytes = 4 << 20

var (
	callSeconds = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "snapws_gateway_request_seconds", Help: "Duration of the calls that a gateway admitted, by method and error code.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2.5, 14),
	}, []string{"method", "code"})
	runningCalls = metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "snapws_gateway_running_requests", Help: "Calls on a gateway that have not ended."})
)

// service implements pbconnect.ExecutorServiceHandler.
type service struct {
	*workspaceapi.Router
	otherCalls
	calls *calltable.Table
}

// otherCalls has the methods that the guard never admits. They are one level deeper, so those of workspaceapi take precedence.
type otherCalls struct {
	pbconnect.UnimplementedExecutorServiceHandler
}

func newService(router *workspaceapi.Router) *service {
	return &service{Router: router, calls: calltable.New(calltable.Config{
		Role: "gateway", CallSeconds: callSeconds, RunningCalls: runningCalls, ExplainFailure: router.ExplainFailure,
	})}
}

func (s *service) CheckFields(_ context.Context, request *pb.CheckFieldsRequest) (*pb.CheckFieldsResponse, error) {
	return protoschema.CheckFields(request), nil
}

func (s *service) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	return s.calls.GetProgress(ctx, request)
}

func (s *service) newHandler(guard *access.Guard) http.Handler {
	_, handler := pbconnect.NewExecutorServiceHandler(s, apierror.WithInterceptor(), access.WithReporter(), connect.WithInterceptors(s.calls),
		transport.WithRequestChecks(), connect.WithReadMaxBytes(maxMessageBytes), access.WithAuthorizer())
	return access.Audit(guard.RequireToken(handler), func(context.Context) string { return "" })
}
