package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

// version2Commit is the release whose newest format version is 2.
const version2Commit = "9f07e9e"

func TestFormatVersionRisesToTheNewestThatEveryMemberSupports(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1})
	f := &fixture{Cluster: cluster, t: t, currentBinary: cluster.Binary}
	version2Binary, oldNode := testcluster.BuildCommit(t, version2Commit), f.Storage[0]
	oldNode.Argv[0] = testcluster.BuildCommit(t, releaseCommit)
	f.StartAll()
	f.Create("at-version-1", "")
	require.Equal(t, format.StateVersion1, f.readFormatVersion())

	// The other two nodes elect a leader of the current build, which then polls oldNode.
	oldNode.Stop()
	f.Create("without-the-old-node", "")
	f.startBinary(oldNode, version2Binary)
	oldNode.WaitReady()
	testcluster.WaitUntil(t, "the format version rises", func() bool { return f.readFormatVersion() > format.StateVersion1 })
	f.Create("at-version-2", "")
	f.waitForEqualStates()
	require.Equal(t, format.StateVersion2, f.readFormatVersion())

	oldNode.Stop()
	f.startBinary(oldNode, f.currentBinary)
	oldNode.WaitReady()
	testcluster.WaitUntil(t, "the newest format version is active", func() bool { return f.readFormatVersion() == format.NewestStateVersion })
	f.waitForEqualStates()
}
