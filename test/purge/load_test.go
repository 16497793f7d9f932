//go:build integration

package purge

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

var roundCount = flag.Int("rounds", 2, "number of purges under load")

// rewriteUntilDone replaces one file again and again, and checks that each mount shows its last commit.
func rewriteUntilDone(ctx context.Context, isDone func() bool, api *client.Client, directory, workspace string, seed byte) error {
	source, expected := rand.NewChaCha8([32]byte{seed}), ""
	path := filepath.Join(directory, fmt.Sprint("file-", seed))
	for step := 0; !isDone(); step++ {
		if _, err := api.Mount(ctx, workspace, directory, client.MountOptions{Lazy: true}); err != nil {
			return err
		}
		if actual, err := os.ReadFile(path); step > 0 && string(actual) != expected {
			return errors.Join(fmt.Errorf("%s lost the commit of step %d", workspace, step-1), err)
		}
		data := make([]byte, []int{1000, 500_000}[step%2]) // Inline, and in a pack.
		_, _ = source.Read(data)                           // It cannot fail.
		expected = string(data)
		if err := os.WriteFile(path, data, 0o644); err != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond) // It bounds the bytes that the test must search.
		if _, err := api.Commit(ctx, directory, client.CommitOptions{}); err != nil {
			return err
		}
		if err := api.Unmount(ctx, directory, client.UnmountOptions{}); err != nil {
			return err
		}
	}
	return nil
}

func TestPurgesUnderLoadAndCrashesLoseNoCommit(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	f.Create("ws", "")
	f.commitFiles(f.Executors[0], "ws", "", map[string]string{"inherited": "inherited"})
	_, err := f.api.Fork(t.Context(), "ws", "fork", client.ForkOptions{})
	require.NoError(t, err)
	// The deadline lets each call wait through an election on a loaded machine.
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*roundCount)*testcluster.WaitTimeout)
	defer cancel()
	var isDone atomic.Bool
	var writers errgroup.Group
	for index, workspace := range []string{"ws", "ws", "fork"} {
		writers.Go(func() error {
			return rewriteUntilDone(ctx, isDone.Load, f.Executors[index%2].Client, f.NewPath(), workspace, byte(index))
		})
	}
	var markers []string
	var before string
	for round := range *roundCount {
		marker, content := f.newSecret()
		f.commitFiles(f.Executors[round%2], "ws", "", map[string]string{"secret": content + strings.Repeat(f.newRandomText(1<<20), round%2)})
		f.requireFiles(f.Executors[1-round%2], "ws", nil)
		markers, before = append(markers, marker), fmt.Sprint("--before=", f.commitFiles(f.Executors[0], "ws", "", map[string]string{"secret": ""}))
		f.runPurge("purge", "ws", before)
		f.Storage[round%3].Restart()
	}
	f.waitForRemaining([]string{"fork fork"}, "purge", "ws", before)
	isDone.Store(true)
	require.NoError(t, writers.Wait())
	require.Empty(t, findMarkers(t, f.ListNodes(), markers...))
	f.requireVerified()
}
