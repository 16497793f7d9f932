package fault

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// This file has the expected failures that need a disk which can lose power or fail a write.

// The run outlives its executor, as during an orderly shutdown, and its file reaches the disk.
func TestCleanRebootRefusesAFileThatOutlivedTheExecutor(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	path := f.mountOnDisk("run")
	_, err := f.commit(path)
	require.NoError(t, err)
	f.executor.Kill()
	f.runScript(path, ": >edited; sync -f .")
	f.reboot()
	expectedfailure.Run(t, "check-for-torn-files-refuses-too-much", `^base_damaged: .* is fenced`, func() error {
		if _, err := f.commit(path); err != nil {
			return fmt.Errorf("%w: %w", client.GetCode(err), err)
		}
		return nil
	})
}

// commitAfterAHiddenWriteError returns an error if a copy on a fileSystem commits, after a failed write that another program has seen while no executor ran.
func commitAfterAHiddenWriteError(f *diskFixture, fileSystem string) error {
	thin := f.attachThinDiskWith(fileSystem)
	mount, err := f.executor.Client.Mount(f.t.Context(), "ws", filepath.Join(thin.mountPoint, "run"), client.MountOptions{})
	require.NoError(f.t, err)
	f.executor.Stop()
	f.runScript(mount.Path, "seq 300 | xargs touch") // So many files take a syncfs.
	f.runScript(mount.Path, "head -c 1M /dev/zero >lost; sync -f .; yes | head -c 1M | dd of=lost conv=notrunc status=none")
	f.failWriteback(thin, []string{"--file-system", thin.mountPoint}, mount.Path+"/lost")
	// This stands in for the eviction of the inode, which drops its own record of the error and the pages that were not written.
	f.runScript(mount.Path, "sync lost || true; dd if=lost iflag=nocache count=0 status=none")
	f.executor.Restart()
	if _, err := f.commit(mount.Path); err != nil {
		require.ErrorIs(f.t, err, client.ErrBaseDamaged)
	} else if strings.Contains(f.runScript(f.mountHead(), "cat lost"), "\x00") {
		return errors.New("the commit saved zeros in place of the run's bytes")
	}
	return nil
}

func TestFailedWriteThatAnotherProgramSawIsNotCommitted(t *testing.T) {
	require.NoError(t, commitAfterAHiddenWriteError(newDiskFixture(t, testcluster.Copy, "ext4"), "ext4"))
}

func TestFailedWriteThatAnotherProgramSawIsCommittedOnXFS(t *testing.T) {
	f := newDiskFixture(t, testcluster.Copy, "ext4")
	err := commitAfterAHiddenWriteError(f, "xfs")
	expectedfailure.Run(t, "media-error-leaves-no-record", `^the commit saved zeros`, func() error { return err })
}
