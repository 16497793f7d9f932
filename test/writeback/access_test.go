package writeback

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

func TestMountIsUsedOnlyByItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this test needs root to act as other users")
	}
	t.Parallel()
	const socketGroup, owner, groupMember, nonmember = 61000, 61001, 61002, 61003
	cluster := testcluster.Start(t, testcluster.Config{ExecutorFlags: []string{"--socket-group", strconv.Itoa(socketGroup)}})
	executor := cluster.Executors[0]
	runAs := func(userID uint32, arguments ...string) string {
		command := exec.Command(cluster.Binary, append(arguments, "--json", "--socket", executor.Socket)...)
		credential := &syscall.Credential{Uid: userID, Gid: userID, Groups: []uint32{socketGroup}}
		if userID == nonmember {
			credential.Groups = nil
		}
		command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: credential}
		output, _ := testcommand.LogErrors(t, command).Output() // The output has the error.
		return string(output)
	}
	w := newWorkspace(t, cluster, "echo 1 > a")
	r := w.mountWith(0, client.MountOptions{Owner: &client.Owner{UID: owner, GID: owner}}).execute("echo 2 > a")

	require.Contains(t, runAs(nonmember, "list"), "permission_denied")
	require.Contains(t, runAs(groupMember, "list"), w.name)
	require.NotContains(t, runAs(groupMember, "mounts"), r.ID)
	for _, arguments := range [][]string{
		{"status", r.Path}, {"commit", r.Path}, {"rebase", r.Path}, {"unmount", r.Path, "--discard"},
		{"mount", w.name, cluster.NewPath()}, // Its parent belongs to root.
		{"mount", w.name, cluster.NewPath(), "--owner", "0:0"},
		{"create", "copied", "--from", r.Path}, {"drain"},
	} {
		require.Contains(t, runAs(groupMember, arguments...), "permission_denied", arguments)
	}
	require.Contains(t, runAs(owner, "commit", r.Path), `"changed":true`)
	require.Equal(t, strconv.Itoa(owner)+"@"+executor.Name, w.readLog()[0].Author)
}

func TestDrainAndCleanup(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w, executor := newWorkspace(t, cluster, "echo 1 > a"), cluster.Executors[0]
	clean, changed := w.mount(0, ""), w.mount(0, "echo 2 > a")
	runCLI := func(expectedCode int, arguments ...string) string {
		output, code := cluster.RunCLI(executor, append(arguments, "--json")...)
		require.Equal(t, expectedCode, code, output)
		return output
	}
	require.Contains(t, runCLI(0, "drain"), `"mount_count":2`)
	runCLI(75, "mount", w.name, cluster.NewPath())
	runCLI(75, "drain", "--wait", "--timeout", "200ms")

	require.JSONEq(t, `{"unmounted": [], "kept": []}`, runCLI(0, "cleanup"))
	output := runCLI(0, "cleanup", "--older-than", "0s")
	require.Contains(t, output, `"unmounted":["`+clean.Path+`"]`)
	require.Contains(t, output, "uncommitted_changes")

	changed.commit(plain)
	changed.unmount()
	require.Contains(t, runCLI(0, "drain", "--wait"), `"mount_count":0`)
	runCLI(0, "drain", "--cancel")
	require.Equal(t, files{"a": "2\n"}, w.mount(0, "").readFiles())
}
