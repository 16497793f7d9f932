//go:build integration

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestWriteChangesNeitherTwinNorOtherMountsNorCache(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		source, executor := cluster.NewDirectory(), cluster.Executors[1]
		for _, name := range []string{"first", "second"} {
			writeFile(t, source, name, strings.Repeat("twin\n", 100_000))
		}
		cluster.Create("ws", source)
		writer, earlier := cluster.Mount(executor, "ws", client.MountOptions{}), cluster.Mount(executor, "ws", client.MountOptions{})
		expected, err := tree.Scan(source)
		require.NoError(t, err)

		file, err := os.OpenFile(filepath.Join(writer.Path, "first"), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("TWIN"), 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		written, err := tree.Scan(writer.Path)
		require.NoError(t, err)
		require.Equal(t, []string{"first"}, tree.FindDifferences(expected, written, tree.Entry.HasSameContent))
		require.NoError(t, tree.Compare(source, earlier.Path))
		// A restart empties the executor's memory, so the next mount comes from the cache files.
		executor.Restart()
		later := cluster.Mount(executor, "ws", client.MountOptions{})
		require.NoError(t, tree.Compare(source, later.Path))
		require.Zero(t, later.MissingBytes)
	})
}

// A supervisor under systemd's PrivateTmp has such a directory.
func TestMountHiddenFromItsCallerIsRefused(t *testing.T) {
	if !testcluster.HasPrivilege() {
		t.Skip("the test creates a mount namespace, which needs CAP_SYS_ADMIN")
	}
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend, StorageCount: 1, ExecutorCount: 1})
		cluster.Create("ws", "")
		parent, executor := cluster.NewDirectory(), cluster.Executors[0]
		command := exec.CommandContext(t.Context(), "sh", "-c", `mount -t tmpfs private "$1" && mkdir "$1/run" && "$0" mount ws "$1/run"
			"$0" mount ws "$1/absent"; TMPDIR="$1/absent" "$0" run ws --no-isolation -- true; TMPDIR="$1/isolated" "$0" run ws -- true`, cluster.Binary, parent)
		command.Env, command.SysProcAttr = append(os.Environ(), "SNAPWS_SOCKET="+executor.Socket), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		output, err := command.CombinedOutput()
		require.Error(t, err)
		for _, path := range []string{parent + "/run", parent} {
			require.Contains(t, string(output), "has another directory at "+strconv.Quote(path))
		}
		for _, name := range []string{"absent", "isolated"} {
			require.Contains(t, string(output), `has another directory at "`+parent+"/"+name+"/snapws-runs-")
		}
		mounts, err := executor.Client.ListMounts(t.Context())
		require.NoError(t, err)
		require.Empty(t, mounts)
		require.NoDirExists(t, parent+"/run")
	})
}

func TestWorkInACallersOwnDirectoryIsNotReportedAsUnchanged(t *testing.T) {
	if !testcluster.HasPrivilege() {
		t.Skip("the test creates a mount namespace, which needs CAP_SYS_ADMIN")
	}
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend, StorageCount: 1, ExecutorCount: 1})
		cluster.Create("ws", "")
		command := exec.CommandContext(t.Context(), "sh", "-ec", `mount -t tmpfs private "$1"; path=$1/absent/run
			"$0" mount ws "$path"; "$0" commit "$path"; mkdir -p "$path"; "$0" commit "$path"; echo work >"$path/file"
			for command in commit unmount; do "$0" --json $command "$path" | grep 'whose files are not saved'; done
			"$0" unmount --discard "$path"`, cluster.Binary, cluster.NewDirectory())
		command.Env = append(os.Environ(), "SNAPWS_SOCKET="+cluster.Executors[0].Socket)
		command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}

// runScript runs a shell script in directory as owner, or as the caller if that is nil.
func runScript(t *testing.T, directory string, owner *client.Owner, script string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + filepath.Dir(directory), "GIT_CONFIG_NOSYSTEM=1"}
	if owner != nil {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.UID, Gid: owner.GID}}
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestGitAndSQLiteWorkInMount(t *testing.T) {
	const write = `
		[ -d .git ] || { git init -q -b main; git config user.name test; git config user.email test@example.com; git config gc.autoDetach false; }
		echo '/data.db*' > .gitignore; mkdir -p old; echo line >> old/file; git add -A; git commit -qm add
		git mv old "new$(git rev-list --count HEAD)"; git commit -qm rename; git gc -q
		sqlite3 data.db 'pragma journal_mode = wal; create table if not exists item (value); insert into item values (randomblob(400000))'`
	const check = `git fsck --strict --no-dangling; git status --porcelain; git rev-list --count HEAD; ` +
		`sqlite3 data.db 'pragma integrity_check; select count(*) from item'`
	for _, tool := range []string{"git", "sqlite3"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		cluster.Create("ws", "")
		// Only root can give a mount to other users. For anybody else the caller is a non-root owner.
		owners := make([]*client.Owner, 3)
		if os.Geteuid() == 0 {
			owners[1], owners[2] = &client.Owner{UID: 12345, GID: 12345}, &client.Owner{UID: 23456, GID: 34567}
		}
		for index, expected := range []string{"2\nok\n1\n", "4\nok\n2\n", "6\nok\n3\n"} {
			writer, reader := cluster.Executors[index%2], cluster.Executors[1-index%2]
			mount := cluster.Mount(writer, "ws", client.MountOptions{Owner: owners[index]})
			runScript(t, mount.Path, owners[index], write)
			require.True(t, commitMount(t, writer, mount).Changed)
			nextOwner := owners[(index+1)%len(owners)]
			require.Equal(t, expected, runScript(t, cluster.Mount(reader, "ws", client.MountOptions{Owner: nextOwner}).Path, nextOwner, check))
		}
	})
}
