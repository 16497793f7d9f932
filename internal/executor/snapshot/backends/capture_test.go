package backends

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const hashedCounter = "snapws_capture_hashed_bytes_total"

func TestCaptureAfterARenameSharesThePreviousTree(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir d; cd d; seq 2000 | split -l 1 -a 4"))
		require.NoError(f, os.Rename(mount.Target+"/d", mount.Target+"/e"))
		first := f.capture(mount)
		require.NoError(f, os.Remove(mount.Target+"/e/xaaab"))
		second := f.capture(mount)
		require.Equal(f, []manifest.Entry{second.Tree.Get("e"), {Path: "e/xaaab"}}, manifest.ListChanges(first.Tree, second.Tree))
		// A tree that was resolved anew would have its own copy of each path.
		require.Same(f, unsafe.StringData(first.Tree.Get("e/xaaaa").Path), unsafe.StringData(second.Tree.Get("e/xaaaa").Path))
	})
}

func TestOnlyChangedBytesAreHashed(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir d; seq 100000 >d/large; echo 1 >small"))
		require.Zero(f, f.measureCounter(hashedCounter, func() { f.requireChanges(mount, "") }))
		f.runScript(mount.Target, "mv d e; echo 12345 >small")
		require.Equal(f, 6, f.measureCounter(hashedCounter, func() { f.requireChanges(mount, "-d -d/large +e +e/large ~small") }))
		require.Zero(f, f.measureCounter(hashedCounter, func() { f.capture(mount) }))
		f.runScript(mount.Target, "mv e d; echo 1 >small; touch d/large")
		f.requireChanges(mount, "~d/large ~small") // Only their times differ.
		for before, after := range manifest.Diff(mount.Base.Tree(), f.capture(mount).Tree) {
			require.True(f, before.HasSameContent(after), after.Path)
		}
	})
}

// checkRapidEdits edits a file within one clock tick of its last capture, keeping its size and mtime.
func checkRapidEdits(f *fixture, mount testMount) {
	for round := range 100 {
		content := fmt.Sprintf("%03d", round)
		require.NoError(f, writeFile(mount.Target+"/file", content))
		require.Equal(f, chunk.Split([]byte(content)), f.capture(mount).Tree.Get("file").Chunks)
	}
}

func TestEditWithRestoredTimestamp(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		checkRapidEdits(f, f.mount(f.createBase("printf abc >file; touch -d @1700000000.000000001 file")))
	})
}

func TestEditWithCoarseTimestamps(t *testing.T) {
	forEachVariant(t, []string{variantOverlay}, func(privileged *fixture) {
		f := newFixture(privileged.TB, variantCopy)
		require.NoError(f, os.Mkdir(f.getPath("runs"), 0o755))
		require.NoError(f, unix.Mount("test", f.getPath("runs"), "ramfs", 0, ""))
		mount := f.mount(f.createBase("printf abc >file; touch -d @1700000000.000000001 file"))
		checkRapidEdits(f, mount)
		require.NoError(f, mount.Unmount(f.Context(), nil))
	})
}

func TestFilesOpenForWriting(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase("echo 1 >file"))
		file, err := os.OpenFile(mount.Target+"/file", os.O_RDWR, 0)
		require.NoError(f, err)
		defer file.Close()
		f.requireChanges(mount, "") // An unchanged file may be open.

		mapping, err := unix.Mmap(int(file.Fd()), 0, 2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(f, err)
		require.NoError(f, file.Close())
		mapping[0] = '2'
		_, err = mount.Capture(f.Context(), snapshot.CaptureOptions{})
		f.requireCode(err, apierror.Busy)
		require.ErrorContains(f, err, `"file" is open for writing`)
		f.requireCode(mount.Unmount(f.Context(), nil), apierror.Busy)

		first, err := mount.Capture(f.Context(), snapshot.CaptureOptions{AllowOpenFiles: true})
		require.NoError(f, err)
		defer first.Close()
		require.Equal(f, chunk.Split([]byte("2\n")), first.Tree.Get("file").Chunks)
		saved, err := mount.Capture(f.Context(), snapshot.CaptureOptions{Saved: &first.Tree})
		require.NoError(f, err)
		saved.Close()

		mapping[0] = '3' // The page is already dirty, so no timestamp changes.
		require.NoError(f, unix.Munmap(mapping))
		_, err = first.ReadChunk(f.Context(), first.Tree.Get("file"), 0, nil)
		f.requireCode(err, apierror.Busy)
		require.Equal(f, chunk.Split([]byte("3\n")), f.capture(mount).Tree.Get("file").Chunks)

		file, err = os.OpenFile(mount.Target+"/file", os.O_WRONLY, 0)
		require.NoError(f, err)
		defer file.Close()
		_, err = mount.Capture(f.Context(), snapshot.CaptureOptions{})
		f.requireCode(err, apierror.Busy) // The stat cache does not hide an open file.
	})
}

