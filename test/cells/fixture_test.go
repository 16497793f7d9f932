// Package cells tests deployments of several cells.
package cells

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/scenario"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { scenario.RunTests(m) }

// namespaces has one namespace for each cell, by index.
var namespaces = []string{"zero", "one", "two"}

type fixture struct {
	*testcluster.Cluster
	t *testing.T
	// api is the client of the first executor.
	api *client.Client
}

// startCells starts cells of one storage node, each with its namespace.
func startCells(t *testing.T, config testcluster.Config) *fixture {
	t.Parallel()
	config.StorageCount = 1
	cluster := testcluster.Start(t, config)
	f := &fixture{cluster, t, cluster.Executors[0].Client}
	for cell, name := range namespaces[:config.CellCount] {
		f.runJSON(0, nil, "namespace", "create", name, "--cell", strconv.Itoa(cell))
	}
	return f
}

// runJSON runs the command line against the first executor, and decodes its output into result unless that is nil.
func (f *fixture) runJSON(expectedCode int, result any, arguments ...string) {
	f.t.Helper()
	output, exitCode := f.RunCLI(f.Executors[0], append(arguments, "--json")...)
	require.Equal(f.t, expectedCode, exitCode, "snapws %q: %s", arguments, output)
	if result != nil {
		require.NoError(f.t, json.Unmarshal([]byte(output), result))
	}
}

// mountChanged returns the directory of a new mount that has content in its file.
func (f *fixture) mountChanged(executor *testcluster.Node, workspace, content string) string {
	f.t.Helper()
	directory := f.Mount(executor, workspace, client.MountOptions{}).Path
	require.NoError(f.t, os.WriteFile(filepath.Join(directory, "file"), []byte(content), 0o644))
	return directory
}

func (f *fixture) commitFile(executor *testcluster.Node, workspace, content string) {
	f.t.Helper()
	directory := f.mountChanged(executor, workspace, content)
	_, err := executor.Client.Commit(f.t.Context(), directory, client.CommitOptions{})
	require.NoError(f.t, err)
	require.NoError(f.t, executor.Client.Unmount(f.t.Context(), directory, client.UnmountOptions{}))
}

func (f *fixture) requireFile(api *client.Client, workspace, expected string) {
	f.t.Helper()
	var content bytes.Buffer
	_, err := api.ReadFile(f.t.Context(), workspace, "file", &content, client.ReadOptions{})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, content.String())
}

func (f *fixture) getCells() map[string]int {
	f.t.Helper()
	listed, err := f.api.ListNamespaces(f.t.Context())
	require.NoError(f.t, err)
	cells := map[string]int{}
	for _, namespace := range listed {
		cells[namespace.Name] = namespace.Cell
	}
	return cells
}

func (f *fixture) listNames(filter client.WorkspaceFilter) (names []string) {
	f.t.Helper()
	for workspace, err := range f.api.IterateWorkspaces(f.t.Context(), filter) {
		require.NoError(f.t, err)
		names = append(names, workspace.Name)
	}
	return names
}

func (f *fixture) stopCell(cell int) {
	for _, node := range f.ListCell(cell) {
		node.Stop()
	}
}

// requireUnavailable gives call a short timeout. It can only fail, so a slow machine does not change its result.
func requireUnavailable[Result any](t *testing.T, call func(context.Context) (Result, error)) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
	defer cancel()
	_, err := call(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
}

// requireUnassigned is requireUnavailable for an assignment. A reply that misses the timeout leaves its outcome unknown to the client.
func (f *fixture) requireUnassigned(namespace string, cell int) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 700*time.Millisecond)
	defer cancel()
	_, err := f.api.CreateNamespace(ctx, namespace, client.NamespaceOptions{Cell: &cell})
	require.Contains(f.t, []client.Code{client.ErrUnavailable, client.ErrOutcomeUnknown}, client.GetCode(err))
}
