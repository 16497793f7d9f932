package mountstore

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/pebblefs"
	"github.com/quillfern/snapws/proto/pb"
)

const fixtureDirectory = "testdata/version1"

var writeFixture = flag.Bool("write-fixture", false, "create the fixture of the selected test")

func openStore(t *testing.T, filesystem vfs.FS, directory string) *Store {
	store, err := Open(filesystem, directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func loadAfterPowerLoss(t *testing.T, filesystem *vfs.MemFS) []*Mount {
	mounts, err := openStore(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), "state").Load()
	require.NoError(t, err)
	return mounts
}

func newUpdate() Update {
	return Update{
		State:      &pb.CommitState{LastGeneration: 7, Pending: &pb.PendingCommit{Command: &pb.Command{RequestKey: "second"}}},
		SavedPaths: []*pb.SavedPath{{Entry: &pb.Entry{Path: []byte("notes\xff")}, Diverged: true, Content: []byte("ancestor")}},
		RequestKey: "first", Response: &pb.CommitResponse{Generation: 7},
	}
}

func TestSavedPathKeepsEveryFieldButItsContent(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	store, mountID := openStore(t, filesystem, "state"), id.New[id.Mount]()
	require.NoError(t, store.Add(mountID, &pb.LocalMount{}))
	saved := &pb.SavedPath{Entry: &pb.Entry{Path: []byte("a")}, BaseGeneration: 2, Diverged: true, Content: []byte("ancestor"), HasLocalTime: true, DirectoryId: 9}
	require.NoError(t, store.Apply(mountID, Update{SavedPaths: []*pb.SavedPath{saved}}, Synced))
	require.NotEmpty(t, saved.GetContent())
	saved.Content = nil
	require.EqualExportedValues(t, []*pb.SavedPath{saved}, loadAfterPowerLoss(t, filesystem)[0].SavedPaths)
}

func TestSyncedWritesSurvivePowerLoss(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	store, mountID := openStore(t, filesystem, "state"), id.New[id.Mount]()
	require.NoError(t, store.Add(mountID, &pb.LocalMount{Generation: 3}))
	require.Len(t, loadAfterPowerLoss(t, filesystem), 1)

	require.NoError(t, store.Apply(mountID, newUpdate(), Synced))
	require.NotNil(t, loadAfterPowerLoss(t, filesystem)[0].CommitState.GetPending())

	require.NoError(t, store.Apply(mountID, Update{State: &pb.CommitState{LastGeneration: 8}}, Deferred))
	require.NoError(t, store.Sync())
	require.EqualValues(t, 8, loadAfterPowerLoss(t, filesystem)[0].CommitState.GetLastGeneration())

	require.NoError(t, store.Delete(mountID))
	require.Empty(t, loadAfterPowerLoss(t, filesystem))
	content, err := store.GetContent(mountID, "notes\xff")
	require.NoError(t, err)
	require.Nil(t, content)
}

// Each start writes a new manifest and then a marker that names it.
func TestPowerLossDuringAStartKeepsTheMounts(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	store, err := Open(filesystem, "state")
	require.NoError(t, err)
	require.NoError(t, store.Add(id.New[id.Mount](), &pb.LocalMount{Generation: 3}))
	require.NoError(t, store.Close())

	var images []*vfs.MemFS
	openStore(t, errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove && strings.Contains(operation.Path, "marker.manifest.") {
			for seed := range uint64(32) {
				images = append(images, filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 0))}))
			}
		}
		return nil
	})), "state")
	require.NotEmpty(t, images)
	for _, image := range images {
		mounts, err := openStore(t, image, "state").Load()
		require.NoError(t, err)
		require.Len(t, mounts, 1)
	}
}

func TestWriteToFullDiskWaitsForSpace(t *testing.T) {
	var writeCount atomic.Int64
	memory := vfs.NewCrashableMem()
	disk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && writeCount.Add(1)%8 < 2 {
			return syscall.ENOSPC
		}
		return nil
	}))
	store := openStore(t, pebblefs.NewSpaceGuard(t.Context(), disk, ".", 0), "state")
	require.NoError(t, store.Add(id.New[id.Mount](), &pb.LocalMount{Generation: 3}))
	require.Greater(t, writeCount.Load(), int64(8))
	require.Len(t, loadAfterPowerLoss(t, memory), 1)
}

func TestTombstonesAreDurableAndPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filesystem := vfs.NewCrashableMem()
		store := openStore(t, filesystem, "state")
		old, recent, last := id.Mount{1}, id.Mount{2}, id.Mount{3}
		for _, mountID := range []id.Mount{old, recent, last} {
			time.Sleep(tombstoneLifetime * 2 / 3)
			require.NoError(t, store.Delete(mountID))
		}
		tombstones, err := openStore(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), "state").LoadTombstones()
		require.NoError(t, err)
		require.Equal(t, map[id.Mount]bool{recent: true, last: true}, tombstones)
	})
}

