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
	cluster := testcluster.GetShared(t, "")
	for _, test := range []struct {
		steps             []string
		upstream, newWork string
		expectedCode      client.Code
	}{
		{[]string{"echo on > state", "echo off > state"}, "", "echo on > state; echo 1 > other", client.ErrAlreadyExists},
		{[]string{"mv a b"}, "", "mv b c", client.ErrConflict},
		{[]string{"mv a b"}, "mv b d", "mv b c", client.ErrAlreadyExists},
	} {
		w := newWorkspace(t, cluster, "echo 1 > a")
		first, second := w.mount(0, ""), w.mount(1, "")
		for index, script := range test.steps {
			step := client.CommitOptions{RequestID: fmt.Sprint("step-", index)}
			first.execute(script).commit(step)
			require.True(t, second.execute(script).commit(step).Replayed)
		}
		w.change(test.upstream)
		second.execute(test.newWork).failCommit(client.CommitOptions{ReplayedChanges: client.ReplayedSkip}, test.expectedCode)
	}
}
