package backends

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/test/integration"
	"github.com/quillfern/snapws/test/testcluster"
)

// Each round rebuilds its images, as another executor would, and frees the inodes of the previous copy.
func checkStatDataIsNotRepeated(f *fixture) {
	contents := map[string]string{}
	var bases []*testBase
	for index := range 6 {
		bases = append(bases, f.createBase(fmt.Sprintf("echo %d >file; touch -d @1700000000 file", index)))
	}
	for index, base := range bases {
		mount := f.mount(base)
		var stat unix.Stat_t
		require.NoError(f, unix.Stat(mount.Target+"/file", &stat))
		key := fmt.Sprint(stat.Size, stat.Mtim.Sec, stat.Ctim.Sec, uint32(stat.Ino))
		require.NotContains(f, contents, key, "round %d", index)
		contents[key] = f.runScript(mount.Target, "cat file")
		require.Equal(f, fmt.Sprintln(index), contents[key])
		f.requireChanges(mount, "")
		require.NoError(f, mount.Unmount(f.Context(), nil))
		f.stop()
		f.open()
	}
}

func TestGenerationsNeverRepeatStatData(t *testing.T) {
	forEachVariant(t, allVariants, checkStatDataIsNotRepeated)
}

func TestOneDeviceAndDistinctNumbersOfLinkedFiles(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		mount := f.mount(f.createBase("mkdir d; seq 9 >d/old"))
		f.runScript(mount.Target, "for name in $(seq 20); do echo $name >$name; ln $name $name.link; done")
		require.Equal(f, f.runScript(mount.Target, "du -a | sort"), f.runScript(mount.Target, "du -ax | sort"))
		numbers := map[float64]bool{}
		for index := range 20 {
			var stat unix.Stat_t
			require.NoError(f, unix.Stat(fmt.Sprint(mount.Target, "/", index+1), &stat))
			numbers[float64(stat.Ino)] = true
		}
		require.Len(f, numbers, 20)
	})
}

// JavaScript reads an inode number as a float64. The sizes lie on both sides of that from which a base image is compact.
func TestInodeNumbersAreDistinctAsFloats(t *testing.T) {
	forEachVariant(t, overlayVariants, func(f *fixture) {
		for _, fileCount := range []int{300, 4200} {
			random := rand.New(rand.NewPCG(uint64(fileCount), 0))
			base := f.createBase(fmt.Sprintf("mkdir a b c; ln -s a link; seq 9 >a/text; for d in a b c; do (cd $d; seq %d | xargs touch); done", fileCount/3))
			for generation := range 4 {
				for _, isReadOnly := range []bool{true, false} {
					spec := f.newSpec(base)
					spec.ReadOnly = isReadOnly
					mount := f.mountSpec(spec)
					if !isReadOnly {
						f.runScript(mount.Target, fmt.Sprintf("mkdir new%d; seq %d | (cd new%[1]d; xargs touch); echo %[1]d >>a/text; mv b/%[3]d c/moved%[1]d",
							generation, 1+random.IntN(150), 1+generation))
					}
					paths, devices := map[float64]string{}, map[uint64]bool{}
					require.NoError(f, filepath.WalkDir(mount.Target, func(path string, _ fs.DirEntry, err error) error {
						var stat unix.Stat_t
						err = errors.Join(err, unix.Lstat(path, &stat))
						require.Empty(f, paths[float64(stat.Ino)], "%q has the number of another path", path)
						paths[float64(stat.Ino)], devices[stat.Dev] = path, true
						return err
					}))
					require.Greater(f, len(paths), fileCount)
					require.Len(f, devices, 1)
					if !isReadOnly {
						capture, err := mount.Capture(f.Context(), snapshot.CaptureOptions{})
						require.NoError(f, err)
						base = f.deriveBase(base, capture)
						capture.Close()
					}
					require.NoError(f, mount.Unmount(f.Context(), nil))
				}
			}
		}
	})
}

