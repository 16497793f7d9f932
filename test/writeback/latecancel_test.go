package writeback

import (
	"encoding/base64"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLateCancellationSparesAMountThatARepeatHasReported(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, executor := newWorkspace(t, cluster, "echo 1 > a"), cluster.Executors[0]
	for _, isRepeated := range []bool{false, true} {
		path := cluster.NewPath()
		directory := base64.StdEncoding.EncodeToString([]byte(path))
		mount := fmt.Sprintf(`{"workspace": %q, "directory": %q, "request_key": %q}`, w.name, directory, path)
		require.Contains(t, postJSON(t, executor, "Mount", "application/json", mount), `"generation"`)
		if isRepeated {
			repeat, err := executor.Client.Mount(t.Context(), w.name, path, client.MountOptions{RequestID: path})
			require.NoError(t, err)
			require.True(t, repeat.Replayed)
			executor.Restart()
		}
		cancellation := fmt.Sprintf(`{"directory": %q, "request_id": %q}`, directory, getCallID("Mount", mount))
		require.NotContains(t, postJSON(t, executor, "CancelMount", "application/json", cancellation), `"code"`)
		if isRepeated {
			require.FileExists(t, filepath.Join(path, "a"))
		} else {
			require.NoFileExists(t, filepath.Join(path, "a"))
		}
	}
}
