package devcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

func TestStoppedClustersNeverSharePorts(t *testing.T) {
	owners := map[int]string{}
	for range 50 {
		directory := t.TempDir()
		ports, err := AllocatePorts(directory, blockSize+1)
		require.NoError(t, err)
		require.Greater(t, len(ports), blockSize)
		for _, port := range ports {
			require.Empty(t, owners[port])
			owners[port] = directory
		}
	}
}

func TestInitKeepsForeignDirectories(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "executor-0", "foreign"), 0o755))
	_, err := Init(t.Context(), Config{Directory: directory})
	require.ErrorContains(t, err, "cannot hold a new cluster")
	require.DirExists(t, filepath.Join(directory, "executor-0", "foreign"))
	require.NoDirExists(t, filepath.Join(directory, "storage-0"))
}

func TestLoadChecksFormatVersion(t *testing.T) {
	cluster, err := Load("testdata/version-1")
	require.NoError(t, err)
	require.Equal(t, "/cluster/executor-0/socket", cluster.GetNodes(identity.Executor)[0].Socket)

	cluster.Directory, cluster.Version = t.TempDir(), formatVersion+1
	require.NoError(t, cluster.Save())
	_, err = Load(cluster.Directory)
	require.ErrorContains(t, err, "has format version 2")
}
