package renames

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// startRecord creates sources in a new directory, and records its renames. Without isPrivileged, each directory gets its own mark.
func startRecord(t *testing.T, isPrivileged bool, sources ...string) (*Record, *os.Root) {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	for _, source := range sources {
		require.NoError(t, directory.MkdirAll(filepath.Dir(source), 0o755))
		require.NoError(t, directory.WriteFile(source, nil, 0o644))
	}
	root, err := unix.Open(directory.Name(), directoryFlags, 0)
	require.NoError(t, err)
	started := make(chan *Record)
	go func() {
		if runtime.LockOSThread(); !isPrivileged { // The thread ends with the goroutine.
			err = unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &make([]unix.CapUserData, 2)[0])
		}
		started <- Start(root, Options{})
	}()
	r := <-started
	t.Cleanup(func() { r.Close(); unix.Close(root); directory.Close() })
	require.NoError(t, err)
	require.NotNil(t, r)
	return r, directory
}

func findMoves(t *testing.T, r *Record, isReplaced map[string]bool, sources ...string) []Move {
	moves, err := r.FindMoves(t.Context(), r.root, Query{
		Sources: sources, IsReplaced: func(path string) bool { return isReplaced[path] },
		IsDeferred: func(path string) bool { return strings.HasPrefix(path, "new") }, NeedsTarget: func(string) bool { return true },
	})
	require.NoError(t, err)
	return moves
}

func TestRandomRenamesMatchTheModel(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkRandomRenames(t, rand.New(rand.NewPCG(seed, 1)), seed%2 == 0) })
	}
}

func checkRandomRenames(t *testing.T, random *rand.Rand, isPrivileged bool) {
	sources := []string{"a", "b", "d/a", "d/c", "d/e/f", "g/h"}
	r, directory := startRecord(t, isPrivileged, sources...)
	currentPaths, isReplaced := map[string]string{}, map[string]bool{}
	for _, source := range sources {
		currentPaths[source] = source
	}
	markReplaced := func(removed string) {
		for _, path := range []string{"d", "d/e", "g"} {
			isReplaced[path] = isReplaced[path] || manifest.IsWithin(path, removed)
		}
	}
	// A late listener finds directories deleted.
	isLate := random.IntN(2) == 0
	if isLate {
		processListener.mutex.Lock()
	}
	for step := 0; step < 12 && len(currentPaths) > 0; step++ {
		source := slices.Sorted(maps.Keys(currentPaths))[random.IntN(len(currentPaths))]
		path, name := currentPaths[source], fmt.Sprint("new", step)
		switch action := random.IntN(10); {
		case action == 0:
			require.NoError(t, directory.Remove(path))
			delete(currentPaths, source)
		case action < 4:
			require.NoError(t, directory.WriteFile(path+".tmp", nil, 0o644))
			require.NoError(t, directory.Rename(path+".tmp", path))
		default:
			if action < 6 && strings.Contains(path, "/") {
				path = filepath.Dir(path)
			}
			target := []string{name, name + "/" + name, path + name}[random.IntN(3)]
			require.NoError(t, directory.MkdirAll(filepath.Dir(target), 0o755))
			require.NoError(t, directory.Rename(path, target))
			for source, current := range currentPaths {
				if manifest.IsWithin(current, path) {
					currentPaths[source] = target + current[len(path):]
				}
			}
			markReplaced(path)
		}
		if parent := filepath.Dir(path); directory.Remove(parent) == nil {
			markReplaced(parent)
		}
	}
	if isLate {
		processListener.mutex.Unlock()
	}
	moves := findMoves(t, r, isReplaced, sources...)
	for _, move := range moves {
		if _, err := directory.Lstat(move.Target); err == nil {
			require.Equal(t, currentPaths[move.Source], move.Target, move.Source)
		}
		require.True(t, move.Target != "" || r.markedDirectory < 0 || currentPaths[move.Source] == "", "a mark of the file system sees every target")
	}
	for source, current := range currentPaths {
		isReported := slices.Contains(moves, Move{Source: source, Target: current}) || slices.Contains(moves, Move{Source: source})
		require.Equal(t, current != source, isReported, "%s is at %s, and the moves are %v", source, current, moves)
	}
}

