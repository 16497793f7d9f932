package gc

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// commandLength is the number of items in one command. It keeps the command's apply time near a millisecond.
	commandLength = 256
	// A command that prunes the rows of aborted stages has at most maxPruneLength keys and maxPruneBytes. It removes
	// more rows than an entry of a stage writes, so that the pass keeps up with a series of refused commits.
	maxPruneLength = state.MaxListLength
	maxPruneBytes  = 1 << 20
	// maxSliceBytes bounds the uncompressed chunks that a pass holds in memory.
	maxSliceBytes = 128 << 20
)

// errPurgeKeepsLostShard ends a pass that has done everything but finish its purge.
var errPurgeKeepsLostShard = errors.New("a shard of a lost pack may have purged content, and retained generations need that pack; " +
	"delete the files that verify lists, and purge the generations that have them")

// A pass collects one workspace once.
type pass struct {
	*Collector
	workspaceID id.Workspace
	limits      limits
	inventory   *state.Inventory
	freedBytes  int64
	// keepsSparsePack says that the plan keeps a pack only because other workspaces share it.
	keepsSparsePack bool
	// keepsLostShard says that the plan keeps a lost pack of which a member has a shard, and which may have an unmarked chunk.
	keepsLostShard bool
}

func (c *Collector) runPass(ctx context.Context, workspaceID id.Workspace, isForced bool) (freedBytes int64, err error) {
	p := &pass{Collector: c, workspaceID: workspaceID, limits: c.limits}
	if isForced {
		p.limits = limits{rate.NewLimiter(rate.Inf, 0), rate.NewLimiter(rate.Inf, 0)}
	}
	expiry, err := p.planExpiry(ctx, isForced)
	if apierror.HasCode(err, apierror.NotFound) || err == nil && expiry.IsIdle && !isForced {
		return 0, nil // The workspace was purged, or another node has collected it.
	}
	if err == nil {
		err = p.run(ctx, expiry)
	}
	switch {
	case err != nil:
		passCounter.WithLabelValues("failed").Inc()
	case expiry.Finish.IsFull:
		passCounter.WithLabelValues("full").Inc()
	default:
		passCounter.WithLabelValues("compaction").Inc()
	}
	return p.freedBytes, err
}

func (p *pass) planExpiry(ctx context.Context, isForced bool) (expiry state.Expiry, err error) {
	// Any snapshot is safe, but the work that is based on an old one would be refused.
	index, err := p.replica.ReadIndex(ctx)
	if err == nil {
		err = p.replica.WaitApplied(ctx, index)
	}
	if err == nil {
		err = p.replica.ReadState(func(view *state.View) (err error) {
			expiry, err = view.PlanExpiry(p.workspaceID, isForced)
			return err
		})
	}
	return expiry, err
}

func (p *pass) run(ctx context.Context, expiry state.Expiry) error {
	for generations := range slices.Chunk(expiry.Generations, commandLength) {
		operation := &pb.ExpireGenerations{WorkspaceId: p.workspaceID.Bytes(), Generations: generations}
		if err := p.submit(ctx, &pb.Command{Operation: &pb.Command_ExpireGenerations{ExpireGenerations: operation}}); err != nil {
			return err
		}
		prunedCounter.Add(float64(len(generations)))
	}
	marks, err := p.markAndPrune(ctx, expiry.Finish.IsFull, expiry.Finish.PaidDebt.GetAbortedStageCount() > 0)
	if err != nil {
		return err
	}
	if p.inventory.PurgeIndex != expiry.PurgeIndex {
		return apierror.New(apierror.Busy, "a purge started or finished during the pass")
	}
	rounds, err := p.planCompaction(ctx, marks)
	if err != nil {
		return err
	}
	if err := p.compactRounds(ctx, rounds); err != nil {
		return err
	}
	// Nothing tells this workspace when the others release that pack, so it stays in the collection queue.
	if p.keepsSparsePack && expiry.Finish.IsFull && expiry.Finish.GarbageClock == nil {
		expiry.Finish.GarbageClock, expiry.IsIdle = &expiry.Finish.SnapshotClock, false
	}
	if expiry.Finish.IsSettled = !p.keepsSparsePack && !p.keepsLostShard; !expiry.IsIdle {
		err = p.submit(ctx, &pb.Command{Operation: &pb.Command_FinishCollection{FinishCollection: expiry.Finish}})
	}
	if err == nil && expiry.PurgeIndex != 0 && p.keepsLostShard {
		return errPurgeKeepsLostShard
	}
	// A stage that is older than the purge keeps sources out of the inventory.
	if err == nil && expiry.PurgeIndex != 0 && p.inventory.SweepIndex > expiry.PurgeIndex && !expiry.IsTruncated {
		err = p.submit(ctx, newFinishPurge(p.workspaceID, expiry.PurgeIndex))
	}
	return err
}

// submit returns once this node has applied the command.
func (p *pass) submit(ctx context.Context, command *pb.Command) error {
	if err := p.limits.commands.Wait(ctx); err != nil {
		return err
	}
	result, err := p.replica.Submit(ctx, command)
	if err != nil {
		return err
	}
	return p.replica.WaitApplied(ctx, result.GetIndex())
}

