//go:build integration

package purge

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

var workspaceCount = flag.Int("workspaces", 20, "number of workspaces that usage lists")

func (f *fixture) getUsage(workspace string) client.Usage {
	f.t.Helper()
	usages, err := f.api.ListUsage(f.t.Context(), workspace)
	require.NoError(f.t, err)
	require.Len(f.t, usages, 1)
	return usages[0]
}

func TestUsageListsEveryWorkspace(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	source := f.NewDirectory()
	f.writeFiles(source, map[string]string{"file": strings.Repeat("compressible ", 1000)})
	var group errgroup.Group
	group.SetLimit(32)
	for index := range *workspaceCount {
		group.Go(func() error {
			_, err := f.api.Create(t.Context(), fmt.Sprintf("team/workspace-%06d", index), client.CreateOptions{From: source})
			return err
		})
	}
	require.NoError(t, group.Wait())
	for range 3 {
		start := time.Now()
		output, exitCode := f.RunCLI(f.Executors[1], "usage", "--json")
		t.Logf("usage of %d workspaces took %v", *workspaceCount, time.Since(start))
		require.Zero(t, exitCode)
		var result struct{ Workspaces []client.Usage }
		require.NoError(t, json.Unmarshal([]byte(output), &result))
		require.Len(t, result.Workspaces, *workspaceCount)
		for index, usage := range result.Workspaces {
			require.Equal(t, client.Usage{
				Workspace: fmt.Sprintf("team/workspace-%06d", index), EntryCount: 1, LogicalBytes: 13000,
				StoredBytes: usage.StoredBytes, MetadataBytes: usage.MetadataBytes,
			}, usage)
			require.InDelta(t, 500, usage.MetadataBytes, 499)
			require.InDelta(t, 500, usage.StoredBytes, 499)
		}
	}
}

func TestConcurrentCommitsCannotPassMaxBytes(t *testing.T) {
	const fileSize, writerCount, fittingCount = 100_000, 8, 3
	f := startFixture(t, testcluster.Config{})
	ctx := t.Context()
	setMaxBytes := func(maxBytes int) {
		output, _ := f.RunCLI(f.Executors[0], "config", "ws", fmt.Sprint("--max-bytes=", maxBytes), "--json")
		require.Contains(t, output, fmt.Sprintf(`"max_bytes":%d}`, maxBytes))
	}
	f.Create("ws", "")
	setMaxBytes(fittingCount*fileSize + fileSize/2)
	_, exitCode := f.RunCLI(f.Executors[0], "config", "ws", "--exclude=*.tmp") // It keeps the limit.
	require.Zero(t, exitCode)
	mounts, errs := make([]client.Mount, writerCount), make([]error, writerCount)
	for index := range mounts {
		mounts[index] = f.Mount(f.Executors[index%2], "ws", client.MountOptions{Lazy: true})
		f.writeFiles(mounts[index].Path, map[string]string{fmt.Sprint(index): f.newRandomText(fileSize)})
	}
	var group sync.WaitGroup
	for index, mount := range mounts {
		group.Go(func() { _, errs[index] = f.Executors[index%2].Client.Commit(ctx, mount.Path, client.CommitOptions{}) })
	}
	group.Wait()
	var savedNames []string
	var refusedIndex int
	for index, err := range errs {
		if errors.Is(err, client.ErrLimitExceeded) {
			refusedIndex = index
			continue
		}
		require.NoError(t, err)
		savedNames = append(savedNames, fmt.Sprint(index))
	}
	require.Len(t, savedNames, fittingCount)
	full := f.getUsage("ws")
	require.EqualValues(t, fittingCount*fileSize, full.LogicalBytes)

	// Over its limit it can shrink, also while it adds a file, and history stays in stored_bytes.
	setMaxBytes(1)
	shrunk := f.commitFiles(f.Executors[0], "ws", "", map[string]string{savedNames[0]: "", "small": "small"})
	require.EqualValues(t, (fittingCount-1)*fileSize+5, f.getUsage("ws").LogicalBytes)
	require.Greater(t, f.getUsage("ws").StoredBytes, full.StoredBytes)
	_, err := f.api.Restore(ctx, "ws", shrunk-1, client.RestoreOptions{})
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	_, err = f.api.Put(ctx, "ws", "small", strings.NewReader("larger"), testcluster.GetPutOptions(t, f.api, "ws", shrunk))
	require.ErrorIs(t, err, client.ErrLimitExceeded)
	_, err = f.api.Fork(ctx, "ws", "fork", client.ForkOptions{Generation: shrunk - 1})
	require.NoError(t, err)
	forked := f.getUsage("fork")
	require.Positive(t, forked.MetadataBytes, "the record of its first generation")
	require.Equal(t, client.Usage{Workspace: "fork", EntryCount: fittingCount, LogicalBytes: full.LogicalBytes, MetadataBytes: forked.MetadataBytes}, forked)

	setMaxBytes(0)
	refused := mounts[refusedIndex]
	_, err = f.Executors[refusedIndex%2].Client.Commit(ctx, refused.Path, client.CommitOptions{})
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(refused.Path, fmt.Sprint(refusedIndex)))
	require.NoError(t, err)
	f.requireFiles(f.Executors[0], "ws", map[string]string{fmt.Sprint(refusedIndex): string(content)})
}