func TestPagedFixtureOpens(t *testing.T) {
	const fixtureDirectory = "testdata/version2"
	mountID := id.Mount{1}
	if *writeFixture {
		store, err := Open(vfs.Default, fixtureDirectory)
		require.NoError(t, err)
		require.NoError(t, store.Add(mountID, &pb.LocalMount{Generation: 3}))
		_, err = store.SetPendingPage(mountID, 0, newUpdate().SavedPaths)
		require.NoError(t, err)
		require.NoError(t, store.Apply(mountID, Update{State: &pb.CommitState{Pending: &pb.PendingCommit{PageCount: 1}}}, Synced))
		require.NoError(t, store.Close())
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
	store := openStore(t, vfs.Default, directory)
	mounts, err := store.Load()
	require.NoError(t, err)
	require.EqualValues(t, 1, mounts[0].CommitState.GetPending().GetPageCount())
	require.Empty(t, mounts[0].SavedPaths)
	page, err := store.GetPendingPage(mountID, 0)
	require.NoError(t, err)
	require.Equal(t, "ancestor", string(page[0].GetContent()))

	require.NoError(t, store.Apply(mountID, Update{State: &pb.CommitState{}, DeletesPendingPages: true}, Synced))
	_, err = store.GetPendingPage(mountID, 0)
	require.ErrorContains(t, err, "lacks page 0")
}

func TestDeletingALargeMountSparesItsNeighbors(t *testing.T) {
	store := openStore(t, vfs.NewMem(), "state")
	var update Update
	for index := range 2 * maxPointDeletions {
		update.SavedPaths = append(update.SavedPaths, &pb.SavedPath{Entry: &pb.Entry{Path: fmt.Append(nil, index)}})
	}
	for _, mountID := range []id.Mount{{1}, {2}, {3}} {
		require.NoError(t, errors.Join(store.Add(mountID, &pb.LocalMount{}), store.Apply(mountID, update, Deferred)))
	}
	require.NoError(t, store.Delete(id.Mount{2}))
	mounts, err := store.Load()
	require.NoError(t, err)
	require.Len(t, mounts, 2)
	for _, mount := range mounts {
		require.Len(t, mount.SavedPaths, len(update.SavedPaths))
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	filesystem := vfs.NewMem()
	store, err := Open(filesystem, "state")
	require.NoError(t, err)
	require.NoError(t, store.database.Set([]byte(versionKey), []byte("4"), pebble.Sync))
	require.NoError(t, store.Close())
	_, err = Open(filesystem, "state")
	require.ErrorContains(t, err, `format version "4"`)
}

func TestAnotherClusterIsRefused(t *testing.T) {
	store := openStore(t, vfs.NewMem(), "state")
	require.NoError(t, store.BindToCluster("first"))
	require.NoError(t, store.BindToCluster("first"))
	require.ErrorContains(t, store.BindToCluster("second"), "belongs to cluster first")
}

func TestFixtureOpens(t *testing.T) {
	mountID := id.Mount{1}
	if *writeFixture {
		store, err := Open(vfs.Default, fixtureDirectory)
		require.NoError(t, err)
		require.NoError(t, store.Add(mountID, &pb.LocalMount{Directory: []byte("/runs/a"), Generation: 3}))
		require.NoError(t, store.Apply(mountID, newUpdate(), Synced))
		require.NoError(t, store.Close())
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
	store := openStore(t, vfs.Default, directory)
	mounts, err := store.Load()
	require.NoError(t, err)
	require.Len(t, mounts, 1)
	require.Equal(t, "/runs/a", string(mounts[0].Record.GetDirectory()))
	require.Equal(t, "second", mounts[0].CommitState.GetPending().GetCommand().GetRequestKey())
	require.True(t, mounts[0].SavedPaths[0].GetDiverged())
	content, err := store.GetContent(mountID, "notes\xff")
	require.NoError(t, err)
	require.Equal(t, "ancestor", string(content))
	response, err := store.GetResponse(mountID, "first")
	require.NoError(t, err)
	require.EqualValues(t, 7, response.GetGeneration())
}

func FuzzDecodeRow(f *testing.F) {
	f.Add(makeKey(id.Mount{}, tagSavedPath, "a"), []byte{})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		mounts, err := decodeRow([]*Mount{{CommitState: &pb.CommitState{}}}, key, value)
		require.True(t, err != nil || len(mounts) > 0)
	})
}
