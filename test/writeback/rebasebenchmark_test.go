package writeback

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// BenchmarkRebase reports the median times of a rebase over new files, and of a commit to a fork after it.
// The mount has saved one file, which it wrote after upstream wrote those.
func BenchmarkRebase(b *testing.B) {
	for _, fileCount := range []int{20, 50_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Config{ExecutorCount: 1})
			ctx, executor := b.Context(), cluster.Executors[0]
			timer := newStepTimer(b)
			for count := 0; b.Loop(); count++ {
				name := fmt.Sprint("ws-", count)
				cluster.Create(name, "")
				own, upstream := cluster.Mount(executor, name, client.MountOptions{}), cluster.Mount(executor, name, client.MountOptions{})
				require.NoError(b, tree.Generate(filepath.Join(upstream.Path, "new"), tree.NewSpec(1, fileCount, int64(fileCount)*1000)))
				require.NoError(b, os.WriteFile(filepath.Join(own.Path, "note"), nil, 0o644))
				for _, path := range []string{upstream.Path, own.Path} {
					_, err := executor.Client.Commit(ctx, path, plain)
					require.NoError(b, err)
				}
				timer.measureStep("rebase", func() error {
					_, err := executor.Client.Rebase(ctx, own.Path, client.RebaseOptions{})
					return err
				})
				timer.measureStep("to-fork", func() error {
					_, err := executor.Client.Commit(ctx, own.Path, client.CommitOptions{ToFork: name + "-fork"})
					return err
				})
				for _, path := range []string{upstream.Path, own.Path} {
					require.NoError(b, executor.Client.Unmount(ctx, path, client.UnmountOptions{}))
				}
			}
			timer.reportMedians()
		})
	}
}
