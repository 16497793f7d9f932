package knownbugs

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPlainCommitAfterAnUnstoredRequestDropsItsPrecondition(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"input": "old"})
	directory, editor := f.mountWorkspace("ws"), f.mountWorkspace("ws")
	f.writeFile(editor, "input", "new")
	f.commitMount(editor)
	f.writeFile(directory, "report", "from the old input")
	f.executor.Pause()
	testcluster.WaitUntil(t, "the commit is sent before its timeout, and exits 76", func() bool {
		_, exitCode := f.RunCLI(f.executor, "commit", directory, "--require-unchanged", "input", "--timeout=1s")
		return exitCode == 76
	})
	f.executor.Restart()
	expectedfailure.Run(t, "plain-commit-after-an-unstored-request", `^a plain commit saved generation 3`, func() error {
		output, exitCode := f.RunCLI(f.executor, "commit", directory, "--json")
		if exitCode == 3 {
			return nil
		}
		require.Zero(t, exitCode, output)
		require.Equal(t, "from the old input", f.readHeadFile("ws", "report"))
		return errors.New("a plain commit saved generation 3 without the precondition")
	})
}
