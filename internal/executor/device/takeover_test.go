//go:build integration

package device

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/test/testcluster"
)

const serverCommand, standbyCommand = "device-server", "device-standby"

func TestMain(m *testing.M) {
	if len(os.Args) != 3 || os.Args[1] != serverCommand && os.Args[1] != standbyCommand {
		os.Exit(m.Run())
	}
	var err error
	if config := (ServerConfig{os.Args[2], []string{standbyCommand, os.Args[2]}}); os.Args[1] == serverCommand {
		err = Serve(context.Background(), config)
	} else {
		err = ServeStandby(config)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// waitForStandby returns the process ID of the server's index-th standby, once that has the state.
func waitForStandby(t *testing.T, d directory, index int) (processID int) {
	testcluster.WaitUntil(t, "the device server has a standby", func() bool {
		log, err := os.ReadFile(d.getLogPath())
		require.NoError(t, err)
		if matches := regexp.MustCompile(`started a standby pid=(\d+)\n`).FindAllSubmatch(log, -1); index < len(matches) {
			processID, err = strconv.Atoi(string(matches[index][1]))
			require.NoError(t, err)
		}
		return processID != 0
	})
	return processID
}

// startServer also returns the server's process ID. The end of the test waits for the server's.
func startServer(t *testing.T) (_ *Client, _ *Session, serverID int) {
	testcluster.RequirePrivilege(t)
	path := t.TempDir()
	client, _, err := Open(Config{Directory: path, ServerArguments: []string{serverCommand, path}, ReadTimeout: time.Hour})
	require.NoError(t, err)
	t.Cleanup(func() {
		client.Close()
		testcluster.WaitUntil(t, "the device server has ended", func() bool { isGone, _ := client.checkServerIsGone(); return isGone })
	})
	client.Start(nil)
	session, err := client.Connect()
	require.NoError(t, err)
	t.Cleanup(session.close)
	socket, err := session.connection.SyscallConn()
	require.NoError(t, err)
	var server *unix.Ucred
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		server, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	}))
	require.NoError(t, err)
	return client, session, int(server.Pid)
}

// A thread that SIGKILL has woken still takes a request that arrives before it runs.
func TestReadThatFollowsAKillIsResentToTheStandby(t *testing.T) {
	const killCount = 20
	client, session, serverID := startServer(t)
	if !session.hasStandby {
		t.Skip("this kernel lacks FUSE_NOTIFY_RESEND")
	}
	expected := bytes.Repeat([]byte("0123456789abcdef"), maxReadBytes/16)
	file, err := session.OpenGeneratedFile(id.New[ID](), maxReadBytes, nil, func(context.Context) ([]byte, error) { return expected, nil })
	require.NoError(t, err)
	defer file.Close()

	actual := bytes.Repeat([]byte{0}, maxReadBytes)
	for index := range killCount {
		standbyID := waitForStandby(t, client.directory, index)
		require.NoError(t, unix.Kill(serverID, unix.SIGKILL))
		_, err := file.ReadAt(actual[:blockSize], 0)
		require.NoError(t, err, "after kill %d", index)
		_, err = file.ReadAt(actual, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "wrong bytes after kill %d", index)
		serverID = standbyID
	}
}
