package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimerSlackReachesTheThreadsOfTheRuntime(t *testing.T) {
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	for _, thread := range threads {
		if err := os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", []byte("50000"), 0); err != nil {
			t.Skip("the slack of another thread takes CAP_SYS_NICE")
		}
	}
	raiseTimerSlack()
	for _, thread := range threads {
		slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
		require.NoError(t, err)
		require.Equal(t, "500000\n", string(slack))
	}
}
