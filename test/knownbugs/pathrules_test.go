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

func TestSecondMoveBetweenRegenerableDirectoriesLosesAFile(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"results": "the only copy\n", "build/output": "first", "dist/output": "second"})
	_, exitCode := f.RunCLI(f.executor, "config", "ws", "--regenerable", "build/", "--regenerable", "dist/")
	require.Zero(t, exitCode)
	directory := f.mountWorkspace("ws")
	require.NoError(t, os.Rename(filepath.Join(directory, "results"), filepath.Join(directory, "build/results")))
	f.commitMount(directory)
	other := f.mountWorkspace("ws")
	f.writeFile(other, "unrelated", "content")
	f.commitMount(other)
	require.NoError(t, os.Rename(filepath.Join(directory, "build/results"), filepath.Join(directory, "dist/results")))
	expectedfailure.Run(t, "moves-under-path-rules-are-missed", `^the head has neither`, func() error {
		f.commitMount(directory)
		if paths, _ := filepath.Glob(filepath.Join(f.mountWorkspace("ws"), "*", "results")); len(paths) == 0 { // The pattern is valid.
			return errors.New("the head has neither build/results nor dist/results")
		}
		return nil
	})
}
