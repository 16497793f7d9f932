package cache

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
)

func flipByte(t *testing.T, path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	data := make([]byte, 1)
	_, err = file.ReadAt(data, 20)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^data[0]}, 20)
	require.NoError(t, err)
}

// holdFile keeps a file open, as a kernel mount does.
func holdFile(t *testing.T, path string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
}

// canOpenHandles is false without privilege, or on a file system without handles.
func canOpenHandles(t *testing.T) bool {
	directory := t.TempDir()
	segment, err := createSegment(directory, false)
	require.NoError(t, err)
	defer segment.file.Close()
	return !errors.Is(checkLostSegment(directory, segment.reference), ErrUnverifiable)
}

var damages = []struct {
	name string
	// inPlace is set if a mount that has the file open sees the change.
	inPlace bool
	apply   func(t *testing.T, path string)
}{
	{"flipped", true, flipByte},
	{"flipped with the modification time restored", true, func(t *testing.T, path string) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		time.Sleep(20 * time.Millisecond) // Longer than a tick of the kernel's coarse clock.
		flipByte(t, path)
		require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	}},
	{"truncated", true, func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 30)) }},
	{"hole punched", true, func(t *testing.T, path string) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, BlockSize))
	}},
	{"deleted", false, func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) }},
	{"replaced", false, func(t *testing.T, path string) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path+".new", make([]byte, info.Size()), fileMode))
		require.NoError(t, os.Rename(path+".new", path))
	}},
}

func TestDamageNeverReachesANewPin(t *testing.T) {
	first := version{}.replaceFiles(0, 20, 250_000)
	second := first.replaceFiles(20, 3, 5000)
	third := second.replaceFiles(23, 1, 5000)
	for _, damage := range damages {
		for _, target := range []string{"bulk", "tail", "index", "manifests", "state"} {
			for _, moment := range []string{"running", "stopped", "killed"} {
				t.Run(damage.name+"/"+target+"/"+moment, func(t *testing.T) {
					t.Parallel()
					directory, workspaceID, holder := t.TempDir(), id.New[id.Workspace](), id.New[id.Mount]()
					c := openCache(t, directory, 0)
					earlier, _ := pinVersion(t, c, workspaceID, id.Mount{}, first)
					earlier.Release()
					mounted, _ := pinVersion(t, c, workspaceID, holder, second)
					path, isSegment := filepath.Join(directory, workspaceID.String(), target), true
					switch target {
					case "bulk":
						path, _, _ = mounted.LocateChunkFile(first.tree.Get("file00000").Chunks[0])
					case "tail":
						path, _, _ = mounted.LocateChunkFile(second.tree.Get("file00020").Chunks[0])
					case "state":
						path, isSegment = directory+stateSuffix, false
					default:
						isSegment = false
					}

					holdFile(t, path)
					if moment == "stopped" {
						require.NoError(t, c.Close())
					}
					damage.apply(t, path)
					if moment != "running" {
						c = openCache(t, directory, 0)
						mounted, _ = pinVersion(t, c, workspaceID, holder, second)
					}
					fresh, _ := pinVersion(t, c, workspaceID, id.Mount{}, third)
					require.NoError(t, fresh.CheckIntegrity())
					require.False(t, fresh.HasSegmentFile(path))

					switch err := mounted.CheckIntegrity(); {
					case isSegment && damage.inPlace:
						require.ErrorIs(t, err, ErrDamaged)
					case moment != "running" && (isSegment || target == "index") && !canOpenHandles(t):
						require.ErrorIs(t, err, ErrUnverifiable)
					default:
						require.NoError(t, err)
					}
					for entry := range second.tree.All() {
						data, err := mounted.ReadCachedChunk(entry.Chunks[0], nil)
						require.NoError(t, err)
						require.Equal(t, second.chunks[entry.Chunks[0]], data)
					}

					// Maintenance restores the logs, so the next process fetches nothing.
					mounted.Release()
					c.maintain(time.Now())
					require.NoError(t, c.Close())
					c = openCache(t, directory, 0)
					require.NotZero(t, c.ListWorkspaces())
					again, fetchedCount := pinVersion(t, c, workspaceID, id.Mount{}, third)
					require.Zero(t, fetchedCount)
					require.Equal(t, third.generation, again.workspace.getRecentKey().Generation)
					require.Equal(t, measureDirectory(t, directory), c.GetUsage())
				})
			}
		}
	}
}

