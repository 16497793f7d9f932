// Package writeback tests commits, merges, rebases, path rules and executor recovery.
package writeback

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

var (
	plain = client.CommitOptions{}
	text  = client.CommitOptions{Merge: client.MergeText}
	union = client.CommitOptions{Merge: client.MergeUnion}
)

// files maps each regular file to its content, and each empty directory, with a final slash, to "".
type files map[string]string

// workspace belongs to one test, and may share its cluster with others.
type workspace struct {
	t       *testing.T
	cluster *testcluster.Cluster
	name    string
}

// run is a mount of a workspace.
type run struct {
	client.Mount
	t      *testing.T
	client *client.Client
}

var workspaceCount atomic.Int64

// runOnSharedClusters is runOnEachBackend for a test that injects no fault, and reads no state of the whole cluster.
func runOnSharedClusters(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster)) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) { test(t, testcluster.GetShared(t, backend)) })
}

// runOnEachBackend gives test a cluster of its own for each backend.
func runOnEachBackend(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster)) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		test(t, testcluster.Start(t, testcluster.Config{Backend: backend}))
	})
}

// runConcurrently avoids t.Parallel, with which every test would start its cluster before the subtests of any had ended.
func runConcurrently(t *testing.T, cluster *testcluster.Cluster, tests map[string]func(*testing.T, *testcluster.Cluster)) {
	var group errgroup.Group
	group.SetLimit(8)
	for name, test := range tests {
		group.Go(func() error { t.Run(name, func(t *testing.T) { test(t, cluster) }); return nil })
	}
	require.NoError(t, group.Wait())
}

// newWorkspace imports the directory that script builds.
func newWorkspace(t *testing.T, cluster *testcluster.Cluster, script string) *workspace {
	t.Helper()
	w := &workspace{t: t, cluster: cluster, name: "w" + strconv.FormatInt(workspaceCount.Add(1), 10)}
	source := cluster.NewPath()
	require.NoError(t, os.Mkdir(source, 0o755))
	runShell(t, source, script)
	_, err := w.getClient(0).Create(t.Context(), w.name, client.CreateOptions{From: source})
	require.NoError(t, err)
	return w
}

func newShell(directory, script string) *exec.Cmd {
	command := exec.Command("sh", "-ec", "umask 022\n"+script)
	command.Dir = directory
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + os.Getenv("HOME"), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1",
		"GIT_AUTHOR_NAME=test", "GIT_AUTHOR_EMAIL=test@example.invalid", "GIT_COMMITTER_NAME=test", "GIT_COMMITTER_EMAIL=test@example.invalid",
	}
	return command
}

func runShell(t *testing.T, directory, script string) string {
	t.Helper()
	output, err := newShell(directory, script).CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
	return string(output)
}

func (w *workspace) getClient(index int) *client.Client {
	return w.cluster.Executors[index%len(w.cluster.Executors)].Client
}

// mount mounts the head on the executor at index, and runs script there.
func (w *workspace) mount(index int, script string) *run {
	w.t.Helper()
	return w.mountWith(index, client.MountOptions{}).execute(script)
}

func (w *workspace) mountWith(index int, options client.MountOptions) *run {
	w.t.Helper()
	mount, err := w.getClient(index).Mount(w.t.Context(), w.name, w.cluster.NewPath(), options)
	require.NoError(w.t, err)
	return &run{Mount: mount, t: w.t, client: w.getClient(index)}
}

// change commits the effect of script from a new mount on the second executor.
func (w *workspace) change(script string) uint64 {
	w.t.Helper()
	r := w.mount(1, script)
	defer r.unmount()
	return r.commit(plain).Generation
}

func (w *workspace) readHead() files {
	w.t.Helper()
	r := w.mount(1, "")
	defer r.unmount()
	return r.readFiles()
}

func (w *workspace) readLog() []client.Generation {
	w.t.Helper()
	log, err := w.getClient(1).ReadLog(w.t.Context(), w.name, client.LogOptions{})
	require.NoError(w.t, err)
	return log
}

func (r *run) execute(script string) *run {
	r.t.Helper()
	if script != "" {
		runShell(r.t, r.Path, script)
	}
	return r
}

func (r *run) commit(options client.CommitOptions) client.CommitResult {
	r.t.Helper()
	result, err := r.client.Commit(r.t.Context(), r.Path, options)
	require.NoError(r.t, err)
	return result
}

func (r *run) failCommit(options client.CommitOptions, code client.Code) client.Error {
	r.t.Helper()
	_, err := r.client.Commit(r.t.Context(), r.Path, options)
	return requireCode(r.t, err, code)
}

func (r *run) rebase(options client.RebaseOptions) client.RebaseResult {
	r.t.Helper()
	result, err := r.client.Rebase(r.t.Context(), r.Path, options)
	require.NoError(r.t, err)
	return result
}

func (r *run) listChanges() []client.Change {
	r.t.Helper()
	status, err := r.client.GetStatus(r.t.Context(), r.Path)
	require.NoError(r.t, err)
	return status.Changes
}

func (r *run) unmount() {
	r.t.Helper()
	require.NoError(r.t, r.client.Unmount(r.t.Context(), r.Path, client.UnmountOptions{}))
}

func (r *run) readFiles() files {
	r.t.Helper()
	result := files{}
	require.NoError(r.t, fs.WalkDir(os.DirFS(r.Path), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		delete(result, filepath.Dir(path)+"/")
		if entry.IsDir() {
			result[path+"/"] = ""
		} else if entry.Type().IsRegular() {
			content, err := os.ReadFile(filepath.Join(r.Path, path))
			result[path] = string(content)
			return err
		}
		return nil
	}))
	return result
}

func requireCode(t *testing.T, err error, code client.Code) client.Error {
	t.Helper()
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, code, failure.Code, failure.Message)
	return *failure
}

func listConflictPaths(failure client.Error) []string {
	var paths []string
	for _, conflict := range failure.Conflicts {
		paths = append(paths, conflict.Path)
	}
	return paths
}

func listSkippedPaths(skipped []client.SkippedPath) []string {
	var paths []string
	for _, entry := range skipped {
		paths = append(paths, entry.Path)
	}
	return paths
}
