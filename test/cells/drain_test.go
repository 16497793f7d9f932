package cells

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The checkpoints of one cell wait until that of the other has begun, although they come first and are as many as the workers.
func TestDrainHasWorkersForEachCell(t *testing.T) {
	testcluster.RequireIntegration(t)
	f := startCells(t, testcluster.Config{CellCount: 2, ExecutorCount: 1, Backend: testcluster.Copy})
	f.Create("zero/notes", "")
	f.Create("one/notes", "")
	const delayedCount = 16
	root, lastName := f.NewDirectory(), fmt.Sprint(delayedCount)
	for index := range delayedCount + 1 {
		directory := filepath.Join(root, fmt.Sprintf("%02d", index))
		_, err := f.api.Mount(t.Context(), []string{"one/notes", "zero/notes"}[index/delayedCount], directory, client.MountOptions{})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o644))
	}
	hasBegun := make(chan struct{})
	f.Executors[0].HandleAt("drain.before-checkpoint", func(ctx context.Context, directory string) error {
		if filepath.Base(directory) == lastName {
			close(hasBegun)
		}
		select {
		case <-hasBegun:
		case <-ctx.Done():
		}
		return nil
	})
	result, err := f.api.DrainWithCheckpoints(t.Context(), client.CheckpointOptions{})
	require.NoError(t, err)
	require.Len(t, result.Checkpoints, delayedCount+1)
}
