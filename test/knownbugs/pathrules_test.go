package knownbugs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
