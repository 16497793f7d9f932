package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCommitThatIsCollectedAfterALossIsNotLost(t *testing.T) {
	t.Parallel()
	f := initLostCommitFixture(t, testcluster.Start(t, testcluster.Config{ExecutorCount: 2, StorageFlags: []string{"--retention=1s", "--lease-ttl=10s"}}))
	directory := f.createMount()
	f.commitScript(directory, "echo 1 >file")
	f.stopSurvivor()
	f.Executors[0].Stop() // Otherwise it readmits the mount before the collection.
	f.DeclareLost()
	_, err := commitFile(t.Context(), f.Executors[1].Client, "ws", "file", []byte("2"))
	require.NoError(t, err)
	f.waitForCollection(f.Executors[1], "2")
	f.Executors[0].Restart()
	f.rebaseMount(directory, client.RebaseOptions{})
	require.Equal(t, "2", f.runScript(directory, "cat file"))
}
