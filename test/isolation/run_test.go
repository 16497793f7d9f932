//go:build integration

package isolation

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

// isolationScript starts a run among other mounts and runs of the same user, earlier and later ones, and lets it look for them.
// $RUN starts a run, $OWNER holds the flags of a mount, and $EXTRA_STEP comes before the run looks.
const isolationScript = `
mkdir source; echo secret >source/secret; snapws create secrets --from source; snapws create $WS
snapws mount secrets earlier --mount-socket $TOP/sockets/earlier $OWNER
snapws --socket $OTHER_SOCKET mount secrets elsewhere $OWNER
start_sibling() { $RUN secrets -- sh -c "$PRELUDE"'touch $TOP/$0-started; wait_for $TOP/finished' $1 & wait_for $1-started; }
trap 'touch $TOP/ready $TOP/finished' EXIT
start_sibling first
cat >inspect <<'END'
touch $TOP/started; wait_for $TOP/ready
for socket in $EXECUTOR_SOCKET $OTHER_SOCKET $TOP/sockets/earlier $TOP/later.sock $(cat $TOP/scratch-sockets); do
		fails snapws --socket $socket log secrets
	done
for directory in $(cat $TOP/directories) $(for process in $(cat $TOP/processes); do echo /proc/$process/cwd /proc/$process/root$TOP/earlier; done); do
	fails test -e $directory/secret
done
fails ls $DATA_DIRECTORY
snapws list --json | grep permission_denied
touch own; snapws commit . --json | grep '"generation": *2'
END
EXECUTOR_SOCKET=$SNAPWS_SOCKET $RUN $WS -- sh -c "$PRELUDE. $TOP/inspect" & inspector=$!
wait_for started
start_sibling second
(export TMPDIR=$TOP/scratch; $RUN secrets -- sh -c "$PRELUDE"'touch $TOP/third-started; wait_for $TOP/finished') & wait_for third-started
find $TOP/scratch -name mount.sock | grep . >scratch-sockets
snapws mount secrets later --mount-socket $TOP/later.sock $OWNER
snapws mount secrets rebased $OWNER; $RUN secrets -- touch new; snapws rebase rebased
eval "$EXTRA_STEP"
(snapws mounts --json | grep -o "$TOP/[^\"]*" | grep -v sock; echo $TOP/elsewhere) >directories
list_descendants() { for child in $(cat /proc/$1/task/*/children); do echo $child; list_descendants $child; done; }
list_descendants $$ >processes 2>/dev/null
touch ready; wait $inspector; touch finished; wait
snapws unmount earlier
`

func TestRunOfAnotherOwnerIsIsolated(t *testing.T) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	for _, test := range []struct{ name, backend, launcher string }{
		{"overlay", testcluster.Overlay, ""},
		{"copy", testcluster.Copy, ""},
		{"root without CAP_SYS_ADMIN", testcluster.Overlay, "setpriv --bounding-set -sys_admin"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			// The socket's group admits the run's user.
			f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: test.backend, ExecutorFlags: []string{"--socket-group", "54321"}}))
			// Mounts propagate, as they do under systemd.
			f.runScript(`mount --bind $TOP $TOP; mount --make-shared $TOP`)
			f.runScript(fmt.Sprintf(`export OTHER_SOCKET=%s DATA_DIRECTORY=%s; OWNER='--owner 54321:54321'; RUN="%s snapws run $OWNER"; EXTRA_STEP=`,
				f.Executors[1].Socket, f.Executors[0].DataDirectory, test.launcher) + isolationScript)
		})
	}
}

// The supervisor and its runs are one user, and the executor restarts under them.
func TestRunOfASupervisorIsIsolated(t *testing.T) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, ExecutorFlags: []string{"--socket-group", "54321"}})
	executor := cluster.Executors[0]
	executor.Socket = filepath.Join(cluster.NewDirectory(), "executor.sock")
	executor.SetFlag("--socket", executor.Socket)
	cluster.StartAll()
	f := newFixture(t, cluster)
	f.runScript(fmt.Sprintf("cat >script <<'END_OF_SCRIPT'\n%s\nEND_OF_SCRIPT\n", isolationScript) + fmt.Sprintf(
		`export OTHER_SOCKET=$SNAPWS_SOCKET DATA_DIRECTORY=%s OWNER= RUN='snapws run' EXTRA_STEP='touch restart; wait_for restarted'
		($AS_USER sh -c "$PRELUDE. ./script" >log 2>&1 && touch passed || true; touch restart ended) & wait_for restart`, executor.DataDirectory))
	executor.Restart()
	f.runScript(`touch restarted; wait_for ended; cat log; test -e passed`)
}

