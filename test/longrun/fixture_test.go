//go:build integration

// Package longrun tests runs that stay inside their mount: live rebases, and saves of files that are being written.
package longrun

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

// In a script, $WS is a workspace name of its own, $CGROUP a cgroup, and the working directory $TOP.
//
//	fails CODE CMD...   succeeds if the snapws command fails with the error code, and leaves its output in $TOP/error
//	upstream SCRIPT     commits what SCRIPT does in another mount
//	start_run SCRIPT    starts SCRIPT in $CGROUP with the working directory $TOP/m, and waits until it calls ready
//	stop_run            ends it
const prelude = `set -eu
snapws() { # A loaded machine may not schedule a process in time to stop it.
	while status=0; command snapws "$@" >"$TOP/out" 2>"$TOP/err" || status=$?; grep -q "was not frozen" "$TOP/out" "$TOP/err"; do :; done
	cat "$TOP/out"; cat "$TOP/err" >&2; return $status
}
fails() {
	code=$1; shift
	if "$@" --json >"$TOP/error" 2>&1; then echo "unexpected success: $*" >&2; exit 1; fi
	grep -q "\"$code\"" "$TOP/error" || { cat "$TOP/error" >&2; exit 1; }
}
equals() { [ "$1" = "$2" ] || { printf 'expected:\n%s\nactual:\n%s\n' "$2" "$1" >&2; exit 1; }; }
list_changes() { snapws status "$1" --json | python3 -c 'import json, sys; print(*(c["kind"] + ":" + c["path"] for c in json.load(sys.stdin)["changes"]))'; }
upstream() { command snapws run "$WS" --no-isolation -- sh -ec "$1" 2>"$TOP/upstream.log" || { cat "$TOP/upstream.log" >&2; exit 1; }; }
start_run() {
	rm -f "$TOP/ready"
	(cd "$TOP/m" && exec setsid sh -ec 'echo $$ >"$CGROUP/cgroup.procs"; ready() { touch "$TOP/ready"; exec sleep 600; }; '"$1") &
	run=$!
	trap 'kill -9 -$run' EXIT
	timeout 120 sh -c 'until [ -e "$TOP/ready" ]; do sleep 0.02; done'
}
stop_run() { kill -9 -$run; wait $run || true; trap - EXIT; timeout 120 sh -c 'while grep -q . "$CGROUP/cgroup.procs"; do sleep 0.02; done'; }
export GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@example.com GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@example.com
`

// runScript runs a script that must succeed, and must leave its cgroup thawed.
func runScript(t *testing.T, cluster *testcluster.Cluster, cgroupVersion int, script string) {
	t.Helper()
	group, directory := testcluster.NewCgroup(t, cgroupVersion), cluster.NewPath()
	require.NoError(t, errors.Join(os.Mkdir(directory, 0o777), os.Chmod(directory, 0o777)))
	command := exec.CommandContext(t.Context(), "sh", "-c", prelude+script)
	command.Dir, command.Env = directory, append(newEnvironment(cluster, cluster.Executors[0].Socket),
		"WS=ws"+filepath.Base(directory), "TOP="+directory, "TMPDIR="+directory, "CGROUP="+group.Path, "PRELUDE="+prelude)
	// A file, because a process that a failed script leaves behind would keep a pipe open.
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	runErr := command.Run()
	text, err := os.ReadFile(output.Name())
	require.NoError(t, errors.Join(runErr, err), "%s", text)
	require.False(t, group.IsFrozen())
}

func newEnvironment(cluster *testcluster.Cluster, socket string) []string {
	return append(os.Environ(), "PATH="+filepath.Dir(cluster.Binary)+":/usr/sbin:/usr/bin:/sbin:/bin", "SNAPWS_SOCKET="+socket, "GORACE=atexit_sleep_ms=0")
}

// runOnEachBackend runs test in parallel on a cluster of each backend.
func runOnEachBackend(t *testing.T, config testcluster.Config, test func(t *testing.T, cluster *testcluster.Cluster, backend string)) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		testcluster.NewCgroup(t, cgroup.AnyVersion) // It skips the test before a cluster starts.
		config := config
		config.Backend = backend
		test(t, testcluster.Start(t, config), backend)
	})
}

// commitUpstream commits what change does in a new mount.
func commitUpstream(t testing.TB, cluster *testcluster.Cluster, executor *testcluster.Node, workspace string, change func(directory string)) {
	t.Helper()
	mount := cluster.Mount(executor, workspace, client.MountOptions{})
	change(mount.Path)
	_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(t, err)
	require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}))
}

// runShell runs a script that must succeed in directory, and returns its output.
func runShell(t testing.TB, directory, script string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}