func TestChangeAfterCaptureIsBusy(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		base := f.createBase("mkdir d; echo 1 >d/file")
		for _, script := range []string{"rm d/file", "rm -r d", "rm -r d; touch d", ": >d/file", "rm d/file; mkfifo d/file", "rm d/file; mkdir d/file"} {
			mount := f.mount(base)
			f.runScript(mount.Target, "echo 2 >d/file")
			capture := f.capture(mount)
			f.runScript(mount.Target, script)
			_, err := capture.ReadChunk(f.Context(), capture.Tree.Get("d/file"), 0, nil)
			f.requireCode(err, apierror.Busy)
		}
	})
}

func TestSkippedPaths(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase("echo 1 >replaced; echo 2 >tracked.log"))
		f.runScript(mount.Target, "rm replaced; mkfifo replaced; mkdir build.log; seq 1000 >build.log/output; echo 3 >tracked.log")
		require.NoError(f, unix.Mknod(mount.Target+"/socket", unix.S_IFSOCK, 0))
		require.Equal(f, 2, f.measureCounter(hashedCounter, func() {
			capture, err := mount.Capture(f.Context(), snapshot.CaptureOptions{Exclude: func(path string, _ bool) bool { return strings.HasSuffix(path, ".log") }})
			require.NoError(f, err)
			defer capture.Close()
			require.Equal(f, "-replaced ~tracked.log", listChanges(mount.Base, capture))
			require.Equal(f, []snapshot.Skipped{{Path: "build.log", Reason: "excluded"}, {Path: "replaced", Reason: "FIFO"}, {Path: "socket", Reason: "socket"}},
				capture.Skipped)
		}))
	})
}

// repeatInBackground calls function until the returned function is called.
func repeatInBackground(f *fixture, function func() error) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	var err error
	group.Go(func() {
		for err == nil && !isStopped.Load() {
			err = function()
		}
	})
	return func() {
		isStopped.Store(true)
		group.Wait()
		require.NoError(f, err)
	}
}

// advanceChangeTime sets a file's mode to 0600. Before Linux 6.13, that gives a new ctime only in the next clock tick.
func advanceChangeTime(path string) error {
	var before, after unix.Stat_t
	err := unix.Stat(path, &before)
	for after = before; err == nil && after.Ctim == before.Ctim; {
		err = errors.Join(os.Chmod(path, 0o600), unix.Stat(path, &after))
	}
	return err
}

func TestCaptureIsAtomic(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir a m z; echo 1 >a/token"))
		f.runScript(mount.Target, "cd m; seq 100 | xargs touch")
		// Exclude runs in the middle of a pass, so it can move the token at the worst moments.
		var mutex sync.Mutex
		from, to := mount.Target+"/a/token", mount.Target+"/z/token"
		// A capture shows the instant between its last two passes, which precedes a move in the last one.
		var expectedPath, absentPath string
		for moveCount := range 7 {
			options := snapshot.CaptureOptions{Exclude: func(path string, _ bool) bool {
				mutex.Lock()
				defer mutex.Unlock()
				if path != "m/50" {
					return false
				}
				if expectedPath, absentPath = from, to; moveCount > 0 && os.Rename(from, to) == nil {
					from, to, moveCount = to, from, moveCount-1
				}
				return false
			}}
			var capture *snapshot.Capture
			require.NoError(f, repeatWhileBusy(func() (err error) {
				capture, err = mount.Capture(f.Context(), options)
				return err
			}))
			capture.Close()
			require.True(f, capture.Tree.Get(strings.TrimPrefix(expectedPath, mount.Target+"/")).Exists())
			require.False(f, capture.Tree.Get(strings.TrimPrefix(absentPath, mount.Target+"/")).Exists())
		}

		options := snapshot.CaptureOptions{Exclude: func(path string, _ bool) bool {
			return path == "m/1" && advanceChangeTime(mount.Target+"/m/1") != nil
		}}
		_, err := mount.Capture(f.Context(), options)
		f.requireCode(err, apierror.Busy)
		require.ErrorContains(f, err, `m/1" keeps changing`)
		options.SinglePass = true
		capture, err := mount.Capture(f.Context(), options)
		require.NoError(f, err)
		capture.Close()
	})
}

