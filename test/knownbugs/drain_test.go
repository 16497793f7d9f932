//go:build integration

package knownbugs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestDrainCancelEndsDrainWait(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	f.mountWorkspace("ws")
	isDraining := func() bool {
		_, err := f.client.Mount(t.Context(), "absent", f.NewPath(), client.MountOptions{})
		return err != nil && strings.Contains(err.Error(), "draining")
	}
	command := f.newCommand("drain", "--wait")
	exited := f.startProcess(command)
	testcluster.WaitUntil(t, "the executor is draining", isDraining)
	_, err := f.client.SetDraining(t.Context(), false)
	require.NoError(t, err)
	testcluster.WaitUntil(t, "drain --wait exits", func() bool {
		require.False(t, isDraining(), "the executor is draining again after drain --cancel")
		return isClosed(exited)
	})
	require.Equal(t, 1, command.ProcessState.ExitCode())
}
