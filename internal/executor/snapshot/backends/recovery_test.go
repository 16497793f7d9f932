package backends

import (
	"bufio"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/overlay"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	daemonVariable = "SNAPSHOT_TEST_DAEMON"
	daemonChanges  = "-d -d/file +e +e/file +note"
)

var (
	//go:embed testdata/overlay-v1.json
	storedOverlayRecord []byte
	//go:embed testdata/copy-v1.json
	storedCopyRecord string
)

func newNumberedSpec(f *fixture, base *testBase, number int) snapshot.Spec {
	spec := f.newSpec(base)
	spec.ID, spec.Target = id.Mount{}, f.getPath("mount")
	binary.BigEndian.PutUint64(spec.ID[:], uint64(number))
	return spec
}

// TestDaemon is the process that other tests kill. It changes a mount, and then replaces
// it for each line of input. It prints the number of each mount that it has published.
func TestDaemon(t *testing.T) {
	variant, directory, ok := strings.Cut(os.Getenv(daemonVariable), ":")
	if !ok {
		t.Skip("the test runs only as a child process")
	}
	f := &fixture{TB: t, variant: variant, directory: directory, segmentCount: 1}
	f.open()
	base := f.importBase(f.getPath("source"))
	mount := f.mountSpec(newNumberedSpec(f, base, 1))
	f.runScript(mount.Target, "mv d e; echo kept >note")
	input := bufio.NewScanner(os.Stdin)
	for number := 1; ; number++ {
		if fmt.Println(number); !input.Scan() {
			return
		}
		capture := f.capture(mount)
		spec := newNumberedSpec(f, base, number+1)
		spec.Replaces, spec.CheckReplaced = mount.Mount, acceptCapture
		spec.Changes, spec.ReadChunk = manifest.ListChanges(base.tree, capture.Tree), capture.ReadChunk
		mount = f.mountSpec(spec)
	}
}

// startDaemon returns once the daemon's first mount has its changes. kill returns the number of the last mount that it reported.
func startDaemon(f *fixture, replaceCount int) (base *testBase, kill func() int) {
	f.stop()
	f.runScript(f.directory, "mkdir -p source/d; echo 1 >source/d/file; echo 2 >source/unread")
	base = f.importBase(f.getPath("source"))
	command := exec.Command("/proc/self/exe", "-test.run=^TestDaemon$")
	command.Env, command.Stderr = append(os.Environ(), daemonVariable+"="+f.variant+":"+f.directory), os.Stderr
	input, err := command.StdinPipe()
	require.NoError(f, err)
	output, err := command.StdoutPipe()
	require.NoError(f, err)
	require.NoError(f, command.Start())
	f.Cleanup(func() { _ = command.Process.Kill() })
	_, err = input.Write([]byte(strings.Repeat("\n", replaceCount)))
	require.NoError(f, err)
	lines := bufio.NewScanner(output)
	require.True(f, lines.Scan())
	require.Equal(f, "1", lines.Text())
	return base, func() int {
		require.NoError(f, command.Process.Kill())
		number := 1
		for lines.Scan() {
			number, err = strconv.Atoi(lines.Text())
			require.NoError(f, err)
		}
		require.Error(f, command.Wait())
		return number
	}
}

func TestMountSurvivesTheDaemon(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		base, kill := startDaemon(f, 0)
		spec := newNumberedSpec(f, base, 1)
		stopRun := f.startProcess(newScriptCommand(spec.Target, "echo; cat; echo more >>note"))
		kill()
		content, err := os.ReadFile(spec.Target + "/unread")
		require.NoError(f, err)
		require.Equal(f, "2\n", string(content))
		f.open()
		mount := f.recover(spec)
		require.Equal(f, f.variant == variantCopy, base.isRemounted)
		require.NoError(f, stopRun())
		require.Equal(f, "kept\nmore\n1\n2\n", f.runScript(spec.Target, "cat note e/file unread"))
		f.requireChanges(mount, daemonChanges)
		require.NoError(f, mount.Unmount(f.Context(), nil))
		require.NoDirExists(f, spec.Target)
		_, err = f.backend.Recover(f.Context(), spec)
		require.ErrorIs(f, err, fs.ErrNotExist)
	})
}

func TestKillDuringReplacement(t *testing.T) {
	forEachVariant(t, allVariants, func(outer *fixture) {
		for seed := range uint64(*seedCount) {
			f := newFixture(outer.TB, outer.variant)
			base, kill := startDaemon(f, 10_000)
			time.Sleep(time.Duration(rand.New(rand.NewPCG(seed, 1)).Int64N(int64(100 * time.Millisecond))))
			number := kill()
			f.open()
			var mounts []testMount
			for _, spec := range []snapshot.Spec{newNumberedSpec(f, base, number), newNumberedSpec(f, base, number+1)} {
				if mount, err := f.backend.Recover(f.Context(), spec); !errors.Is(err, fs.ErrNotExist) {
					require.NoError(f, err)
					mounts = append(mounts, testMount{mount, spec})
				}
			}
			require.Len(f, mounts, 1)
			require.Equal(f, "kept\n1\n", f.runScript(mounts[0].Target, "cat note e/file; touch note"))
			f.requireChanges(mounts[0], daemonChanges)
			require.NoError(f, mounts[0].Unmount(f.Context(), nil))
			require.NoDirExists(f, mounts[0].Target)
		}
	})
}

