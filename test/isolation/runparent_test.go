//go:build integration

package isolation

import (
	"testing"

	"github.com/quillfern/snapws/test/testcluster"
)

// A stalled executor handles the mount request of a run that has timed out and removed its directories.
func TestRunAcceptsAParentDirectoryThatTheExecutorCreated(t *testing.T) {
	testcluster.RequirePrivilege(t)
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: backend}))
		f.runScript(`snapws create $WS
			mount_path=$TMPDIR/snapws-runs-uid$(id -u)/1/snapws-run-late
			snapws mount $WS $mount_path --mount-socket $mount_path.socket/socket
			snapws unmount $mount_path
			snapws run $WS -- true`)
	})
}