func TestSwappedLinksAreNeverFollowed(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		outside := f.createSource("echo outside >file; echo outside >only-outside")
		mount := f.mount(f.createBase(""))
		f.runScript(mount.Target, fmt.Sprintf("mkdir d; echo outside >d/file; echo inside >f; ln -s %s d-link; ln -s %[1]s/file f-link", outside))
		exchange := func(name string) error {
			return unix.Renameat2(unix.AT_FDCWD, mount.Target+"/"+name, unix.AT_FDCWD, mount.Target+"/"+name+"-link", unix.RENAME_EXCHANGE)
		}
		capture := f.capture(mount)
		require.NoError(f, exchange("d"))
		_, err := capture.ReadChunk(f.Context(), capture.Tree.Get("d/file"), 0, nil)
		f.requireCode(err, apierror.Busy) // The file behind the link has the expected hash.

		f.runScript(mount.Target, "echo inside >d-link/file")
		for _, name := range []string{"d", "f"} {
			defer repeatInBackground(f, func() error { return exchange(name) })()
		}
		for range 300 {
			capture, err := mount.Capture(f.Context(), snapshot.CaptureOptions{SinglePass: true})
			require.NoError(f, err)
			capture.Close()
			for entry := range capture.Tree.All() {
				require.NotEqual(f, chunk.Split([]byte("outside\n")), entry.Chunks, entry.Path)
			}
		}
	})
}

func TestMissingMountIsNotCapturedAsDeleted(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase("echo 1 >file"))
		f.runScript(mount.Target, "echo 2 >change")
		f.detachAll()
		require.NoError(f, os.RemoveAll(mount.Target))
		for _, script := range []string{"", "mkdir " + mount.Target, "rmdir " + mount.Target + "; ln -s .. " + mount.Target} {
			f.runScript(f.directory, script)
			_, err := mount.Capture(f.Context(), snapshot.CaptureOptions{})
			f.requireCode(err, apierror.NotFound)
		}
		require.NoError(f, mount.Unmount(f.Context(), nil))
		require.DirExists(f, f.getPath("state"), "the link at the target was followed")
	})
}

func TestDeletedUpperDirectoryIsNotCapturedAsUnchanged(t *testing.T) {
	forEachVariant(t, overlayVariants, func(f *fixture) {
		mount := f.mount(f.createBase("echo 1 >file"))
		f.runScript(mount.Target, "echo 2 >file; rm -rf "+f.getPath("state/overlay/mounts/*"))
		_, err := mount.Capture(f.Context(), snapshot.CaptureOptions{})
		f.requireCode(err, apierror.NotFound)
		require.NoError(f, mount.Unmount(f.Context(), nil))
		require.NoDirExists(f, mount.Target)
	})
}

// A commit asks for the ID of each path that it saves, and must not have to open it.
func TestCaptureHasTheIDsOfItsNewPaths(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase("echo 1 >base"))
		f.runScript(mount.Target, "mkdir d; echo 2 >d/file")
		first := f.capture(mount)
		fileID, directoryID := first.FindFileOrigin("d/file").ID, first.GetDirectoryID("d")
		require.NotZero(f, fileID)
		second := f.capture(mount) // It takes the file from the stat cache.
		f.runScript(mount.Target, "mv d e")
		for _, capture := range []*snapshot.Capture{first, second} {
			require.Equal(f, fileID, capture.GetFileID("d/file"))
			require.Equal(f, directoryID, capture.GetDirectoryID("d"))
		}
	})
}