func TestUnrecoveredMountsKeepTheirChanges(t *testing.T) {
	forEachVariant(t, allVariants, func(f *fixture) {
		base := f.createBase("echo 1 >file")
		changed, unchanged := f.mount(base), f.mount(base)
		f.runScript(changed.Target, "echo 2 >file")
		f.stop()
		if f.variant == variantCopy { // Without its base, a copy counts as changed for as long as it exists.
			require.NoError(f, os.RemoveAll(unchanged.Target))
		}
		f.open()
		require.NoError(f, f.backend.RemoveUnrecovered(func(id.Mount) bool { return false }))
		_, err := f.backend.Recover(f.Context(), unchanged.Spec)
		require.ErrorIs(f, err, fs.ErrNotExist)
		require.NoDirExists(f, unchanged.Target)
		f.requireChanges(f.recover(changed.Spec), "~file")

		f.stop()
		f.open()
		require.NoError(f, f.backend.Discard(changed.ID, changed.Target))
		require.NoDirExists(f, changed.Target)
		_, err = f.backend.Recover(f.Context(), changed.Spec)
		require.ErrorIs(f, err, fs.ErrNotExist)
	})
}

func (f *fixture) requireRecoveryFailure(spec snapshot.Spec, expectedMessage string) {
	f.Helper()
	f.open()
	_, err := f.backend.Recover(f.Context(), spec)
	require.ErrorContains(f, err, expectedMessage)
	require.NotErrorIs(f, err, fs.ErrNotExist)
	f.stop()
}

func TestOlderCopyOfTheStateIsRefused(t *testing.T) {
	forEachVariant(t, overlayVariants, func(f *fixture) {
		mount := f.mount(f.createBase(""))
		f.stop()
		f.runScript(f.directory, "cp -a state older; echo 1 >"+mount.Target+"/new; mv state newer; mv older state")
		f.requireRecoveryFailure(mount.Spec, "the data directory was replaced")
	})
}

func TestStoredOverlayRecord(t *testing.T) {
	forEachVariant(t, []string{variantOverlay}, func(f *fixture) {
		mount := f.mount(f.createBase(""))
		f.stop()
		directory := f.getPath("state/overlay/mounts", mount.ID.String())
		require.NoError(f, unix.Setxattr(directory, "trusted.snapws", []byte(`{"version":2}`), 0))
		f.requireRecoveryFailure(mount.Spec, "version 2")
		require.NoError(f, unix.Setxattr(directory, "trusted.snapws", storedOverlayRecord, 0))
		f.open()
		require.NoError(f, f.recover(mount.Spec).Unmount(f.Context(), nil))
		require.NoDirExists(f, mount.Target)
	})
}

func TestStoredCopyRecord(t *testing.T) {
	f := newFixture(t, variantCopy)
	mount := f.mount(f.createBase("echo 1 >file"))
	f.stop()
	_, err := Open("overlay", f.getPath("state"), overlay.Options{Pool: poolOptions})
	require.ErrorContains(t, err, "unmount them before switching")
	_, err = Open("other", f.getPath("state"), overlay.Options{Pool: poolOptions})
	f.requireCode(err, apierror.InvalidArgument)

	path := f.getPath("state/copy/mounts", mount.ID.String(), "record.json")
	require.NoError(t, writeFile(path, `{"version":2}`))
	f.requireRecoveryFailure(mount.Spec, "version 2")
	// The fixture is that of a copy that was not flushed before a reboot.
	require.NoError(t, writeFile(path, storedCopyRecord))
	f.requireRecoveryFailure(mount.Spec, "stopped before the snapshot was on disk")
	require.FileExists(t, mount.Target+"/file")
}

// An earlier release did not sync that file before it published a copy.
func TestCopyThatLostItsDirectoryIdentitiesIsDamaged(t *testing.T) {
	f := newFixture(t, variantCopy)
	mount := f.mount(f.createBase("mkdir directory; echo 1 >directory/file"))
	f.stop()
	require.NoError(t, writeFile(f.getPath("state/copy/mounts", mount.ID.String(), "directories.json"), ""))
	f.open()
	_, err := f.recover(mount.Spec).Capture(f.Context(), snapshot.CaptureOptions{})
	f.requireCode(err, apierror.BaseDamaged)
}
