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

func TestCommitBehindAReservationDelaysNoOtherWorkspace(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	const largeChangeCount = 100
	cluster := testcluster.Start(t, testcluster.Config{
		StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy, Overrides: map[string]int64{"writeback.commit-memory-bytes": largeChangeCount * 3 << 10},
	})
	executor := cluster.Executors[0]
	base := strings.Repeat("line\n", 80_000) // Its merge takes a turn among the large ones.
	mountWithLog := func(workspace, content string, directoryCount int) string {
		directory := cluster.Mount(executor, workspace, client.MountOptions{}).Path
		require.NoError(t, os.WriteFile(filepath.Join(directory, "log"), []byte(content), 0o644))
		for index := range directoryCount {
			require.NoError(t, os.Mkdir(filepath.Join(directory, fmt.Sprint(index)), 0o755))
		}
		return directory
	}
	commit := func(directory string) error {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		_, err := executor.Client.Commit(ctx, directory, client.CommitOptions{Merge: client.MergeUnion})
		return err
	}
	// A commit that conflicts waits for a reservation of its own. The leader holds back one that does not.
	for pointName, upstream := range map[string]string{"commit.before-reservation": "upstream\n", "commit.before-effect": ""} {
		hot, other := pointName+"/hot", pointName+"/other"
		cluster.Create(hot, "")
		cluster.Create(other, "")
		require.NoError(t, commit(mountWithLog(hot, base, 0)))
		waiting, unrelated := mountWithLog(hot, base+"own\n", largeChangeCount), mountWithLog(other, "", largeChangeCount)
		if upstream != "" {
			require.NoError(t, commit(mountWithLog(hot, base+upstream, 0)))
		}
		reservation, err := executor.Client.Reserve(t.Context(), hot, []string{"log"})
		require.NoError(t, err)
		point := executor.DelayAt(pointName, 0)
		result := make(chan error, 1)
		go func() { result <- commit(waiting) }()
		point.WaitForHits(1)
		require.NoError(t, commit(unrelated))
		reservation.Release()
		require.NoError(t, <-result)
		point.Disable()

		require.NoError(t, os.WriteFile(filepath.Join(waiting, "log"), []byte(base+"own\nlater\n"), 0o644))
		require.NoError(t, commit(waiting))
		content, err := os.ReadFile(filepath.Join(cluster.Mount(executor, hot, client.MountOptions{}).Path, "log"))
		require.NoError(t, err)
		require.ElementsMatch(t, strings.Fields(upstream+"own later"), strings.Fields(strings.TrimPrefix(string(content), base)))
	}
}