func TestOnlyDamagedChunksAreFetchedAgain(t *testing.T) {
	c, workspaceID, v := openCache(t, t.TempDir(), 0), id.New[id.Workspace](), version{}.replaceFiles(0, 50, 100_000)
	mounted, _ := pinVersion(t, c, workspaceID, id.New[id.Mount](), v)
	path, _, _ := mounted.LocateChunkFile(v.tree.Get("file00000").Chunks[0])

	flipByte(t, path)
	damagedContent, err := os.ReadFile(path)
	require.NoError(t, err)
	_, fetchedCount := pinVersion(t, c, workspaceID, id.Mount{}, v)
	require.Equal(t, 1, fetchedCount)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, damagedContent, content, "a mounted segment was modified")
	mounted.Release()
	require.NoFileExists(t, path)
}

func TestRemovingTheWholeDirectoryCostsNoFetch(t *testing.T) {
	directory, workspaceID, v := t.TempDir(), id.New[id.Workspace](), version{}.replaceFiles(0, 50, 1000)
	c := openCache(t, directory, 0)
	mounted, _ := pinVersion(t, c, workspaceID, id.New[id.Mount](), v)
	require.NoError(t, os.RemoveAll(directory))
	_, fetchedCount := pinVersion(t, c, workspaceID, id.Mount{}, v)
	require.Zero(t, fetchedCount)
	require.NoError(t, mounted.CheckIntegrity())
}

func TestScrubFindsAChangeThatAnAppendHid(t *testing.T) {
	c, workspaceID, first := openCache(t, t.TempDir(), 0), id.New[id.Workspace](), version{}.replaceFiles(0, 2, 1000)
	pinVersion(t, c, workspaceID, id.Mount{}, first)
	mounted, _ := pinVersion(t, c, workspaceID, id.Mount{}, first.replaceFiles(2, 1, 1000))
	tail := mounted.workspace.tail.segment
	flipByte(t, tail.path)
	tail.stamp = tail.takeStamp()
	require.NoError(t, mounted.CheckIntegrity())
	c.maintain(time.Now().Add(2 * scrubDelay))
	require.ErrorIs(t, mounted.CheckIntegrity(), ErrDamaged)
}

func TestChangeThatAnAppendHidReachesNoNewPin(t *testing.T) {
	c, workspaceID, first := openCache(t, t.TempDir(), 0), id.New[id.Workspace](), version{}.replaceFiles(0, 2, 1000)
	pinVersion(t, c, workspaceID, id.Mount{}, first)
	second := first.replaceFiles(2, 1, 1000)
	mounted, _ := pinVersion(t, c, workspaceID, id.Mount{}, second)
	tail := mounted.workspace.tail.segment
	flipByte(t, tail.path)
	tail.stamp = tail.takeStamp()
	next, _ := pinVersion(t, c, workspaceID, id.Mount{}, second)
	require.False(t, next.HasSegmentFile(tail.path))
}

func TestWatchedTailIsHashedOnlyAfterAnotherProgramsWrite(t *testing.T) {
	c, workspaceID, v := openCache(t, t.TempDir(), 0), id.New[id.Workspace](), version{}.replaceFiles(0, 2, minWatchedBytes)
	appendAndPin := func(index int) *Pin {
		v = v.replaceFiles(index, 1, 1000)
		pinVersion(t, c, workspaceID, id.Mount{}, v)
		pin, _ := pinVersion(t, c, workspaceID, id.Mount{}, v)
		return pin
	}
	pinVersion(t, c, workspaceID, id.Mount{}, v)
	tail := appendAndPin(2).workspace.tail.segment
	hashedBytes := testutil.ToFloat64(verifiedBytes)
	require.True(t, appendAndPin(3).HasSegmentFile(tail.path))
	require.Equal(t, hashedBytes, testutil.ToFloat64(verifiedBytes)) //nolint:testifylint // The counts are exact.

	flipByte(t, tail.path)
	tail.stamp = tail.takeStamp()
	require.False(t, appendAndPin(4).HasSegmentFile(tail.path))
}

