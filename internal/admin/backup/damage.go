package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	checkShardTimeout = 15 * time.Second
	// maxSnapshotsPerMember bounds the snapshots that end with errUnconfirmedDamage.
	maxSnapshotsPerMember = 4
)

var (
	errBeyondRepair      = errors.New("too many shards of the pack are corrupt or missing")
	errUnconfirmedDamage = errors.New("packs were replaced or became unreadable during the backup")
)

// confirmDamage fails unless each of damagedPacks was already beyond repair, with the same record, before the current snapshot was taken.
// Any other may have been replaced after that snapshot, and deleted by nodes whose restart ended the hold. No transfer is running.
func (w *writer) confirmDamage() (err error) {
	for _, source := range w.damagedPacks {
		name := getPackName(source)
		if version, isKnown := w.unreadableVersions[name]; !isKnown || version != source.GetVersion() {
			w.unreadableVersions[name] = source.GetVersion()
			err = apierror.New(apierror.Unavailable, "%w, such as %s; run the backup again", errUnconfirmedDamage, name)
		}
	}
	return err
}

// isBeyondRepair has the holders reread a pack that could not be read. A holder that does not answer may have an intact shard.
func (w *writer) isBeyondRepair(ctx context.Context, source *pb.Pack) bool {
	isDamaged := map[uint64]bool{}
	for _, shard := range source.GetShards() {
		if member := redundancy.FindMember(w.cluster.GetMembership(), shard.GetNodeId()); member != nil {
			ctx, cancel := context.WithTimeout(ctx, checkShardTimeout)
			_, err := w.packs.GetService(member).CheckShard(ctx, &pb.CheckShardRequest{Pack: source, Index: shard.GetIndex()})
			cancel()
			err = packclient.ConvertError(member, err)
			isDamaged[member.GetId()] = apierror.HasCode(err, apierror.NotFound) || apierror.HasCode(err, apierror.Internal)
		}
	}
	return redundancy.IsLostWithout(source, func(memberID uint64) bool { return isDamaged[memberID] || w.hold.isMemberLost(memberID) })
}

// salvageDamagedPacks moves the packs that were found beyond repair from the objects of record to its lost packs,
// and stores their intact frames instead. No transfer is running.
func (w *writer) salvageDamagedPacks(ctx context.Context, record *pb.BackupRecord, sizes map[string]int64) error {
	slices.SortFunc(w.damagedPacks, func(a, b *pb.Pack) int { return bytes.Compare(a.GetId(), b.GetId()) })
	for _, source := range w.damagedPacks {
		name := getPackName(source)
		delete(sizes, name)
		record.LostPacks, record.Objects = append(record.LostPacks, name), slices.DeleteFunc(record.Objects, func(object string) bool { return object == name })
		layout, data, err := w.packs.SalvagePack(ctx, source)
		if err != nil {
			return fmt.Errorf("salvage %s: %w", name, err)
		} else if len(data) == 0 {
			continue
		}
		if err := w.putPartialPack(ctx, record, sizes, name, layout, data); err != nil {
			return err
		}
	}
	return nil
}

// putPartialPack stores data, which has some chunks of the pack with this name, and adds it to record.
func (w *writer) putPartialPack(ctx context.Context, record *pb.BackupRecord, sizes map[string]int64, name string, layout pack.Layout, data []byte) error {
	// The name depends on the content, so that the object never replaces the whole pack or a larger part of it.
	hash := chunk.ComputeHash(data)
	object := getPackName(&pb.Pack{Id: hash[:id.Size]})
	record.SalvagedPacks[name] = newSalvagedPack(object, layout)
	if record.Objects, sizes[object] = append(record.Objects, object), int64(len(data)); w.isStored(object, sizes[object]) {
		return nil
	}
	return w.putObject(ctx, object, data)
}

func newSalvagedPack(object string, layout pack.Layout) *pb.SalvagedPack {
	return &pb.SalvagedPack{Object: object, Size: int64(layout.FrameBytes), ChunkCount: uint32(layout.ChunkCount)}
}

// locatePack returns the object of a pack that the state of record lists. It gives source the size and chunk count of a salvaged one.
func locatePack(record *pb.BackupRecord, source *pb.Pack) (object string, isStored bool) {
	name := getPackName(source)
	if salvaged := record.GetSalvagedPacks()[name]; salvaged != nil {
		source.Size, source.ChunkCount = salvaged.GetSize(), salvaged.GetChunkCount()
		return salvaged.GetObject(), true
	}
	return name, !slices.Contains(record.GetLostPacks(), name)
}
