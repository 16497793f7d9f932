package knownbugs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestReplacedAndMovedFileIsLost(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"results": "the only copy\n", "build/output": "first"})
	_, exitCode := f.RunCLI(f.executor, "config", "ws", "--regenerable", "build/")
	require.Zero(t, exitCode)
	directory, other := f.mountWorkspace("ws"), f.mountWorkspace("ws")
	f.writeFile(other, "unrelated", "content")
	f.commitMount(other)
	f.writeFile(directory, "temporary", "THE ONLY COPY\n")
	require.NoError(t, os.Rename(filepath.Join(directory, "temporary"), filepath.Join(directory, "results")))
	require.NoError(t, os.Rename(filepath.Join(directory, "results"), filepath.Join(directory, "build/results")))
	expectedfailure.Run(t, "moves-under-path-rules-are-missed", `^the head has neither`, func() error {
		f.commitMount(directory)
		head := f.mountWorkspace("ws")
		for _, path := range []string{"results", "build/results"} {
			if _, err := os.Stat(filepath.Join(head, path)); !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		return errors.New("the head has neither results nor build/results")
	})
}

func TestMergeDeletesAFileThatUpstreamMovedIntoOutputs(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"results": "the only copy\n", "package/source": "code", "package/build/output": "first"})
	_, exitCode := f.RunCLI(f.executor, "config", "ws", "--regenerable", "build/")
	require.Zero(t, exitCode)
	directory, upstream := f.mountWorkspace("ws"), f.mountWorkspace("ws")
	require.NoError(t, os.Rename(filepath.Join(upstream, "results"), filepath.Join(upstream, "package/build/renamed")))
	f.writeFile(upstream, "package/build/renamed", "the only copy\nedited\n")
	f.commitMount(upstream)
	require.NotEmpty(t, f.readHeadFile("ws", "package/build/renamed"))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "package")))
	expectedfailure.Run(t, "merge-deleted-a-file-moved-into-outputs", `^the merge deleted`, func() error {
		if _, err := f.client.Commit(t.Context(), directory, client.CommitOptions{Merge: client.MergeText}); errors.Is(err, client.ErrConflict) {
			return nil
		} else if err != nil {
			return err
		}
		_, err := os.Stat(filepath.Join(f.mountWorkspace("ws"), "package/build/renamed"))
		if errors.Is(err, os.ErrNotExist) {
			return errors.New("the merge deleted the file that upstream had moved")
		}
		return err
	})
}
