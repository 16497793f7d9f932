package usage

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }

// mountFileSystem returns a descriptor and the path of the root of a new tmpfs in parent.
func mountFileSystem(t testing.TB, parent string, index int) (int, string) {
	path := filepath.Join(parent, strconv.Itoa(index))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, unix.Mount("test", path, "tmpfs", 0, ""))
	root, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	return root, path
}

// mountMany returns the oldest of count new mounts.
func mountMany(t testing.TB, count int) (int, string) {
	testcluster.RequirePrivilege(t)
	parentRoot, parent := mountFileSystem(t, t.TempDir(), 0)
	oldest, path := mountFileSystem(t, parent, 0)
	t.Cleanup(func() {
		require.NoError(t, unix.Unmount(parent, unix.MNT_DETACH))
		unix.Close(parentRoot)
		unix.Close(oldest)
	})
	for index := 1; index < count; index++ {
		root, _ := mountFileSystem(t, parent, index)
		unix.Close(root)
	}
	return oldest, path
}

// The copy has a lower ID than mounts that an earlier check examined, and is beyond the first page of the listing.
func TestCopyThatIsAttachedLateIsBusy(t *testing.T) {
	root, path := mountMany(t, minListedCount+10)
	clone, err := unix.OpenTree(root, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	require.NoError(t, err)
	defer unix.Close(clone)
	_, later := mountMany(t, 1)
	require.NoError(t, Check(root, path))
	require.NoError(t, unix.MoveMount(clone, "", unix.AT_FDCWD, later, unix.MOVE_MOUNT_F_EMPTY_PATH))
	require.True(t, apierror.HasCode(Check(root, path), apierror.Busy))
}

func getRootDevice(t testing.TB, root int) device {
	var stat unix.Stat_t
	require.NoError(t, unix.Fstat(root, &stat))
	return device{int(unix.Major(stat.Dev)), int(unix.Minor(stat.Dev))}
}

func TestConcurrentChecksShareScans(t *testing.T) {
	const checkCount = 1000
	root, path := mountMany(t, 2000)
	state, target := new(scanState), getRootDevice(t, root)
	checkAll := func(expected bool) {
		var group sync.WaitGroup
		for range checkCount {
			group.Go(func() { assert.Equal(t, expected, state.isOnlyMount(target)) })
		}
		group.Wait()
	}
	skipWithoutListmount(t)
	checkAll(true)
	other := filepath.Join(filepath.Dir(path), "1")
	require.NoError(t, unix.Mount(path, other, "", unix.MS_BIND, ""))
	checkAll(false)
	require.NoError(t, unix.Unmount(other, 0))
	checkAll(true)
	require.Less(t, state.started.Load(), uint64(checkCount/2))
}

func skipWithoutListmount(t *testing.T) {
	if _, err := countMounts(new(deviceCache)); err != nil {
		t.Skipf("cannot list the mounts of all namespaces: %v", err)
	}
}

func TestScanOfAStoppedProcessIsNeitherAwaitedNorUsed(t *testing.T) {
	root, path := mountMany(t, 2)
	skipWithoutListmount(t)
	state, target := new(scanState), getRootDevice(t, root)
	number := state.started.Add(1)
	state.nextStart.Store(readClock() + int64(scanTimeout))
	require.NoError(t, unix.Mount(path, filepath.Join(filepath.Dir(path), "1"), "", unix.MS_BIND, ""))
	// The scan listed the mounts before the bind mount existed.
	storeMax(&state.results[target.minor], 2*number)
	storeMax(&state.finished, number)
	require.False(t, state.isOnlyMount(target))
	require.Equal(t, number+1, state.finished.Load())
}

func createSegment(t *testing.T, mode int) (key int) {
	key = 1 + rand.IntN(1<<30)
	segment, err := unix.SysvShmGet(key, int(unsafe.Sizeof(scanState{})), unix.IPC_CREAT|unix.IPC_EXCL|mode)
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := unix.SysvShmCtl(segment, unix.IPC_RMID, nil)
		require.NoError(t, err)
	})
	return key
}

func TestStateIsSharedUnlessOthersCanWriteIt(t *testing.T) {
	for mode, isShared := range map[int]bool{0o600: true, 0o666: false} {
		key := createSegment(t, mode)
		openSharedState[scanState](key).devices.add(1<<31, device{0, 7})
		_, isFound := openSharedState[scanState](key).devices.get(1 << 31)
		require.Equal(t, isShared, isFound, "mode %o", mode)
	}
}