func TestExchangeAndOverwrite(t *testing.T) {
	r, directory := startRecord(t, true, "a", "b", "c")
	require.NoError(t, unix.Renameat2(r.root, "a", r.root, "b", unix.RENAME_EXCHANGE))
	require.NoError(t, directory.Rename("c", "c.bak"))
	require.NoError(t, directory.WriteFile("c", nil, 0o644))
	require.NoError(t, directory.Rename("c", "d"))
	require.ElementsMatch(t, []Move{{"a", "b", false}, {"b", "a", false}, {"c", "c.bak", true}, {"c", "d", false}}, findMoves(t, r, nil, "a", "b", "c"))
}

func TestQueueOverflowIsAGapUntilTruncate(t *testing.T) {
	r, directory := startRecord(t, false, "a", "0")
	func() {
		processListener.mutex.Lock()
		defer processListener.mutex.Unlock()
		for index := range 20_000 { // The default of fs.fanotify.max_queued_events is 16,384.
			require.NoError(t, directory.Rename(fmt.Sprint(index), fmt.Sprint(index+1)))
		}
	}()
	require.Equal(t, []Move{{Source: "a"}}, findMoves(t, r, nil, "a"))
	position := r.GetPosition()
	require.NoError(t, directory.Rename("a", "b"))
	r.Truncate(position)
	require.Equal(t, []Move{{Source: "a", Target: "b"}}, findMoves(t, r, nil, "a"))
}

func TestMoveOutOfADirectoryThatAnOverlayIsDeletingIsRecorded(t *testing.T) {
	layer, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer layer.Close()
	for _, directory := range []string{"upper/d", "work/work"} {
		require.NoError(t, layer.MkdirAll(directory, 0o755))
	}
	require.NoError(t, layer.WriteFile("upper/d/a", nil, 0o644))
	root, err := unix.Open(filepath.Join(layer.Name(), "upper"), directoryFlags, 0)
	require.NoError(t, err)
	defer unix.Close(root)
	r := Start(root, Options{IsUpper: true})
	if r == nil {
		t.Skip("this test needs CAP_SYS_ADMIN")
	}
	defer r.Close()

	processListener.mutex.Lock() // The listener reads the first event after the second rename.
	moveErr, deleteErr := layer.Rename("upper/d/a", "upper/new"), layer.Rename("upper/d", "work/work/#1")
	processListener.mutex.Unlock()
	require.NoError(t, moveErr)
	require.NoError(t, deleteErr)
	require.Equal(t, []Move{{Source: "d/a", Target: "new"}}, findMoves(t, r, map[string]bool{"d": true}, "d/a"))
}

func TestRenamesThatEndWithoutAFileAreReported(t *testing.T) {
	r, directory := startRecord(t, true, "todo/job", "doing/other", "retry/other", "converted", "deleted", "d/a")
	processListener.mutex.Lock() // The kernel merges the last rename into the first, which is still queued.
	var err error
	for _, step := range [][2]string{{"todo", "doing"}, {"doing", "retry"}, {"retry", "todo"}, {"todo", "doing"}} {
		err = errors.Join(err, directory.Rename(step[0]+"/job", step[1]+"/job"))
	}
	processListener.mutex.Unlock()
	require.NoError(t, errors.Join(err, directory.Rename("converted", "b"), directory.Remove("b"), directory.Remove("deleted")))
	require.NoError(t, errors.Join(directory.Rename("d", "e"), directory.RemoveAll("e")))
	moves := findMoves(t, r, map[string]bool{"d": true}, "converted", "d/a", "deleted", "todo/job")
	require.Equal(t, []Move{{Source: "converted", Target: "b"}, {Source: "d/a", Target: "e/a"}}, moves[:2])
	require.Contains(t, []Move{{Source: "todo/job"}, {Source: "todo/job", Target: "doing/job"}}, moves[len(moves)-1])
}

func TestFileThatLeavesAndReturnsIsFollowed(t *testing.T) {
	r, directory := startRecord(t, true, "a")
	outsidePath := filepath.Join(t.TempDir(), "a")
	require.NoError(t, os.Rename(filepath.Join(directory.Name(), "a"), outsidePath))
	require.Equal(t, []Move{{Source: "a"}}, findMoves(t, r, nil, "a"))
	require.NoError(t, os.Rename(outsidePath, filepath.Join(directory.Name(), "b")))
	require.Equal(t, []Move{{Source: "a", Target: "b"}}, findMoves(t, r, nil, "a"))
}
