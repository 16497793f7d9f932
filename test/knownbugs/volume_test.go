package knownbugs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestFullDiskLosesAcceptedWritesOfAVolume(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.executor.Wipe()
	disk := f.executor.DataDirectory
	require.NoError(t, unix.Mount("tmpfs", disk, "tmpfs", 0, "size=128m,mode=0700"))
	f.executor.Restart()
	f.Create("ws", "")
	directory := f.Mount(f.executor, "ws", client.MountOptions{SizeLimit: 32 << 20}).Path
	f.executor.Stop() // It would lower the mount's share of the disk.
	require.ErrorIs(t, os.WriteFile(filepath.Join(disk, "filler"), make([]byte, 128<<20), 0o600), unix.ENOSPC)
	file, err := os.Create(filepath.Join(directory, "file"))
	require.NoError(t, err)
	_, _ = file.WriteString(generateContent(0, 16<<20)) // ENOSPC is correct, and background writeback can give EIO.
	_ = file.Sync()                                     // It forces the writeback, which fails.
	require.NoError(t, file.Close())
	require.NoError(t, os.Remove(filepath.Join(disk, "filler")))
	f.executor.Restart()
	expectedfailure.Run(t, "full-disk-loses-writes-of-a-volume", `writes to the mount were lost`, func() error {
		_, err := f.client.Commit(t.Context(), directory, client.CommitOptions{})
		return err
	})
}
