//go:build integration

// Package isolation tests what a run, or another user of a node's machine, can reach.
package isolation

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

func TestNodesCloseAnOpenDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	for _, node := range cluster.ListNodes() {
		require.NoError(t, os.MkdirAll(node.DataDirectory, 0o755))
		require.NoError(t, os.Chmod(node.DataDirectory, 0o755))
	}
	cluster.StartAll()
	for _, node := range cluster.ListNodes() {
		info, err := os.Stat(node.DataDirectory)
		require.NoError(t, err)
		assert.Equal(t, "-rwx------", info.Mode().Perm().String(), node.Name)
	}
}

func TestProfilesNeedTheirFlag(t *testing.T) {
	t.Parallel()
	for expectedStatus, flags := range map[int][]string{http.StatusNotFound: nil, http.StatusOK: {"--pprof"}} {
		cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, StorageFlags: flags, ExecutorFlags: flags})
		for _, node := range cluster.ListNodes() {
			response, err := http.Get(strings.TrimSuffix(node.MetricsURL, "/metrics") + "/debug/pprof/goroutine")
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, expectedStatus, response.StatusCode, node.Name)
		}
	}
}
