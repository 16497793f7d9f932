package gc_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestFailedCompactionLeavesNoFiles(t *testing.T) {
	for name, prepareFailure := range map[string]func(*testing.T, *packtest.Cluster){
		"full disks": func(_ *testing.T, cluster *packtest.Cluster) {
			cluster.Nodes[1].Disk.UsedBytes.Store(99 << 30)
			cluster.Nodes[2].Disk.UsedBytes.Store(99 << 30)
		},
		"refused swap": func(t *testing.T, cluster *packtest.Cluster) {
			cluster.BeforeApply = func(command *pb.Command) error {
				if command.GetCompactWorkspace() != nil {
					return errors.New("no quorum")
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := packtest.Start(t, 3, packstore.Config{})
			node, content := cluster.Nodes[0], packtest.GenerateContent(1, 1000)
			workspace, err := cluster.Publish(content, len(content.Refs), nil)
			require.NoError(t, err)
			prepareFailure(t, cluster)
			require.Eventually(t, func() bool { return len(node.Store.ListRunningMembers(t.Context())) == 3 }, time.Minute, time.Millisecond)
			_, err = gc.New(node.ID, cluster, node.Client, node.Store).CollectWorkspace(t.Context(), workspace.ID)
			require.Error(t, err)
			require.Eventually(t, func() bool { // A canceled upload can finish after a sweep.
				err := node.Store.MaintainCluster(t.Context(), workspace.ID)
				return err == nil && len(node.Disk.ListFiles())+len(cluster.Nodes[1].Disk.ListFiles())+len(cluster.Nodes[2].Disk.ListFiles()) == 0
			}, time.Minute, 10*time.Millisecond)
		})
	}
}

// The inline chunks need a new pack, which frees no space. An interrupted compaction leaves such work too: small packs to merge.
func TestCollectSucceedsOnFullDisksWithNothingToFree(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	node, content := cluster.Nodes[0], packtest.GenerateContent(1, 1000)
	workspace, err := cluster.Publish(content, len(content.Refs), nil)
	require.NoError(t, err)
	for _, full := range cluster.Nodes {
		full.Disk.UsedBytes.Store(99 << 30)
	}
	require.Eventually(t, func() bool { return len(node.Store.ListRunningMembers(t.Context())) == 3 }, time.Minute, time.Millisecond)
	collector := gc.New(node.ID, cluster, node.Client, node.Store)
	freedBytes, err := collector.Collect(t.Context(), "")
	require.NoError(t, err)
	require.Zero(t, freedBytes)
	_, err = collector.CollectWorkspace(t.Context(), workspace.ID)
	require.True(t, apierror.HasCode(err, apierror.NoSpace), "the postponed work remains: %v", err)
}
