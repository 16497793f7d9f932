//go:build integration

package ondemand

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestSignalEndsALazyRunWhileItsExecutorIsPaused(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		control := f.NewDirectory()
		script := `exec >/dev/null 2>&1; touch "$0/started"; until [ -e "$0/paused" ]; do sleep 0.05; done
			truncate --size=+1 "$1" & echo $! > "$0/reader"; wait`
		run := f.startProcess(f.Binary, "run", workspace, "--lazy", "--socket", f.executor.Socket, "--scratch-dir", f.NewDirectory(),
			"--", "sh", "-c", script, control, f.getLargePath(0))
		testcluster.WaitUntil(f, "the command has started", func() bool { _, err := os.Stat(filepath.Join(control, "started")); return err == nil })
		f.executor.Pause()
		defer f.executor.Resume()
		require.NoError(f, os.WriteFile(filepath.Join(control, "paused"), nil, 0o644))
		var readerID string
		testcluster.WaitUntil(f, "the reader waits for content", func() bool {
			data, _ := os.ReadFile(filepath.Join(control, "reader")) // It may not exist yet.
			readerID = strings.TrimSpace(string(data))
			stack, _ := os.ReadFile("/proc/" + readerID + "/stack")
			return bytes.Contains(stack, []byte("folio_wait_bit"))
		})
		require.NoError(f, run.Process.Signal(unix.SIGTERM))
		testcluster.WaitUntil(f, "run has exited", func() bool { return !run.isRunning() })
		require.Equal(f, 1, run.ProcessState.ExitCode())
		f.executor.Resume()
		testcluster.WaitUntil(f, "the reader has left the mount", func() bool { _, err := os.Stat("/proc/" + readerID + "/cwd"); return err != nil })
	})
}