// markAndPrune sets p.inventory and returns the marks of the same snapshot.
func (p *pass) markAndPrune(ctx context.Context, isFull, hasAbortedStages bool) (*markSet, error) {
	for {
		marks, garbage, membership := newMarkSet(isFull), &state.Garbage{}, p.replica.GetMembership()
		if err := p.replica.ReadState(func(view *state.View) (err error) {
			if p.inventory, err = view.ReadInventory(p.workspaceID); err != nil {
				return err
			}
			if !isFull {
				return view.MarkHead(ctx, p.workspaceID, marks.add)
			}
			if garbage, err = view.MarkRetained(ctx, p.workspaceID, marks.add); err != nil {
				return err
			}
			return view.MarkInherited(ctx, p.workspaceID, membership, marks.addInherited)
		}); err != nil {
			return nil, err
		}
		for _, keys := range splitPrunedKeys(garbage.Keys, hasAbortedStages) {
			operation := &pb.PruneRecords{WorkspaceId: p.workspaceID.Bytes(), Keys: keys, OldestGeneration: garbage.OldestGeneration}
			if err := p.submit(ctx, &pb.Command{Operation: &pb.Command_PruneRecords{PruneRecords: operation}}); err != nil {
				return nil, err
			}
			prunedCounter.Add(float64(len(keys)))
		}
		if !garbage.IsTruncated {
			return marks, nil
		}
	}
}

// splitPrunedKeys returns the keys of each PruneRecords command, in order.
func splitPrunedKeys(keys [][]byte, hasAbortedStages bool) [][][]byte {
	if !hasAbortedStages {
		return slices.Collect(slices.Chunk(keys, commandLength))
	}
	return splitBySize(keys, maxPruneBytes, func(key []byte) int { return max(len(key), maxPruneBytes/maxPruneLength) })
}

// compact copies the live chunks of the sources into new packs, and then removes the sources.
// The head's chunks get their own packs, in path order, so that a cold mount reads no history.
func (p *pass) compact(ctx context.Context, sources []*source, upload uploadFunc) (err error) {
	var added []*pb.Pack
	defer func() {
		if failed, ok := errors.AsType[*packclient.UploadError](err); ok {
			added = append(added, failed.Packs...)
		}
		if err != nil {
			p.dropUploads(ctx, added)
		}
	}()
	for _, refs := range orderChunks(sources) {
		for _, slice := range splitBySize(refs, maxSliceBytes, func(ref chunk.Ref) int { return ref.Size }) {
			packs, err := p.copyChunks(ctx, slice, upload)
			if err != nil {
				return err
			}
			added = append(added, packs...)
		}
	}
	for sources := range slices.Chunk(sources, commandLength) {
		if err := p.swapSources(ctx, added, sources); err != nil {
			return err
		}
		added = nil
	}
	return nil
}

// dropUploads lets the next sweep delete the packs of a failed round, which would fill nearly full disks until their receipts expire.
// Apply spares a pack that has reached the catalog.
func (p *pass) dropUploads(ctx context.Context, records []*pb.Pack) {
	for records := range slices.Chunk(records, commandLength) {
		drop := &pb.DropUploads{}
		for _, record := range records {
			drop.Layouts = append(drop.Layouts, &pb.UploadedLayout{PackId: record.GetId(), LayoutId: record.GetLayoutId()})
		}
		_ = p.submit(ctx, &pb.Command{Operation: &pb.Command_DropUploads{DropUploads: drop}}) // Otherwise they expire.
	}
}

func (p *pass) copyChunks(ctx context.Context, refs []chunk.Ref, upload uploadFunc) ([]*pb.Pack, error) {
	size := 0
	for _, ref := range refs {
		size += ref.Size
	}
	if err := p.limits.copiedBytes.WaitN(ctx, size); err != nil {
		return nil, err
	}
	if err := p.copySlots.Acquire(ctx, int64(size)); err != nil {
		return nil, err
	}
	defer p.copySlots.Release(int64(size))
	buffer, contents := make([]byte, size), make(map[chunk.Hash][]byte, len(refs))
	for _, ref := range refs {
		contents[ref.Hash], buffer = buffer[:ref.Size], buffer[ref.Size:]
	}
	if err := p.chunks.ReadChunks(ctx, p.workspaceID, p.inventory.Index, refs, func(hash chunk.Hash, data []byte) error {
		copy(contents[hash], data)
		return nil
	}); err != nil {
		return nil, err
	}
	ctx, cancel := packclient.WithInventory(ctx, p.workspaceID, p.inventory.Index)
	defer cancel(nil)
	return upload(packclient.WithOwner(ctx, p.workspaceID.Bytes()), refs, func(index int, _ []byte) ([]byte, error) { return contents[refs[index].Hash], nil })
}

func (p *pass) swapSources(ctx context.Context, added []*pb.Pack, sources []*source) error {
	operation := &pb.CompactWorkspace{
		WorkspaceId: p.workspaceID.Bytes(), CompactionEpoch: p.inventory.CompactionEpoch, SweepIndex: p.inventory.SweepIndex, AddedPacks: added,
	}
	var removedBytes, writtenBytes int64
	for _, record := range added {
		writtenBytes += record.GetSize()
	}
	for _, source := range sources {
		if source.pack == nil {
			operation.RemovedInlineHashes = append(operation.RemovedInlineHashes, source.inlineHash[:])
		} else {
			operation.RemovedPackIds = append(operation.RemovedPackIds, source.pack.GetPack().GetId())
		}
		if !source.isShared() {
			removedBytes += source.storedBytes
		}
	}
	if err := p.submit(ctx, &pb.Command{Operation: &pb.Command_CompactWorkspace{CompactWorkspace: operation}}); err != nil {
		return err
	}
	p.inventory.CompactionEpoch++
	p.freedBytes += removedBytes - writtenBytes
	byteCounter.WithLabelValues("removed").Add(float64(removedBytes))
	byteCounter.WithLabelValues("written").Add(float64(writtenBytes))
	return nil
}
