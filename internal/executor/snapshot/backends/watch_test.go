package backends

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// paddingScript makes an upper directory large enough to be watched.
const paddingScript = "mkdir -p padding/inner; (cd padding/inner; seq 600 | xargs touch)"

func getScanner(mount testMount) *snapshot.Scanner {
	return mount.Mount.(interface{ GetScanner() *snapshot.Scanner }).GetScanner()
}

func (f *fixture) watch(mount testMount) {
	f.capture(mount)
	require.NoError(f, getScanner(mount).Watch(f.Context()))
}

// countVisits returns how many new paths a capture examines.
func (f *fixture) countVisits(mount testMount) int {
	var visitCount atomic.Int64
	capture, err := mount.Capture(f.Context(), snapshot.CaptureOptions{Exclude: func(string, bool) bool { return visitCount.Add(1) < 0 }})
	require.NoError(f, err)
	capture.Close()
	return int(visitCount.Load())
}

// mayLackWatches is true for the kernels older than the first one on which watches were tested. Linux 6.1 reports no open to an upper inode.
func mayLackWatches() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // A release that cannot be read counts as old.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major < 6 || major == 6 && minor < 12
}

// mountWatched returns a mount in which script has run, and whose captures skip the untouched paths.
func mountWatched(t *testing.T, script string) (*fixture, testMount) {
	f := newFixture(t, variantOverlay)
	mount := f.mount(f.createBase("mkdir a; echo 1 >a/a.txt; echo 2 >a/b; echo 3 >b"))
	f.runScript(mount.Target, paddingScript+"; "+script)
	f.watch(mount)
	if f.countVisits(mount) > 0 && (os.Getenv("SNAPWS_REQUIRE_OVERLAY") != "1" || mayLackWatches()) {
		t.Skip("this kernel does not report opens through overlayfs")
	}
	require.Zero(t, f.countVisits(mount))
	return f, mount
}

func (f *fixture) requireExactCapture(mount testMount) {
	f.Helper()
	actual := f.readCapture(f.capture(mount)) // It comes first, because reading a file ends its watch.
	require.NoError(f, tree.CompareListings(f.scan(mount.Target), actual))
}

func TestWatchedCaptureVisitsOnlyTouchedPaths(t *testing.T) {
	f, mount := mountWatched(t, "ln -s 1 padding/inner/link; rm b")
	f.runScript(mount.Target, "echo 1 >padding/inner/7")
	require.Equal(t, 2*3, f.countVisits(mount), "two passes over the file and its ancestors")
	f.watch(mount)
	require.Zero(t, f.countVisits(mount))
	f.requireExactCapture(mount)
}

func TestWatchedCaptureMissesNoWrite(t *testing.T) {
	for name, script := range map[string]string{
		"removed hard link": "mkdir new; ln d/e/file new/link; echo 2 >>new/link; rm -r new",
		"restored time":     "touch -r d/e/file time; echo 2 >d/e/file; touch -r time d/e/file; rm time",
		"link time":         "touch -h -d 2001-01-01 d/e/link",
		"directory mode":    "chmod 700 d/e",
		"exchange":          "mkdir -p x/e; echo 3 >x/e/file; mv d y; mv x d",
		"data of metacopy":  "echo 4 >>a/b",
		"whiteout":          "rm a/a.txt",
		"renamed parent":    "mv a z; mkdir a; mv z/b a",
	} {
		t.Run(name, func(t *testing.T) {
			f, mount := mountWatched(t, "mkdir -p d/e; echo 1 >d/e/file; ln -s file d/e/link; chmod 600 a/b")
			f.runScript(mount.Target, script)
			f.requireExactCapture(mount)
		})
	}
}

func TestWatchedCaptureSeesMappedWrites(t *testing.T) {
	for _, isMappedFirst := range []bool{false, true} {
		f, mount := mountWatched(t, "mkdir d; echo 1 >d/file")
		if isMappedFirst {
			f.runScript(mount.Target, "cat d/file")
			f.capture(mount)
		}
		file, err := os.OpenFile(mount.Target+"/d/file", os.O_RDWR, 0)
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		if isMappedFirst {
			require.NoError(t, getScanner(mount).Watch(t.Context()))
		}
		mapping[0] = '2'
		_, err = mount.Capture(t.Context(), snapshot.CaptureOptions{})
		f.requireCode(err, apierror.Busy)
		require.NoError(t, unix.Munmap(mapping))
		require.Equal(t, chunk.Split([]byte("2\n")), f.capture(mount).Tree.Get("d/file").Chunks)
	}
}

func TestWatchedCaptureSurvivesAnOverflowedQueue(t *testing.T) {
	text, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	require.NoError(t, err)
	queueLength, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	if queueLength > 100_000 {
		t.Skipf("max_queued_events is %d", queueLength)
	}
	// Each watch that fires queues two events.
	f, mount := mountWatched(t, fmt.Sprintf("mkdir d many; echo 1 >d/file; cd many; seq %d | xargs touch", queueLength/2+100))
	f.runScript(mount.Target, "find many -type f | xargs cat; echo 2 >d/file")
	require.Equal(t, chunk.Split([]byte("2\n")), f.capture(mount).Tree.Get("d/file").Chunks)
	f.watch(mount)
	require.Zero(t, f.countVisits(mount))
}

func TestWatchedCaptureIsAtomic(t *testing.T) {
	f, mount := mountWatched(t, "mkdir from m to; echo 1 >from/token; touch m/trigger")
	f.runScript(mount.Target, "cat m/trigger")
	var isMoved atomic.Bool
	capture, err := mount.Capture(t.Context(), snapshot.CaptureOptions{Exclude: func(path string, _ bool) bool {
		return path == "m/trigger" && !isMoved.Swap(true) && os.Rename(mount.Target+"/from/token", mount.Target+"/to/token") != nil
	}})
	require.NoError(t, err)
	defer capture.Close()
	require.False(t, capture.Tree.Get("from/token").Exists())
	require.True(t, capture.Tree.Get("to/token").Exists())
}

// TestWatchedRandomOperations compares each capture with that of a new scanner, which reads everything.
func TestWatchedRandomOperations(t *testing.T) {
	for seed := range uint64(*seedCount) {
		f, mount := mountWatched(t, "mkdir a/a; mv b a/a/b")
		random := rand.New(rand.NewPCG(seed, 1))
		for step := range 60 {
			next := newRandomOperation(random, mount.Target+"/a")
			_ = next.apply(mount.Target + "/a") // Many operations are invalid, and change nothing.
			if step%5 == 0 {
				prescan, err := getScanner(mount).Prescan(t.Context(), snapshot.CaptureOptions{})
				require.NoError(t, err)
				prescan.Close()
			}
			scanner, err := snapshot.NewScanner(getScanner(mount).ScannerConfig)
			require.NoError(t, err)
			actual := f.capture(mount)
			expected, err := scanner.Capture(t.Context(), snapshot.CaptureOptions{})
			require.NoError(t, err)
			expected.Close()
			require.Empty(t, manifest.ListChanges(expected.Tree, actual.Tree), "seed %d, step %d: %s", seed, step, next.description)
			require.Equal(t, expected.Skipped, actual.Skipped)
			require.NoError(t, getScanner(mount).Watch(t.Context()))
		}
	}
}
