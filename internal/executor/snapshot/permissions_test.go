package snapshot

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

// openUnprivilegedScanner returns a scanner that adds permissions, as one without root does. The caller closes root.
func openUnprivilegedScanner(t *testing.T, directory, stateDirectory string) (_ *Scanner, root *os.File) {
	root, err := os.Open(directory)
	require.NoError(t, err)
	scanner, err := NewScanner(ScannerConfig{Root: int(root.Fd()), StateDirectory: stateDirectory})
	require.NoError(t, err)
	scanner.mayChangeModes = true
	return scanner, root
}

func readMode(t *testing.T, path string) os.FileMode {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Mode().Perm()
}

func TestModeThatTheRunSetsDuringACaptureStays(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/file", nil, 0o200))
	scanner, root := openUnprivilegedScanner(t, directory, t.TempDir())
	defer root.Close()
	file, restoreMode, err := scanner.openDenied(scanner.Root, "file", fileFlags, 0o400)
	require.NoError(t, err)
	defer unix.Close(file)
	require.NoError(t, os.Chmod(directory+"/file", 0o644))
	require.NoError(t, restoreMode())
	require.EqualValues(t, 0o644, readMode(t, directory+"/file"))
}

func TestModeIsRestoredBeforeTheFileIsRead(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/file", []byte("content"), 0o600))
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, directory+"/file", unix.IN_ATTRIB|unix.IN_ACCESS)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory+"/file", 0o200))
	scanner, root := openUnprivilegedScanner(t, directory, t.TempDir())
	defer root.Close()
	capture, err := scanner.Capture(t.Context(), CaptureOptions{SinglePass: true})
	require.NoError(t, err)
	defer capture.Close()

	events := make([]byte, 4096)
	length, err := unix.Read(watcher, events)
	require.NoError(t, err)
	const maskOffset = 4
	require.EqualValues(t, unix.IN_ACCESS, binary.NativeEndian.Uint32(events[length-unix.SizeofInotifyEvent+maskOffset:]), "the last event")
	require.EqualValues(t, 0o200, readMode(t, directory+"/file"))
}

func TestAddedPermissionDoesNotSurviveAPowerLoss(t *testing.T) {
	testcluster.RequirePrivilege(t)
	const shutdownRequest, shutdownNoFlush = 0x8004587d, 2
	image, directory := filepath.Join(t.TempDir(), "image"), t.TempDir()
	testcluster.RunTool(t, "mkfs.ext4", "-q", image, "16M")
	testcluster.RunTool(t, "mount", "-o", "loop", image, directory)
	defer func() { require.NoError(t, testcluster.DetachMounts(directory)) }()
	require.NoError(t, os.WriteFile(directory+"/file", nil, 0o200))
	scanner, root := openUnprivilegedScanner(t, directory, directory+"/lost+found")
	file, restoreMode, err := scanner.openDenied(scanner.Root, "file", fileFlags, 0o400)
	require.NoError(t, err)
	require.NoError(t, unix.Fsync(file)) // The kernel commits the journal every 5 s.
	require.NoError(t, unix.IoctlSetPointerInt(scanner.Root, shutdownRequest, shutdownNoFlush))
	require.Error(t, restoreMode())
	require.NoError(t, unix.Close(file))
	require.NoError(t, root.Close())

	require.NoError(t, testcluster.DetachMounts(directory))
	testcluster.WaitUntil(t, "the loop device is free", func() bool { return testcluster.RunTool(t, "losetup", "--associated", image) == "" })
	testcluster.RunTool(t, "mount", "-o", "loop", image, directory)
	scanner, root = openUnprivilegedScanner(t, directory, directory+"/lost+found")
	defer root.Close()
	require.NoError(t, scanner.RestoreModes())
	require.EqualValues(t, 0o200, readMode(t, directory+"/file"))
}

func TestUpdaterFindsTheUserOfAFileBelowADirectoryThatDeniesAccess(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/locked", 0o700))
	file, err := os.Create(directory + "/locked/file")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Chmod(directory+"/locked", 0o600))
	defer func() { require.NoError(t, os.Chmod(directory+"/locked", 0o700)) }()
	var owner Credentials
	if os.Geteuid() == 0 {
		owner = Credentials{UID: 54321, GID: 54321}
		testcluster.RunTool(t, "chown", "-R", "54321:54321", directory)
	}
	scanner, root := openUnprivilegedScanner(t, directory, "")
	defer root.Close()

	updater, files := &Updater{site: UpdateSite{Published: scanner.Root}, scanner: scanner}, &usage.FileSet{}
	require.NoError(t, owner.run(func() error { return updater.addFile(files, manifest.Entry{Path: "locked/file"}) }))
	require.ErrorContains(t, files.CheckProcesses([]int{os.Getpid()}), `"locked/file" is open`)
	require.EqualValues(t, 0o600, readMode(t, directory+"/locked"))
}
