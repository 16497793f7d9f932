package knownbugs

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestDrainWaitUndoesDrainCancel(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	f.mountWorkspace("ws")
	isDraining := func() bool {
		_, err := f.client.Mount(t.Context(), "absent", f.NewPath(), client.MountOptions{})
		return err != nil && strings.Contains(err.Error(), "draining")
	}
	exited := f.startProcess(f.newCommand("drain", "--wait"))
	testcluster.WaitUntil(t, "the executor is draining", isDraining)
	expectedfailure.Run(t, "wrong-answers-from-operator-commands", `^the executor is draining again`, func() error {
		_, err := f.client.SetDraining(t.Context(), false)
		require.NoError(t, err)
		testcluster.WaitUntil(t, "drain --wait exits, or the executor drains again", func() bool { return isClosed(exited) || isDraining() })
		if isDraining() {
			return errors.New("the executor is draining again after drain --cancel")
		}
		return nil
	})
}
