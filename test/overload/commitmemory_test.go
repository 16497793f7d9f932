package overload

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLargeCommitsWaitForMemoryAndSmallOnesDoNot(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	const largeChangeCount = 100
	cluster := testcluster.Start(t, testcluster.Config{
		StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy, Overrides: map[string]int64{"writeback.commit-memory-bytes": largeChangeCount * 3 << 10},
	})
	executor := cluster.Executors[0]
	mountChanged := func(workspace string, changeCount int) string {
		cluster.Create(workspace, "")
		directory := cluster.Mount(executor, workspace, client.MountOptions{}).Path
		for index := range changeCount {
			require.NoError(t, os.Mkdir(filepath.Join(directory, fmt.Sprint(index)), 0o755))
		}
		return directory
	}
	first, second, small := mountChanged("first", largeChangeCount), mountChanged("second", largeChangeCount), mountChanged("small", 1)
	commit := func(ctx context.Context, directory string) error {
		_, err := executor.Client.Commit(ctx, directory, client.CommitOptions{})
		return err
	}
	var hasBlocked atomic.Bool
	point := executor.HandleAt("commit.before-effect", func(ctx context.Context, effect string) error {
		if strings.HasSuffix(effect, "Send") && !hasBlocked.Swap(true) {
			<-ctx.Done()
		}
		return nil
	})
	firstResult := make(chan error, 1)
	go func() { firstResult <- commit(t.Context(), first) }()
	testcluster.WaitUntil(t, "the first commit holds its memory", hasBlocked.Load)
	testcluster.WaitUntil(t, "the second commit waits for memory until its deadline", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		err := commit(ctx, second)
		require.Error(t, err)
		return strings.Contains(err.Error(), "other commits held the memory")
	})
	require.NoError(t, commit(t.Context(), small))

	point.Disable()
	require.NoError(t, <-firstResult)
	require.NoError(t, commit(t.Context(), second))
}