func TestProcessScansAreSharedOnlyWithEqualVisibility(t *testing.T) {
	key := createSegment(t, 0o600)
	openProcessScanState(key, 1).started.Store(7)
	require.EqualValues(t, 7, openProcessScanState(key, 1).started.Load())
	require.Zero(t, openProcessScanState(key, 3).started.Load())
}

func TestPinIsExemptInAnotherProcess(t *testing.T) {
	root, path := mountMany(t, 1)
	pin, err := unix.OpenTree(root, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), "sleep", "infinity")
	child.ExtraFiles = []*os.File{os.NewFile(uintptr(pin), "pin")}
	defer child.ExtraFiles[0].Close()
	target := getRootDevice(t, root)
	require.True(t, new(processScanState).isOnlyUser(target))
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The end of the context kills it.
	deviceNumber := unix.Mkdev(uint32(target.major), uint32(target.minor))
	require.NoError(t, CheckUnlistedMounts(deviceNumber, pin, path))
	require.True(t, apierror.HasCode(CheckUnlistedMounts(deviceNumber, -1, path), apierror.Busy))
}

func TestOnlyABlockedProcessIsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pid = "-1"
		expected, resumed, callCount := map[usedMount]bool{{id: 1}: true}, make(chan struct{}), 0
		readMounts := func(_ string, reportProgress func()) map[usedMount]bool {
			callCount++
			<-resumed
			for range 2 * maxBlockedPollCount {
				time.Sleep(blockedPollInterval)
				reportProgress()
			}
			return expected
		}
		require.Nil(t, readUsedMountsUnlessBlocked(pid, readMounts))
		require.Nil(t, readUsedMountsUnlessBlocked(pid, readMounts))
		close(resumed)
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, 1, callCount)
		require.Equal(t, expected, readUsedMountsUnlessBlocked(pid, readMounts))
	})
}

func TestDeviceCacheKeepsTheNewestMountsOfABucket(t *testing.T) {
	cache := new(deviceCache)
	getMountID := func(index int) uint64 { return 1<<31 + 5 + uint64(index)*bucketCount }
	getDevice := func(index int) device { return device{4095 - index, 1<<minorBits - 1 - index} }
	for index := range 10 {
		cache.add(getMountID(index), getDevice(index))
	}
	for index := range 11 {
		actual, isFound := cache.get(getMountID(index))
		require.Equal(t, index >= 2 && index < 10, isFound, "mount %d", index)
		if isFound {
			require.Equal(t, getDevice(index), actual)
		}
	}
}

func BenchmarkScan(b *testing.B) {
	for _, mountCount := range []int{15, 1500, 15_000} {
		b.Run(strconv.Itoa(mountCount), func(b *testing.B) {
			mountMany(b, mountCount)
			state := new(scanState)
			require.NoError(b, state.scanMounts())
			for b.Loop() {
				require.NoError(b, state.scanMounts())
			}
		})
	}
}

func BenchmarkProcessScan(b *testing.B) {
	state := new(processScanState)
	for b.Loop() {
		require.NoError(b, state.scanProcesses())
	}
	b.ReportMetric(float64(len(listProcessIDs())), "processes")
}

func TestUserOfADetachedSubdirectoryIsFoundWithoutPrivilege(t *testing.T) {
	parent, parentPath := mountMany(t, 1)
	path, mountPoint := filepath.Join(parentPath, "copy"), t.TempDir()
	require.NoError(t, os.MkdirAll(path+"/a/b/c", 0o755))
	require.NoError(t, os.Mkdir(parentPath+"/other", 0o755))
	require.NoError(t, unix.Mount(path+"/a/b", mountPoint, "", unix.MS_BIND, ""))
	child := exec.CommandContext(t.Context(), "sleep", "infinity")
	child.Dir = mountPoint + "/c"
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The end of the context kills it.
	require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))

	runtime.LockOSThread() // The thread ends with the test.
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1 << unix.CAP_DAC_READ_SEARCH
	require.NoError(t, unix.Capset(&header, &capabilities[0]))
	require.ErrorContains(t, CheckChild(parent, path, false), "is in use")
	require.NoError(t, CheckChild(parent, parentPath+"/other", false))
}
