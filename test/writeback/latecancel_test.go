package writeback

import (
	"context"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLateCancellationSparesAMountThatARepeatHasReported(t *testing.T) {
	testcluster.RequireIntegration(t)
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

func TestRepeatedMountDoesNotWaitForACommit(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, executor, path := newWorkspace(t, cluster, "echo 1 > a"), cluster.Executors[0], cluster.NewPath()
	directory := base64.StdEncoding.EncodeToString([]byte(path))
	mount := fmt.Sprintf(`{"workspace": %q, "directory": %q, "request_key": "key"}`, w.name, directory)
	require.Contains(t, postJSON(t, executor, "Mount", "application/json", mount), `"generation"`)
	r := &run{Mount: client.Mount{Path: path}, t: t, client: executor.Client}
	r.execute("echo 2 > a")

	cluster.Storage[0].Pause()
	commitContext, cancelCommit := context.WithTimeout(t.Context(), time.Hour)
	defer cancelCommit()
	commitResult := make(chan error, 1)
	go func() {
		_, err := executor.Client.Commit(commitContext, path, plain)
		commitResult <- err
	}()
	testcluster.WaitUntil(t, "the commit holds the mount", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := executor.Client.GetStatus(ctx, path)
		return err != nil && strings.Contains(err.Error(), "another command is still")
	})
	repeatContext, cancelRepeat := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancelRepeat()
	repeat, err := executor.Client.Mount(repeatContext, w.name, path, client.MountOptions{RequestID: "key"})
	require.NoError(t, err)
	require.True(t, repeat.Replayed)
	require.Empty(t, commitResult)

	executor.Kill()
	require.Error(t, <-commitResult)
	cluster.Storage[0].Resume()
	cluster.StartAll()
	r.commit(plain)
	cancellation := fmt.Sprintf(`{"directory": %q, "request_id": %q}`, directory, getCallID("Mount", mount))
	require.NotContains(t, postJSON(t, executor, "CancelMount", "application/json", cancellation), `"code"`)
	require.FileExists(t, filepath.Join(path, "a"))
}
