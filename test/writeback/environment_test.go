package writeback

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

// restartUnder restarts an executor as the last argument of wrapper.
func restartUnder(executor *testcluster.Node, wrapper ...string) {
	executor.Stop()
	executor.Argv = slices.Concat(wrapper, executor.Argv)
	executor.Start()
	executor.WaitReady()
}

// runDoctor returns the status and detail of each check.
func runDoctor(t *testing.T, cluster *testcluster.Cluster, wrapper ...string) map[string]string {
	arguments := append(wrapper, cluster.Binary, "doctor", "--json", "--socket", cluster.Executors[0].Socket)
	output, _ := testcommand.LogErrors(t, exec.Command(arguments[0], arguments[1:]...)).Output() // A failed check is exit code 1.
	var report struct {
		Checks []struct{ Name, Status, Detail string }
	}
	require.NoError(t, json.Unmarshal(output, &report), "%s", output)
	checks := map[string]string{}
	for _, check := range report.Checks {
		checks[check.Name] = check.Status + ": " + check.Detail
	}
	return checks
}

func runOnEachPrivilegedBackend(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster)) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		test(t, testcluster.Start(t, testcluster.Config{Backend: backend, StorageCount: 1, ExecutorCount: 1}))
	})
}

func TestOpenFileOfAnotherOwnerWithoutCapabilities(t *testing.T) {
	runOnEachPrivilegedBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		executor, w := cluster.Executors[0], newWorkspace(t, cluster, "")
		options := client.MountOptions{Owner: &client.Owner{UID: 54321, GID: 54321}}
		r := w.mountWith(0, options).execute("echo half >file; chown 54321 file")
		file, err := os.OpenFile(r.Path+"/file", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()

		restartUnder(executor, "setpriv", "--bounding-set=-lease")
		r.failCommit(plain, client.ErrBusy)

		// A container's default seccomp profile also denies fanotify.
		withoutFanotify := []string{"python3", "-c", denyFanotifyScript}
		restartUnder(executor, withoutFanotify...)
		require.Contains(t, r.failCommit(plain, client.ErrPermissionDenied).Message, "CAP_LEASE")
		require.True(t, r.commit(client.CommitOptions{AllowOpenFiles: true}).Changed)
		_, err = executor.Client.Mount(t.Context(), w.name, cluster.NewPath(), options)
		require.Contains(t, requireCode(t, err, client.ErrPermissionDenied).Message, "lacks CAP_LEASE:")
		checks := runDoctor(t, cluster, append(withoutFanotify, "setpriv", "--bounding-set=-lease,-sys_ptrace")...)
		require.Regexp(t, "^warning: without CAP_LEASE and CAP_SYS_PTRACE", checks["other_users"])
		require.Regexp(t, "^warning: without fanotify", checks["open_files"])

		// Its own files need only a lease.
		own := w.mount(0, "echo half >own")
		ownFile, err := os.OpenFile(own.Path+"/own", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer ownFile.Close()
		own.failCommit(plain, client.ErrBusy)
	})
}

// denyFanotifyScript runs its arguments under a seccomp filter that fails fanotify_init with EPERM.
const denyFanotifyScript = `
import ctypes, os, platform, struct, sys
number: int = {"x86_64": 300, "aarch64": 262}[platform.machine()]
steps: list[tuple[int, int, int, int]] = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
program: ctypes.Array[ctypes.c_char] = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(program))) == 0
os.execvp(sys.argv[1], sys.argv[1:])
`

func TestExecutorInItsOwnPIDNamespace(t *testing.T) {
	runOnEachPrivilegedBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		executor, w := cluster.Executors[0], newWorkspace(t, cluster, "echo 1 >file")
		r := w.mount(0, "")
		require.Regexp(t, "^(ok|warning): ", runDoctor(t, cluster)["pid_namespace"])
		require.Regexp(t, "^warning: ", runDoctor(t, cluster, "unshare", "--pid", "--fork", "--mount-proc")["pid_namespace"])

		executor.Stop()
		output, err := exec.Command("unshare", append([]string{"--pid", "--fork", "--kill-child", "timeout", "20"}, executor.Argv...)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "needs the /proc of its own PID namespace")

		restartUnder(executor, "unshare", "--pid", "--fork", "--mount-proc", "--kill-child")
		require.Regexp(t, "^failed: .*its own PID namespace", runDoctor(t, cluster)["pid_namespace"])
		_, mountErr := executor.Client.Mount(t.Context(), w.name, cluster.NewPath(), client.MountOptions{})
		_, rebaseErr := executor.Client.Rebase(t.Context(), r.Path, client.RebaseOptions{})
		for _, err := range []error{mountErr, rebaseErr, executor.Client.Unmount(t.Context(), r.Path, client.UnmountOptions{})} {
			require.Contains(t, requireCode(t, err, client.ErrPermissionDenied).Message, "PID namespace")
		}
		require.Equal(t, files{"file": "1\n"}, r.readFiles())

		// A caller in the executor's container is served.
		pid := strings.TrimSpace(runShell(t, "/", "pgrep --newest --full -- '^"+cluster.Binary+" executor'"))
		runShell(t, "/", "nsenter --target "+pid+" --pid --mount "+cluster.Binary+" --socket "+executor.Socket+" run "+w.name+" -- touch new")
		require.Len(t, w.readLog(), 2)
	})
}

func TestForkKeepsFlattenedFiles(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 >file")
		r := w.mount(0, "ln file link")
		require.Equal(t, []string{"file", "link"}, listSkippedPaths(r.commit(client.CommitOptions{ToFork: "fork"}).Skipped))
		require.Equal(t, []string{"file", "link"}, listSkippedPaths(r.commit(plain).Skipped))
		for _, w.name = range []string{w.name, "fork"} {
			require.Equal(t, files{"file": "1\n", "link": "1\n"}, w.readHead())
		}
	})
}

func TestDoctorChecksThePool(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	require.Regexp(t, "^ok", runDoctor(t, cluster)["overlay"])
	withoutLoopDevices := []string{"unshare", "--mount", "sh", "-c", `mount --bind /dev/null /dev/loop-control && exec "$@"`, "-"}
	require.Regexp(t, "^warning: .*loop device", runDoctor(t, cluster, withoutLoopDevices...)["overlay"])
}
