//go:build integration

package knownbugs

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestChoiceDropsAFileThatWasEditedAndRotated(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"log": "saved entry\n"})
	directory := f.mountWorkspace("ws")
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; echo entry >> log; mv log log.1; echo new > log`, directory)
	f.commitFile("log.1", "other\n")
	expectedfailure.Run(t, "choice-drops-a-rotated-file", `^no file of the head has the saved entry`, func() error {
		if output, exitCode := f.RunCLI(f.executor, "rebase", directory, "--theirs", "log.1"); exitCode != 0 {
			require.Equal(t, 3, exitCode, output)
			return nil
		}
		f.commitMount(directory)
		if !strings.Contains(f.readHeadFile("ws", "log")+f.readHeadFile("ws", "log.1"), "saved entry") {
			return errors.New("no file of the head has the saved entry")
		}
		return nil
	})
}
