//go:build integration

package knownbugs

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMountIsEmptyBeforeTheExecutorStarts(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.createWorkspace("ws", map[string]string{"file": "content"})
	directory := f.mountWorkspace("ws")
	f.executor.Kill()
	require.NoError(t, testcluster.DetachMounts(f.Directory)) // As a reboot does.
	expectedfailure.Run(t, "unrecovered-mount-is-empty", `^the mount lists no entry`, func() error {
		if entries, err := os.ReadDir(directory); err == nil && len(entries) == 0 {
			return errors.New("the mount lists no entry, without an error")
		}
		return nil
	})
}
