//go:build integration

// Package e2e tests the main job from outside, on real processes and both snapshot backends.
package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

func generateTree(t *testing.T, cluster *testcluster.Cluster, spec tree.Spec) string {
	t.Helper()
	directory := cluster.NewPath()
	require.NoError(t, tree.Generate(directory, spec))
	return directory
}

func writeFile(t *testing.T, directory, name, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
}

func commitMount(t *testing.T, executor *testcluster.Node, mount client.Mount) client.CommitResult {
	t.Helper()
	result, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(t, err)
	return result
}