func TestRunWithoutPrivilegeIsIsolated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}))
	if f.runScript(`$AS_USER unshare --map-root-user --mount true || echo unavailable`) != "" {
		t.Skip("this test needs unprivileged user namespaces")
	}
	t.Cleanup(func() {
		if cluster, err := devcluster.Load(filepath.Join(f.directory, "cluster")); err == nil {
			require.NoError(t, testcommand.LogErrors(t, exec.Command(f.Binary, "dev", "down", "--dir", cluster.Directory)).Run())
		}
	})
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "script"), []byte(isolationScript), 0o644))
	f.runScript(`export HOME=$TOP SNAPWS_SOCKET=$TOP/cluster/executor-0/socket OTHER_SOCKET=$TOP/cluster/executor-1/socket
		export DATA_DIRECTORY=$TOP/cluster/storage-0/data OWNER= RUN='snapws run' EXTRA_STEP=
		$AS_USER snapws dev up --dir cluster --storage 1 --executors 2 --detach
		$AS_USER sh -c "$PRELUDE. ./script"`)

	// The limit applies only inside this user namespace, where the user is not root and has no capability.
	output := f.runScript(`export SNAPWS_SOCKET=$TOP/cluster/executor-0/socket
		$AS_USER unshare --map-current-user --keep-caps sh -ec 'echo 0 >/proc/sys/user/max_user_namespaces
			run() { setpriv --ambient-caps -all --inh-caps -all snapws run $WS "$@"; }
			run --json -- touch $TOP/refused || test ! -e $TOP/refused
			run --no-isolation -- snapws status .'`)
	require.Regexp(t, `(?s)permission_denied.*--no-isolation.*no uncommitted changes`, output)
}

func TestRunEnvironment(t *testing.T) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		runSubtests(t, testcluster.Config{StorageCount: 1, Backend: backend}, map[string]func(*testing.T, *fixture){
			"a virtual environment works in a fork on another executor": func(t *testing.T, f *fixture) {
				output := f.runScript(`snapws create $WS; snapws run $WS -- python3 -m venv --without-pip .venv; snapws fork $WS $WS-fork
					snapws run $WS-fork --socket ` + f.Executors[1].Socket + ` --owner 54321:54321 -- \
			sh -c '. .venv/bin/activate; python3 -c "import sys; print(sys.prefix)"'`)
				require.Regexp(t, `\n/run/snapws-run/workspace/.venv\n$`, output)
			},
			"a saved Git worktree belongs to its own run": func(_ *testing.T, f *fixture) {
				f.runScript(`export GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@b GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@b; snapws create $WS
					snapws run $WS -- sh -ec 'git init -q main; cd main; git commit -q --allow-empty -m first; git worktree add -q ../topic'
					snapws run $WS -- git -C topic commit -q --allow-empty -m second
					snapws run $WS -- git -C main log topic | grep second`)
			},
			"an owner has a home directory": func(_ *testing.T, f *fixture) {
				f.runScript(`snapws create $WS; export XDG_CACHE_HOME=$HOME/.cache
					for flag in '' --no-isolation; do snapws run $WS --owner 54321:54321 $flag -- sh -c 'mkdir "${XDG_CACHE_HOME:-$HOME/.cache}"'; done
					test -z "$(find . -mindepth 2)"`)
			},
			"an isolated run keeps its exit code, descendants and signals": func(t *testing.T, f *fixture) {
				output := f.runScript(`snapws create $WS; run="snapws run $WS --owner 54321:54321"
					$run -- sh -c 'setsid sh -c "sleep 0.2; touch late" &'; $run -- test -e late
					fails $run --json -- sh -c 'kill -9 $$'; fails $run --json -- no-such-program
					$run --json -- sh -c 'trap "exit 7" TERM; touch $TOP/started; while true; do sleep 0.02; done' & wait_for started; kill $!; fails wait $!`)
				require.Regexp(t, `(?s)"command_exit_code": ?137.*"command_exit_code": ?127.*"command_exit_code": ?7,`, output)
			},
		})
	})
}
