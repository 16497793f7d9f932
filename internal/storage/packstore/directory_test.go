package packstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

type largeDisk struct{ vfs.FS }

func (largeDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func generateShard(number int) (pack.ShardHeader, []byte) {
	data := bytes.Repeat([]byte{byte(number)}, 1+number*number*30_000)
	return pack.ShardHeader{ID: pack.ShardID{Layout: id.Layout{byte(number)}}, DataSize: len(data)}, data
}

func writeShard(directory *shardDirectory, number int) error {
	header, data := generateShard(number)
	file, _ := io.ReadAll(header.NewFileReader(data))
	_, err := directory.writeShard(header, bytes.NewReader(file[pack.ShardHeaderSize:]), false, nil, func() int64 { return 1 })
	return err
}

// runWorkload writes, rewrites and deletes shards, and keeps in isAcknowledged those that must survive.
func runWorkload(fileSystem vfs.FS, isAcknowledged map[int]bool) (directory *shardDirectory, errs []error) {
	directory, err := openShardDirectory(largeDisk{fileSystem}, "/packs", func() {})
	if err != nil {
		return nil, []error{err}
	}
	for _, number := range []int{0, 3, 1, 3, -1, 2} {
		if number < 0 {
			delete(isAcknowledged, -number)
			header, _ := generateShard(-number)
			err = directory.removeShardIf(header.ID, func(int64) bool { return true })
		} else if err = writeShard(directory, number); err == nil {
			isAcknowledged[number] = true
		}
		if err != nil {
			errs = append(errs, err)
		}
	}
	return directory, errs
}

// checkRecovery requires every acknowledged shard, and that every shard that exists is intact.
func checkRecovery(fileSystem vfs.FS, isAcknowledged map[int]bool) error {
	directory, err := openShardDirectory(largeDisk{fileSystem}, "/packs", func() {})
	if err != nil {
		return err
	}
	fileCount := 0
	for number := range 4 {
		header, expected := generateShard(number)
		var actual bytes.Buffer
		err := directory.readShard(header.ID, func(header pack.ShardHeader, file io.ReaderAt) error {
			return header.CopyRange(&actual, file, 0, header.DataSize)
		})
		if apierror.HasCode(err, apierror.NotFound) && !isAcknowledged[number] {
			continue
		}
		if fileCount++; err != nil || !bytes.Equal(expected, actual.Bytes()) {
			return fmt.Errorf("shard %d is lost or wrong: %w", number, err)
		}
	}
	if names, err := fileSystem.List("/packs"); err != nil || len(names) != fileCount {
		return fmt.Errorf("the directory has files %q, expected %d: %w", names, fileCount, err)
	}
	return nil
}

// crashAtEveryOperation returns the violations. wrap may break the file system under the store.
func crashAtEveryOperation(t *testing.T, wrap func(vfs.FS) vfs.FS) (violations []error) {
	memory, isAcknowledged, random, crashCount := vfs.NewCrashableMem(), map[int]bool{}, rand.New(rand.NewPCG(1, 1)), 0
	crash := func(errorfs.Op) error {
		crashCount++
		for _, percent := range []int{0, 50} {
			if err := checkRecovery(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), maps.Clone(isAcknowledged)); err != nil {
				violations = append(violations, err)
			}
		}
		return nil
	}
	_, errs := runWorkload(errorfs.Wrap(wrap(memory), errorfs.InjectorFunc(crash)), isAcknowledged)
	require.Empty(t, errs)
	_ = crash(errorfs.Op{})
	require.Greater(t, crashCount, 40)
	return violations
}

func TestPowerLossAtEveryOperationKeepsAcknowledgedShards(t *testing.T) {
	require.Empty(t, crashAtEveryOperation(t, func(fileSystem vfs.FS) vfs.FS { return fileSystem }))
}

// unsyncedFS ignores the fsyncs of either files or directories.
type unsyncedFS struct {
	vfs.FS
	isDirectoryUnsynced bool
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }

func (u unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := u.FS.Create(name, category)
	if !u.isDirectoryUnsynced {
		file = unsyncedFile{file}
	}
	return file, err
}

func (u unsyncedFS) OpenDir(name string) (vfs.File, error) {
	file, err := u.FS.OpenDir(name)
	if u.isDirectoryUnsynced {
		file = unsyncedFile{file}
	}
	return file, err
}

func TestPowerLossTestCatchesARemovedFsync(t *testing.T) {
	for _, isDirectoryUnsynced := range []bool{false, true} {
		require.NotEmpty(t, crashAtEveryOperation(t, func(fileSystem vfs.FS) vfs.FS { return unsyncedFS{fileSystem, isDirectoryUnsynced} }))
	}
}

func TestFailureOfEveryOperationLosesNothing(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.ENOSPC} {
		for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
			memory, isAcknowledged, operationCount := vfs.NewCrashableMem(), map[int]bool{}, 0
			var failed errorfs.Op
			var acknowledgedBefore map[int]bool
			directory, errs := runWorkload(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operationCount++; operationCount-1 != failingIndex {
					return nil
				}
				failed, acknowledgedBefore = operation, maps.Clone(isAcknowledged)
				return failure
			})), isAcknowledged)
			hasFailed = operationCount > failingIndex
			require.NoError(t, checkRecovery(memory.CrashClone(vfs.CrashCloneCfg{}), isAcknowledged))
			if directory == nil || !hasFailed {
				continue
			}
			if failed.Kind == errorfs.OpFileSync && (errors.Is(failure, syscall.EIO) || failed.Path == "/packs") {
				require.ErrorIs(t, context.Cause(directory.failure), failure, "a failed fsync of %q must stop the node", failed.Path)
				require.Subset(t, slices.Collect(maps.Keys(acknowledgedBefore)), slices.Collect(maps.Keys(isAcknowledged)))
				continue
			}
			require.NoError(t, directory.failure.Err())
			if errors.Is(failure, syscall.ENOSPC) && failed.Kind != errorfs.OpFileClose {
				require.Equal(t, apierror.NoSpace, apierror.From(errs[0]).Code)
			}
		}
	}
}

func TestRunEndsWhenAnFsyncFails(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			return syscall.EIO
		}
		return nil
	})}
	store, err := Open(Config{Directory: "/packs", FS: largeDisk{errorfs.Wrap(vfs.NewMem(), toggle)}, Replica: recoveringReplica{}})
	require.NoError(t, err)
	toggle.On()
	require.ErrorIs(t, writeShard(store.shards, 0), syscall.EIO)
	require.ErrorIs(t, store.Run(t.Context()), syscall.EIO)
}

type recoveringReplica struct{ Replica }

func (recoveringReplica) GetBootID() uint64             { return 0 }
func (recoveringReplica) GetMembership() *pb.Membership { return nil }

func TestUploadDamagedInTransitIsNotStored(t *testing.T) {
	directory, err := openShardDirectory(largeDisk{vfs.NewMem()}, "/packs", func() {})
	require.NoError(t, err)
	header, data := generateShard(1)
	file, _ := io.ReadAll(header.NewFileReader(data))
	file[len(file)-100] ^= 1
	_, err = directory.writeShard(header, bytes.NewReader(file[pack.ShardHeaderSize:]), false, nil, nil)
	require.ErrorIs(t, err, chunk.ErrCorrupt)
	names, err := directory.fs.List("/packs")
	require.NoError(t, err)
	require.Empty(t, names)
}
