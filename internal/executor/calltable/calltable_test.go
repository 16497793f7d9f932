package calltable

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestMountsLeaveCallsForBegunRuns(t *testing.T) {
	table := New(Config{Role: "executor", RunningCalls: prometheus.NewGauge(prometheus.GaugeOpts{Name: "running"})})
	countAdmitted := func(method string) (count int) {
		for ; ; count++ {
			if err := table.admit(method, trackerKey{}, nil); err != nil {
				require.True(t, apierror.HasCode(err, apierror.Busy), err)
				return count
			}
		}
	}
	require.Equal(t, 4096, countAdmitted("Watch"), "idle watches take none of the other calls")
	require.Equal(t, 3072, countAdmitted("Mount"))
	require.Equal(t, 1024, countAdmitted("Commit"))
}