func TestMappedWritesInMemoryFileSystems(t *testing.T) {
	testcluster.RequirePrivilege(t)
	for _, test := range []struct{ variant, fileSystem string }{{variantOverlay, "tmpfs"}, {variantCopy, "tmpfs"}, {variantCopy, "ramfs"}} {
		t.Run(test.variant+"/"+test.fileSystem, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, unix.Mount("test", directory, test.fileSystem, 0, ""))
			t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
			t.Setenv("TMPDIR", directory)
			f := newFixture(t, test.variant)
			mount := f.mount(f.createBase("printf 0 >file"))
			for _, expected := range []string{"1", "2", "3"} {
				file, err := os.OpenFile(mount.Target+"/file", os.O_RDWR, 0)
				require.NoError(t, err)
				mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
				require.NoError(t, err)
				require.NotEqual(t, expected, string(mapping)) // The read makes the page writable without a write fault.
				copy(mapping, expected)
				require.NoError(t, unix.Munmap(mapping))
				require.NoError(t, file.Close())
				require.Equal(t, chunk.Split([]byte(expected)), f.capture(mount).Tree.Get("file").Chunks)
			}
		})
	}
}

// A container's root is an overlay, whose type does not tell how it treats mappings.
func TestCopyInAnOverlayKeepsItsStatCache(t *testing.T) {
	f := newFixture(t, variantOverlay)
	inner := newFixture(t, variantCopy)
	spec := inner.newSpec(inner.createBase("seq 1000 >file"))
	outer := f.mount(f.createBase("")).Target
	spec.Target = outer + "/copy"
	mount := inner.mountSpec(spec)
	require.Zero(t, f.measureCounter(hashedCounter, func() { inner.requireChanges(mount, "") }))
	require.Equal(t, "copy\n", f.runScript(outer, "ls -A -I '.snapws-mount-*'"))
	require.NoError(t, mount.Unmount(t.Context(), nil))
}

func TestCaptureDoesNotFailANonBlockingOpen(t *testing.T) {
	if !snapshot.CanUseFanotify() {
		t.Skip("this process cannot use fanotify")
	}
	forEachVariant(t, []string{variantOverlay, variantCopy}, func(f *fixture) {
		mount := f.mount(f.createBase(""))
		f.runScript(mount.Target, "echo 1 >file")
		defer repeatInBackground(f, func() error {
			file, err := unix.Open(mount.Target+"/file", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			unix.Close(file)
			return unix.Chmod(mount.Target+"/file", 0o644) // The new change time defeats the stat cache.
		})()
		for range 3000 {
			capture, err := mount.Capture(f.Context(), snapshot.CaptureOptions{SinglePass: true})
			require.NoError(f, err)
			capture.Close()
		}
	})
}

func requirePrograms(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			integration.SkipUnlessRequired(t, "this test needs "+name)
		}
	}
}

func TestNothingIsInheritedFromTheExecutorsDirectories(t *testing.T) {
	requirePrograms(t, "setfacl", "getfacl")
	forEachVariant(t, allVariants, func(f *fixture) {
		base := f.createBase("mkdir d; echo 1 >d/old")
		f.stop()
		f.runScript(f.directory, "rm -r state; mkdir state runs; chmod g+s state runs; setfacl -m d:u::rwx,d:g::rwx,d:o::rwx,d:u:4321:rwx state runs")
		f.open()
		mount := f.mount(base)
		require.Equal(f, "700 600 700 600 ", f.runScript(mount.Target, "umask 077; mkdir a d/a; touch b d/b; stat --printf '%a ' a b d/a d/b"))
		require.Empty(f, f.runScript(mount.Target, "getfacl --skip-base --recursive ."))
		require.Empty(f, f.capture(mount).Skipped)
		_, err := unix.Listxattr(mount.Target+"/d/old", nil)
		require.NoError(f, err)
	})
}

