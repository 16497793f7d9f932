package writeback

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestNewWorkOnAReplayedPathIsNotSkipped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	for newWork, steps := range map[string][]string{
		"echo on > state; echo 1 > other": {"echo on > state", "echo off > state"},
		"mv b c":                          {"mv a b"},
	} {
		w := newWorkspace(t, cluster, "echo 1 > a")
		first, second := w.mount(0, ""), w.mount(1, "")
		for index, script := range steps {
			step := client.CommitOptions{RequestID: fmt.Sprint("step-", index)}
			first.execute(script).commit(step)
			require.True(t, second.execute(script).commit(step).Replayed)
		}
		second.execute(newWork).failCommit(client.CommitOptions{ReplayedChanges: client.ReplayedSkip}, client.ErrAlreadyExists)
	}
}
