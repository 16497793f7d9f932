package executor

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/executor/calltable"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	maxConcurrentCaptures = 32
	// maxConcurrentMountChanges bounds the mounts, and separately the unmounts, that can each block a thread in the kernel.
	maxConcurrentMountChanges = 64
)

var (
	callSeconds = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "snapws_executor_request_seconds", Help: "Duration of the calls on the executor's socket, by method and error code.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2.5, 14),
	}, []string{"method", "code"})
	runningCalls = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "snapws_executor_running_requests", Help: "Calls on the executor's socket that have not ended.",
	})
)

func (s *service) newCallTable() *calltable.Table {
	explainFailure := func(err error) error { return s.ExplainFailure(classifyDescriptorError(err)) }
	return calltable.New(calltable.Config{Role: "executor", CallSeconds: callSeconds, RunningCalls: runningCalls, ExplainFailure: explainFailure})
}

func (s *service) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	return s.calls.GetProgress(ctx, request)
}
