package fault

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPendingCommitEndsOnFullDisks(t *testing.T) {
	cluster, disks, mount := startOnOwnDisks(t)
	executor := cluster.Executors[0].Client
	require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "file"), []byte("content"), 0o644))
	for _, n := range cluster.Storage {
		n.Pause()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := executor.Commit(ctx, mount.Path, client.CommitOptions{})
	require.Error(t, err)
	for _, n := range cluster.Storage {
		n.Kill()
		disks[n].fillUp()
	}
	cluster.StartAll()
	testcluster.WaitUntil(t, "the commit has a known outcome", func() bool {
		_, err := executor.Commit(t.Context(), mount.Path, client.CommitOptions{})
		return !errors.Is(err, client.ErrOutcomeUnknown)
	})
	require.NoError(t, executor.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
}
