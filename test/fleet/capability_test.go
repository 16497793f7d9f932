package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExecutorThatWouldClearModeBitsRefusesOtherOwners(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	executor := cluster.Executors[0]
	executor.Argv = append([]string{"setpriv", "--bounding-set", "-fsetid"}, executor.Argv...)
	cluster.StartAll()
	cluster.Create("notes", "")
	_, err := executor.Client.Mount(t.Context(), "notes", cluster.NewPath(), client.MountOptions{Owner: &client.Owner{UID: 1000, GID: 1000}})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	require.ErrorContains(t, err, "lacks CAP_FSETID:")
	cluster.Mount(executor, "notes", client.MountOptions{})
}
