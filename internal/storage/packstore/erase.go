package packstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// erasureUploadGrace replaces the upload grace for the files that an erasure finds. Their sender uploads again if it needs longer.
	erasureUploadGrace  = 20 * time.Second
	erasurePollInterval = 250 * time.Millisecond
	maxDroppedUploads   = 256
)

func (d *shardDirectory) setOwner(shardID pack.ShardID, owner string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.owners[shardID] = owner
}

// getOwner returns "" if the owner is unknown.
func (d *shardDirectory) getOwner(shardID pack.ShardID) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.owners[shardID]
}

// waitForWrites returns once each shard that is locked at the call has been unlocked.
func (d *shardDirectory) waitForWrites(ctx context.Context) error {
	d.mutex.Lock()
	shardIDs := slices.Collect(maps.Keys(d.isLocked))
	d.mutex.Unlock()
	for len(shardIDs) > 0 && wakeup(nil).wait(ctx, erasurePollInterval) {
		d.mutex.Lock()
		shardIDs = slices.DeleteFunc(shardIDs, func(shardID pack.ShardID) bool { return !d.isLocked[shardID] })
		d.mutex.Unlock()
	}
	return ctx.Err()
}

// checkInventory refuses a compaction's upload if its packclient.InventoryHeader predates a purge.
// If it passes while the shard is locked, every erasure that must cover the shard starts later.
func (s *Store) checkInventory(header string) error {
	workspaceID, logIndex, err := packclient.ParseInventoryHeader(header)
	if err != nil {
		return err
	}
	isPurged, err := readCatalog(s, func(catalog Catalog) (bool, error) { return catalog.IsPurgedSince(workspaceID, logIndex) })
	if err == nil && isPurged {
		return apierror.New(apierror.BaseExpired, "workspace %s was purged or removed after log index %d, at which the compaction read it", workspaceID, logIndex)
	}
	return err
}

// EraseUnlistedShards returns once each file that exists or is being written at the call is deleted, belongs to a layout of the catalog,
// or is a pending upload of a workspace that purges does not name.
func (s *Store) EraseUnlistedShards(ctx context.Context, purges *pb.ListPurgesResponse) error {
	isPurged := map[string]bool{"": true}
	for _, record := range purges.GetPurges() {
		isPurged[packclient.EncodeOwner(record.GetWorkspaceId())], isPurged[packclient.EncodeOwner([]byte(record.GetName()))] = true, true
	}
	if err := s.shards.waitForWrites(ctx); err != nil {
		return err
	}
	shardIDs, err := s.shards.listShards()
	if err != nil {
		return err
	}
	isListed := map[id.Layout]bool{}
	if err := s.ScanCatalog(ctx, func(_ *pb.Pack, layout pack.Layout) error { isListed[layout.ID] = true; return nil }); err != nil {
		return err
	}
	shardIDs = slices.DeleteFunc(shardIDs, func(shardID pack.ShardID) bool { return isListed[shardID.Layout] })
	for delay := time.Duration(0); len(shardIDs) > 0; delay = erasurePollInterval {
		if !wakeup(nil).wait(ctx, delay) {
			return ctx.Err()
		}
		drop := &pb.DropUploads{}
		shardIDs = slices.DeleteFunc(shardIDs, func(shardID pack.ShardID) bool {
			isDone, shardErr := s.eraseShard(shardID, purges.GetIsIncomplete() || isPurged[s.shards.getOwner(shardID)], drop)
			err = errors.Join(err, shardErr)
			return isDone
		})
		if err == nil && len(drop.Layouts) > 0 {
			_, err = s.config.Replica.Submit(ctx, &pb.Command{Operation: &pb.Command_DropUploads{DropUploads: drop}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eraseShard reports whether the file is gone or may stay. Otherwise it deletes the file, or adds its layout to drop, if it may.
func (s *Store) eraseShard(shardID pack.ShardID, isOfPurgedWorkspace bool, drop *pb.DropUploads) (isDone bool, err error) {
	var packID id.Pack
	readErr := s.shards.readShard(shardID, func(header pack.ShardHeader, _ io.ReaderAt) error { packID = header.PackID; return nil })
	if apierror.HasCode(readErr, apierror.NotFound) {
		return true, nil
	}
	var record *pb.Pack
	isDropped, err := readCatalog(s, func(catalog Catalog) (_ bool, err error) {
		if record, err = catalog.GetPack(packID); err != nil {
			return false, err
		}
		return catalog.IsLayoutDropped(shardID.Layout)
	})
	if err != nil || string(record.GetLayoutId()) == string(shardID.Layout[:]) || !isDropped && !isOfPurgedWorkspace {
		return err == nil, err
	}
	err = s.shards.removeShardIf(shardID, func(storedClock int64) bool {
		// A file without a readable header waits for the ordinary sweep. One of an earlier boot has no valid receipt.
		isOld := storedClock == 0 || time.Duration(s.config.Replica.GetClock()-storedClock) > erasureUploadGrace
		if !isDropped && isOld && readErr == nil && len(drop.Layouts) < maxDroppedUploads {
			drop.Layouts = append(drop.Layouts, &pb.UploadedLayout{PackId: packID.Bytes(), LayoutId: shardID.Layout.Bytes()})
		}
		return isDropped && !s.hold.isActive()
	})
	if errors.Is(err, fs.ErrNotExist) { // The sweep came first.
		return true, nil
	}
	return false, err
}
