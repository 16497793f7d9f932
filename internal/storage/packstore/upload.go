package packstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

// An executor may only add packs. Repair, collection and backups read every pack of the catalog, so
// each holder verifies the replica that it receives, and the leader verifies the record that lists it.

// maxConcurrentVerifications bounds the large uploads that are in memory for their verification.
const maxConcurrentVerifications = 4

// fileCheck inspects a complete shard file before that gets its name. The shard is locked.
type fileCheck func(header pack.ShardHeader, file io.ReaderAt) error

// checkExecutorUpload accepts a valid replica of a new pack, or a repetition of a stored one.
func (s *Store) checkExecutorUpload(ctx context.Context, header pack.ShardHeader, file io.ReaderAt) error {
	if header.ID.Index != 0 {
		return apierror.New(apierror.PermissionDenied, "shard %s is not a replica, so only a storage node may write it", header.ID)
	}
	if header.GetFileSize() > packclient.MaxSmallUploadSize {
		if err := s.verificationSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.verificationSlots.Release(1)
	}
	buffer := pool.Get(header.DataSize)
	defer pool.Put(buffer)
	data := bytes.NewBuffer(buffer[:0])
	if err := header.CopyRange(data, file, 0, header.DataSize); err != nil {
		return err
	}
	if err := pack.VerifyReplica(header.PackID, data.Bytes()); err != nil {
		return apierror.New(apierror.InvalidArgument, "shard %s: %v", header.ID, err.Error())
	}
	err := s.shards.readShard(header.ID, func(stored pack.ShardHeader, file io.ReaderAt) error {
		uploadedHash := chunk.ComputeHash(data.Bytes())
		if data.Reset(); stored == header {
			if err := stored.CopyRange(data, file, 0, stored.DataSize); err != nil || chunk.ComputeHash(data.Bytes()) == uploadedHash {
				return err
			}
		}
		return apierror.New(apierror.AlreadyExists, "shard %s is stored with other content", header.ID)
	})
	if apierror.HasCode(err, apierror.NotFound) {
		return s.checkUnlisted(ctx, header)
	}
	return err
}

// checkUnlisted fails if the catalog has the pack or the layout of header. Such a file would keep this node from rebuilding the real one.
func (s *Store) checkUnlisted(ctx context.Context, header pack.ShardHeader) error {
	if s.listedLayouts.Load() == nil {
		if _, err, _ := s.layoutScans.Do("", func() (any, error) {
			return nil, s.scanLayouts(context.WithoutCancel(ctx), func(id.Layout, *pb.Pack) {})
		}); err != nil {
			return err
		}
	}
	record, err := readCatalog(s, func(catalog Catalog) (*pb.Pack, error) { return catalog.GetPack(header.PackID) })
	if err == nil && (record != nil || (*s.listedLayouts.Load())[header.ID.Layout]) {
		return apierror.New(apierror.AlreadyExists, "the catalog already lists pack %s or layout %s", header.PackID, header.ID.Layout)
	}
	return err
}

// checkReplaceable fails if the file with the name of header holds a shard of another pack, and the catalog lists that layout for it.
func (s *Store) checkReplaceable(header pack.ShardHeader, _ io.ReaderAt) error {
	storedID := header.PackID // A missing or unreadable file may be replaced.
	_ = s.shards.readShard(header.ID, func(stored pack.ShardHeader, _ io.ReaderAt) error { storedID = stored.PackID; return nil })
	if storedID == header.PackID {
		return nil
	}
	record, err := readCatalog(s, func(catalog Catalog) (*pb.Pack, error) { return catalog.GetPack(storedID) })
	if err == nil && bytes.Equal(record.GetLayoutId(), header.ID.Layout[:]) {
		return apierror.New(apierror.AlreadyExists, "shard %s belongs to pack %s, not to pack %s", header.ID, storedID, header.PackID)
	}
	return err
}

// newListedCheck returns checkReplaceable for a shard that was computed from a pack of the catalog. It also fails if that pack has left
// the catalog: an erasure covers only the files and the writes that it finds.
func (s *Store) newListedCheck(ctx context.Context) fileCheck {
	return func(header pack.ShardHeader, file io.ReaderAt) error {
		record, err := readCatalog(s, func(catalog Catalog) (*pb.Pack, error) { return catalog.GetPack(header.PackID) })
		if err == nil && record == nil { // This node may lag behind the sender.
			record, err = s.ReadCurrentRecord(ctx, header.PackID)
		}
		if err == nil && record == nil {
			return apierror.New(apierror.NotFound, "pack %s has left the catalog", header.PackID)
		}
		return cmp.Or(err, s.checkReplaceable(header, file))
	}
}

// CheckUploadedPacks fails unless each of records, which the catalog lacks, describes a replicated pack that its holders have.
// It fails and passes as CheckPacksContain does.
func (s *Store) CheckUploadedPacks(ctx context.Context, records []*pb.Pack) error {
	errs, slots := make([]error, len(records)), make(chan struct{}, maxParallelIndexLoads)
	var loads sync.WaitGroup
	for position, record := range records {
		if record.GetDataShards() != 1 {
			errs[position] = apierror.New(apierror.InvalidArgument, "new pack %x has %d data shards, expected 1", record.GetId(), record.GetDataShards())
			break
		}
		if slots <- struct{}{}; ctx.Err() != nil {
			errs[position] = ctx.Err()
			break
		}
		loads.Go(func() {
			_, errs[position] = s.LoadIndex(ctx, record)
			<-slots
		})
	}
	loads.Wait()
	if err := errors.Join(errs...); err != nil {
		return s.classifyLoadError(records, err)
	}
	return nil
}