func TestRemountingForgetsOnlyWhatAPowerLossDid(t *testing.T) {
	for _, knownBefore := range []bool{false, true} {
		directory, workspaceID, holder, v := t.TempDir(), id.New[id.Workspace](), id.New[id.Mount](), version{}.replaceFiles(0, 5, 1000)
		mounted, _ := pinVersion(t, openCache(t, directory, 0), workspaceID, holder, v)
		require.NoError(t, os.Truncate(mounted.workspace.tail.segment.path, 0))
		if knownBefore {
			require.ErrorIs(t, mounted.CheckIntegrity(), ErrDamaged)
		}
		recovered, _ := pinVersion(t, openCache(t, directory, 0), workspaceID, holder, v)
		require.ErrorIs(t, recovered.CheckIntegrity(), ErrDamaged)
		recovered.MarkRemounted()
		require.Equal(t, knownBefore, recovered.CheckIntegrity() != nil)
	}
}

func TestDeletingTheCacheWhileDownDoesNotHideDamage(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		directory, workspaceID, holder, v := t.TempDir(), id.New[id.Workspace](), id.New[id.Mount](), version{}.replaceFiles(0, 5, 1000)
		mounted, _ := pinVersion(t, openCache(t, directory, 0), workspaceID, holder, v)
		if isDamaged {
			flipByte(t, mounted.workspace.tail.segment.path)
		}
		require.NoError(t, os.RemoveAll(directory))
		for range 2 {
			recovered, _ := pinVersion(t, openCache(t, directory, 0), workspaceID, holder, v)
			switch err := recovered.CheckIntegrity(); {
			case !canOpenHandles(t):
				require.ErrorIs(t, err, ErrUnverifiable)
			case isDamaged:
				require.ErrorIs(t, err, ErrDamaged)
			default:
				require.NoError(t, err)
			}
		}
		runtime.KeepAlive(mounted) // Its open file stands for the kernel's.
	}
}

// The kernel may have cached the wrong bytes for a mount, and for the layers that later mounts would share.
func TestRepairedSegmentIsNotShared(t *testing.T) {
	for _, restoresTime := range []bool{false, true} {
		c, workspaceID, v := openCache(t, t.TempDir(), 0), id.New[id.Workspace](), version{}.replaceFiles(0, 5, 1000)
		mounted, _ := pinVersion(t, c, workspaceID, id.New[id.Mount](), v)
		path := mounted.workspace.tail.segment.path
		time.Sleep(20 * time.Millisecond) // Longer than a tick of the kernel's coarse clock.
		flipByte(t, path)
		flipByte(t, path)
		if restoresTime {
			require.NoError(t, unix.Utimes(path, []unix.Timeval{stampedTime, stampedTime}))
		}
		fresh, fetchedCount := pinVersion(t, c, workspaceID, id.Mount{}, v)
		require.Zero(t, fetchedCount)
		require.False(t, fresh.HasSegmentFile(path))
		require.NoError(t, fresh.CheckIntegrity())
		// With its time restored, the change looks like a chmod.
		require.Equal(t, restoresTime, mounted.CheckIntegrity() == nil)
	}
}

func TestSecondStartAfterAPowerLossDoesNotBlameTheMount(t *testing.T) {
	directory, workspaceID, holder, v := t.TempDir(), id.New[id.Workspace](), id.New[id.Mount](), version{}.replaceFiles(0, 5, 1000)
	mounted, _ := pinVersion(t, openCache(t, directory, 0), workspaceID, holder, v)
	require.NoError(t, os.Truncate(mounted.workspace.tail.segment.path, 0))
	// This process finds the damage, and cannot fetch the chunks again.
	c := openCache(t, directory, 0)
	w, err := c.Acquire(workspaceID)
	require.NoError(t, err)
	w.CheckSegments()
	require.NoError(t, c.Close())
	recovered, _ := pinVersion(t, openCache(t, directory, 0), workspaceID, holder, v)
	require.ErrorIs(t, recovered.CheckIntegrity(), ErrDamaged, "a surviving mount may have read the segment")
	recovered.MarkRemounted()
	require.NoError(t, recovered.CheckIntegrity())
}