func TestFlattenedPathsAreListed(t *testing.T) {
	requirePrograms(t, "setfacl", "setfattr")
	const script = `ln old link; echo 2 >new; ln new d/link; touch shared; setfattr -n user.a -v 1 tagged d; setfacl -m u:4321:r shared .`
	const link, acl, extended = "hard link saved as a separate file", "saved without its ACL", "saved without its extended attributes"
	var expected []snapshot.Skipped
	pairs := [][2]string{{".", acl}, {"d", extended}, {"d/link", link}, {"link", link}, {"new", link}, {"old", link}, {"shared", acl}, {"tagged", extended}}
	for _, pair := range pairs {
		expected = append(expected, snapshot.Skipped{Path: pair[0], Reason: pair[1]})
	}
	forEachVariant(t, allVariants, func(f *fixture) {
		source := f.createSource("mkdir d; echo 1 >old; echo 3 >tagged; echo 5 >moved")
		mount := f.mount(f.importBase(source))
		f.runScript(mount.Target, "mv moved d; "+script)
		for range 2 { // The second capture uses the stat cache.
			capture := f.capture(mount)
			require.Equal(f, expected, capture.Skipped)
			require.Equal(f, chunk.Split([]byte("1\n")), capture.Tree.Get("link").Chunks)
		}
		f.runScript(source, script)
		capture, err := snapshot.CaptureDirectory(f.Context(), source, snapshot.Credentials{}, findNoMount)
		require.NoError(f, err)
		defer capture.Close()
		require.Equal(f, expected, capture.Skipped)
	})
}

func TestReadOnlyCopyStaysReadOnly(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := newFixture(t, variantCopy)
	spec := f.newSpec(f.createBase("mkdir d; echo 1 >d/file"))
	spec.ReadOnly = true
	mount := f.mountSpec(spec)
	requireReadOnly := func() { require.ErrorIs(t, writeFile(spec.Target+"/d/file", "2"), unix.EROFS) }
	for _, isReboot := range []bool{false, true} {
		if f.stop(); isReboot {
			f.detachAll()
		}
		f.open()
		mount = f.recover(spec)
		requireReadOnly()
		for _, script := range []string{"cd d; echo; cat", fmt.Sprintf("mount --bind d %s; cd /; echo; cat; umount %[1]s", f.createSource(""))} {
			stop := f.startProcess(newScriptCommand(spec.Target, script))
			f.requireCode(mount.Unmount(t.Context(), nil), apierror.Busy)
			require.NoError(t, stop())
		}
	}
	checkCount := 0
	f.requireCode(mount.Unmount(t.Context(), func(*snapshot.Capture) error {
		if checkCount++; checkCount == 2 { // The directory is hidden now.
			return errUncommitted
		}
		return nil
	}), apierror.UncommittedChanges)
	requireReadOnly()

	next := f.newSpec(spec.Base.(*testBase))
	next.Target, next.ReadOnly, next.Replaces = spec.Target, true, mount.Mount
	mount = f.mountSpec(next)
	requireReadOnly()
	require.Equal(t, 1, strings.Count(f.runScript("/", "cat /proc/self/mountinfo"), " "+spec.Target+" ro"))
	require.NoError(t, mount.Unmount(t.Context(), nil))
	require.NoDirExists(t, spec.Target)
}

func TestCopyVerifiesTheCache(t *testing.T) {
	f := newFixture(t, variantCopy)
	base := f.createBase("echo 1 >file")
	for segment := range base.segments {
		f.runScript("/", "printf 2 1<>"+segment)
	}
	_, err := f.backend.Mount(t.Context(), f.newSpec(base))
	require.ErrorIs(t, err, chunk.ErrCorrupt)
}

// With a journal, ext4 reuses a freed inode at once.
func TestCopiesNeverRepeatStatDataOnExt4(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := newFixture(t, variantCopy)
	f.runScript(f.directory, "mkdir runs; mkfs.ext4 -q -O has_journal -I 256 image 16M; mount -o loop image runs")
	checkStatDataIsNotRepeated(f)
}
