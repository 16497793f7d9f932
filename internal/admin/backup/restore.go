package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// Restore bootstraps one founding member of a new cluster from the backup that membership names.
// It verifies everything that it reads, and an interrupted call can be repeated.
func Restore(ctx context.Context, store objectstore.Store, dataDirectory, identityDirectory string, nodeID uint64, membership *pb.Membership) error {
	record, err := readRecord(ctx, store, membership.GetBackupName())
	if err != nil {
		return err
	}
	cell := format.GetCell(membership.GetClusterId())
	if actual := format.GetCell(record.GetClusterId()); actual != cell {
		return apierror.New(apierror.InvalidArgument, "backup %q is of cell %d, expected cell %d", record.GetName(), actual, cell)
	}
	restores, err := ReadRestores(identityDirectory)
	if err != nil {
		return err
	}
	namespaces, err := readLiveNamespaces(ctx, identityDirectory, cell, findAbandoningRestore(ctx, store, restores, cell, record))
	if err != nil {
		return err
	}
	logIndex := computeFirstLogIndex(record.GetLogIndex(), membership.GetClusterId())
	return consensus.BootstrapFromState(dataDirectory, identityDirectory, nodeID, membership, logIndex, func(write func(key, value []byte) error) error {
		seeder, err := packstore.OpenSeeder(filepath.Join(dataDirectory, packstore.DirectoryName), nodeID, membership)
		if err != nil {
			return err
		}
		progress.From(ctx).Begin("restoring", 0)
		transfers, ctx := errgroup.WithContext(ctx)
		transfers.SetLimit(transferCount)
		lostParts := map[id.Pack]*pb.Pack{}
		placePack := func(source *pb.Pack) (*pb.Pack, error) {
			originalSize, originalChunkCount := source.GetSize(), source.GetChunkCount()
			object, isStored := locatePack(record, source)
			if source.GetChunkCount() < originalChunkCount && slices.Contains(record.GetLostPacks(), getPackName(source)) {
				lostParts[id.Pack(source.GetId())] = newLostPart(source, originalSize-source.GetSize(), originalChunkCount-source.GetChunkCount())
			}
			if !isStored {
				source.Shards = nil // It stays lost. The old holders' IDs name other nodes here.
				return source, nil
			}
			placed, err := seeder.PlacePack(source)
			if err != nil {
				return nil, err
			}
			transfers.Go(func() error {
				return seeder.WritePack(placed, func(layout pack.Layout) ([]byte, error) {
					defer progress.From(ctx).Add(int64(layout.GetPackSize()))
					return readPack(ctx, store, object, layout)
				})
			})
			return placed, ctx.Err()
		}
		var stateIndex uint64
		loadErr := visitRows(ctx, store, record, func(row *pb.StateRow) error {
			_, rowIndex, err := state.InspectRow(row.GetKey(), row.GetValue())
			if err := cmp.Or(err, namespaces.checkEntry(state.ParseNamespaceRow(row.GetKey(), row.GetValue()))); err != nil {
				return err
			}
			stateIndex = max(stateIndex, rowIndex)
			value, err := state.AdoptRow(row.GetKey(), row.GetValue(), logIndex, placePack)
			if err != nil {
				return err
			}
			partKey, partValue, err := state.DeriveLostPartRow(row.GetKey(), value, lostParts) // A pack's record precedes its references.
			if err == nil && partKey != nil {
				err = write(partKey, partValue)
			}
			return cmp.Or(err, write(row.GetKey(), value))
		})
		return cmp.Or(transfers.Wait(), loadErr, checkLogIndex(record, stateIndex))
	})
}

// computeFirstLogIndex returns an index above backupIndex, because the state's records compare log indexes. It becomes the fence index,
// by which a running executor detects the restore, so it must differ between restores of one backup. Every founder derives the same one.
func computeFirstLogIndex(backupIndex uint64, clusterID string) uint64 {
	hash := chunk.ComputeHash([]byte(clusterID))
	return backupIndex + 1 + uint64(binary.BigEndian.Uint32(hash[:]))
}

// newLostPart returns the record that keeps the loss of a salvaged pack's frames visible to later backups. Every founder derives the same IDs.
func newLostPart(salvaged *pb.Pack, size int64, chunkCount uint32) *pb.Pack {
	hash := chunk.ComputeHash(fmt.Appendf(nil, "lost part %x %d", salvaged.GetId(), salvaged.GetChunkCount()))
	return &pb.Pack{
		Id: hash[:id.Size], LayoutId: hash[id.Size:], Size: max(size, 1), ChunkCount: chunkCount, DataShards: 1, IsLostPart: true,
		Version: salvaged.GetVersion(), WrittenIndex: salvaged.GetWrittenIndex(), WrittenClock: salvaged.GetWrittenClock(),
	}
}

func visitRows(ctx context.Context, store objectstore.Store, record *pb.BackupRecord, visit func(*pb.StateRow) error) error {
	for _, object := range record.GetObjects() {
		if !isPage(object) {
			continue
		}
		page, err := readPage(ctx, store, object)
		if err != nil {
			return err
		}
		for _, row := range page.GetRows() {
			if err := visit(row); err != nil {
				return err
			}
		}
	}
	return nil
}
