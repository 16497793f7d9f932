package packstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// DirectoryName is the name of a Store's directory in a node's data directory.
const DirectoryName = "packs"

// Seeder fills the pack directory of a founding member before its first start.
type Seeder struct {
	nodeID uint64
	view   clusterView
	shards *shardDirectory
}

// OpenSeeder prepares directory for the member of membership that has nodeID.
func OpenSeeder(directory string, nodeID uint64, membership *pb.Membership) (*Seeder, error) {
	shards, err := openShardDirectory(vfs.Default, directory, func() {})
	view := clusterView{writable: membership.GetMembers(), failureCount: redundancy.CountToleratedFailures(membership)}
	return &Seeder{nodeID: nodeID, view: view, shards: shards}, err
}

// PlacePack returns the record of another cluster's pack in this one. Every member computes the same record.
func (s *Seeder) PlacePack(record *pb.Pack) (*pb.Pack, error) {
	source, err := pack.ParseLayout(record)
	if err != nil {
		return nil, err
	}
	layout := source.Derive(s.view.chooseDataShards(!source.IsReplicated()), s.view.failureCount)
	layout.ID = source.ID
	placed := layout.ToProto(nil)
	placed.Version, placed.WrittenIndex, placed.WrittenClock = record.GetVersion(), record.GetWrittenIndex(), record.GetWrittenClock()
	for _, write := range s.view.planWrites(layout, nil, nil).writes {
		placed.Shards = append(placed.Shards, &pb.Shard{NodeId: write.member.GetId(), Index: write.index})
	}
	return placed, nil
}

// WritePack stores this member's shard of a placed pack, unless it has none or has it already.
func (s *Seeder) WritePack(placed *pb.Pack, read func(pack.Layout) ([]byte, error)) error {
	layout, err := pack.ParseLayout(placed)
	if err != nil {
		return err
	}
	for _, shard := range placed.GetShards() {
		header := layout.GetShardHeader(shard.GetIndex())
		if shard.GetNodeId() != s.nodeID || s.shards.hasShard(header) {
			continue
		}
		data, err := read(layout)
		if err != nil {
			return err
		}
		return s.shards.writeShardOfPack(layout, data, header, nil, func() int64 { return 0 })
	}
	return nil
}
