package cgroup_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

// spawnScript stays in vfork, because its child opens the FIFO argv[1] before it executes a program.
const spawnScript = `import os, sys
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, sys.argv[1], os.O_RDONLY, 0)])`

func TestFreezeAcceptsAParentThatWaitsInVfork(t *testing.T) {
	for _, version := range []int{1, 2} {
		t.Run(fmt.Sprint("v", version), func(t *testing.T) {
			child, fifoPath := testcluster.NewCgroup(t, version), filepath.Join(t.TempDir(), "fifo")
			require.NoError(t, os.Mkdir(filepath.Join(child.Path, "descendant"), 0o755))
			require.NoError(t, unix.Mkfifo(fifoPath, 0o600))
			command := exec.Command("/usr/bin/python3", "-c", spawnScript, fifoPath)
			child.StartProcess(command)
			group, err := cgroup.Open(child.Path)
			require.NoError(t, err)
			defer group.Close()
			testcluster.WaitUntil(t, "the parent waits for its child", func() bool {
				processIDs, err := group.ListProcesses()
				require.NoError(t, err)
				process, err := procfs.NewProc(command.Process.Pid)
				require.NoError(t, err)
				stat, err := process.Stat()
				require.NoError(t, err)
				return len(processIDs) == 2 && stat.State == "D"
			})
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
			defer cancel()
			require.NoError(t, group.Freeze(ctx))
		})
	}
}
