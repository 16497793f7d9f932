package fault

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

const (
	diskSize = "2G"
	// The ioctl EXT4_IOC_SHUTDOWN, with the flag that flushes neither data nor the journal.
	shutdownRequest = 0x8004587d
	shutdownNoFlush = 2
)

// disk is a node's own ext4 file system on a loop device, which can fill up and lose power.
type disk struct {
	t                 testing.TB
	image, mountPoint string
	mountOptions      string
}

// attachDisk moves the data directory of a stopped node onto a new disk.
func attachDisk(t testing.TB, node *testcluster.Node) *disk {
	return attachDiskOfSize(t, node, diskSize)
}

func attachDiskOfSize(t testing.TB, node *testcluster.Node, size string, mkfsArguments ...string) *disk {
	return attachFormattedDisk(t, node, "loop,discard,noinit_itable", func(image string) {
		testcluster.RunTool(t, "mkfs.ext4", append(mkfsArguments, "-q", "-m", "0", "-E", "lazy_itable_init=1,lazy_journal_init=1", image, size)...)
	})
}

func attachFormattedDisk(t testing.TB, node *testcluster.Node, mountOptions string, createImage func(path string)) *disk {
	parent := filepath.Dir(node.DataDirectory)
	d := &disk{t, filepath.Join(parent, "disk.img"), filepath.Join(parent, "disk"), mountOptions}
	createImage(d.image)
	require.NoError(t, os.Mkdir(d.mountPoint, 0o755))
	d.mountImage()
	require.NoError(t, os.MkdirAll(node.DataDirectory, 0o700))
	testcluster.RunTool(t, "mv", node.DataDirectory, d.mountPoint)
	node.DataDirectory = filepath.Join(d.mountPoint, filepath.Base(node.DataDirectory))
	node.SetFlag("--data-dir", node.DataDirectory)
	node.UseDefaultPool()
	d.syncFiles()
	return d
}

func (d *disk) mountImage() {
	testcluster.RunTool(d.t, "mount", "-o", d.mountOptions, d.image, d.mountPoint)
}

func (d *disk) syncFiles() { testcluster.RunTool(d.t, "sync", "--file-system", d.mountPoint) }

// cutPower drops every write that was not synced.
func (d *disk) cutPower() { require.NoError(d.t, d.shutDown()) }

func (d *disk) shutDown() error {
	root, err := os.Open(d.mountPoint)
	require.NoError(d.t, err)
	defer root.Close()
	return unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, shutdownNoFlush)
}

// restorePower removes the disk's mounts, as a reboot does, and replays its journal.
func (d *disk) restorePower() {
	require.NoError(d.t, testcluster.DetachMounts(d.mountPoint))
	testcluster.WaitUntil(d.t, "the loop device is free", func() bool { return testcluster.RunTool(d.t, "losetup", "--associated", d.image) == "" })
	d.mountImage()
}

// fillUp takes all free blocks, until the returned function is called.
func (d *disk) fillUp() (heal func()) {
	path := filepath.Join(d.mountPoint, "ballast")
	file, err := os.Create(path)
	require.NoError(d.t, err)
	defer file.Close()
	for offset, length := int64(0), int64(1<<30); length >= 4096; {
		if unix.Fallocate(int(file.Fd()), 0, offset, length) == nil {
			offset += length
		} else {
			length /= 2
		}
	}
	return func() {
		require.NoError(d.t, os.Remove(path))
		d.syncFiles() // ext4 reuses the blocks only after a journal commit.
	}
}

// damageFiles changes up to count random files under directory, and returns how many. It flips
// a bit, or if mayDropBytes also truncates a file or punches a hole. Files may vanish meanwhile.
func damageFiles(random *rand.Rand, directory string, count int, mayDropBytes bool) (damagedCount int) {
	var paths []string
	_ = tree.Walk(directory, func(path string, entry fs.DirEntry) error {
		if entry.Type().IsRegular() {
			paths = append(paths, filepath.Join(directory, path))
		}
		return nil
	})
	for range min(count, len(paths)) {
		if damageFile(random, paths[random.IntN(len(paths))], mayDropBytes) == nil {
			damagedCount++
		}
	}
	return damagedCount
}

func damageFile(random *rand.Rand, path string, mayDropBytes bool) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	offset, value := random.Int64N(max(info.Size(), 1)), []byte{0}
	if _, err := file.ReadAt(value, offset); err != nil {
		return err
	}
	switch choice := random.IntN(4); {
	case mayDropBytes && choice == 0:
		return file.Truncate(offset)
	case mayDropBytes && choice == 1:
		return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset&^4095, 8192)
	}
	_, err = file.WriteAt([]byte{value[0] ^ 1<<random.IntN(8)}, offset)
	return err
}
