package state

import (
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// chunkOrigins checks rule 3 for one batch. A chunk is safe from collection if the delta or its stage
// carries it, inline or in a pack, or if it is in the file that the change replaces or in a pinned source.
//
// The contents of packs are not replicated state, so apply can only check that the packs could
// hold the remaining chunks. Before it proposes, the leader checks that they do: see ListPackedChunks.
type chunkOrigins struct {
	// rows reads only sources, so that its lookups are adjacent too. They are in the stage's parent, if it has one.
	rows  *rowReader
	mount *pb.MountRecord
	stage *pb.StageRecord
	delta *pb.Delta
	// known holds the chunks that have an origin or are in packed.
	known       map[chunk.Hash]bool
	readSources map[sourceKey]bool
	// packed lists the chunks that must be in the packs, and firstPackedPath is the file of the first.
	packed          []chunk.Hash
	firstPackedPath string
}

type sourceKey struct {
	generation uint64
	path       string
}

// openChunkOrigins returns a value that the caller closes.
func (s *store) openChunkOrigins(workspace *pb.WorkspaceRecord, mount *pb.MountRecord, stage *pb.StageRecord, delta *pb.Delta) *chunkOrigins {
	if parent := stage.GetParent(); parent != nil {
		workspace = s.getWorkspace(parent.SourceId)
	}
	o := &chunkOrigins{
		rows: s.openRows(workspace), mount: mount, stage: stage, delta: delta,
		known: make(map[chunk.Hash]bool, len(delta.GetChanges())), readSources: map[sourceKey]bool{},
	}
	for _, inline := range delta.GetInlineChunks() {
		o.known[chunk.Hash(inline.Hash)] = true
	}
	return o
}

func (o *chunkOrigins) close() { o.rows.close() }

func (o *chunkOrigins) addRow(version row) {
	for hashes := version.GetEntry().GetChunks(); len(hashes) > 0; hashes = hashes[chunk.HashSize:] {
		o.known[chunk.Hash(hashes)] = true
	}
}

func (o *chunkOrigins) addChange(entry manifest.Entry, replaced row, sources []*pb.Source) error {
	o.addRow(replaced)
	for _, source := range sources {
		key := sourceKey{cmp.Or(source.Generation, o.mount.GetGeneration()), string(source.Path)}
		if o.readSources[key] {
			continue
		}
		if !o.isPinned(key.generation) {
			return apierror.New(apierror.BaseExpired, "%q reuses chunks of %.200q in generation %d, which the mount does not pin", entry.Path, key.path, key.generation)
		}
		o.readSources[key] = true
		o.addRow(o.rows.findVersion(key.path, key.generation))
	}
	for _, hash := range entry.Chunks {
		if o.known[hash] {
			continue
		}
		if !o.isStagedInline(hash) {
			o.packed, o.firstPackedPath = append(o.packed, hash), cmp.Or(o.firstPackedPath, entry.Path)
		}
		o.known[hash] = true
	}
	return nil
}

func (o *chunkOrigins) isPinned(generation uint64) bool {
	if o.mount == nil {
		return generation != 0 && generation == o.stage.GetParent().GetGeneration()
	}
	return generation == o.mount.Generation || generation == o.mount.SourceGeneration ||
		pinsCommitsOf(o.mount, o.rows.getGeneration(o.rows.workspace, generation).GetMountId())
}

// isStagedInline relies on collection sparing everything that was written since the oldest open stage began.
func (o *chunkOrigins) isStagedInline(hash chunk.Hash) bool {
	return o.stage.GetHasInlineChunks() && decodeNumber(o.rows.get(makeKey(tableInlineChunk, o.stage.WorkspaceId, hash[:]))) >= o.stage.Number
}

func (o *chunkOrigins) checkPackCapacity() error {
	capacity := 0
	for _, pack := range o.delta.GetPacks() {
		capacity += int(pack.ChunkCount)
	}
	if len(o.packed) > capacity && len(o.stage.GetPackIds()) == 0 {
		return apierror.New(apierror.InvalidArgument, "%d chunk(s), starting with %s of %q, are neither inline nor in a source, and the packs hold %d",
			len(o.packed), o.packed[0], o.firstPackedPath, capacity)
	}
	return nil
}

// ListPackedChunks returns the chunks of the command's delta that have no origin but a pack, and the packs
// that must hold them. It returns no chunks if there are no packs, or if apply will not use the delta.
func (v *View) ListPackedChunks(command *pb.Command) (hashes []chunk.Hash, packs []*pb.Pack, err error) {
	defer catchFailure(&err)
	delta, staged := GetDelta(command), command.GetStageDelta()
	var stage *pb.StageRecord
	if staged != nil {
		stage = v.getStage(staged.StageId)
		if staged.BatchIndex < stage.GetBatchCount() || staged.BatchIndex > 0 && stage == nil {
			return nil, nil, nil
		}
	}
	for _, pack := range delta.GetPacks() {
		// A pack that is already in the catalog may have been re-encoded.
		packs = append(packs, cmp.Or(v.getPack(pack.Id).GetPack(), pack))
	}
	for _, packID := range slices.Backward(stage.GetPackIds()) { // The newest packs have most of the chunks.
		packs = append(packs, v.getPack(packID).GetPack())
	}
	if len(packs) == 0 || v.get(makeKey(tableResult, command.GetRequestId())) != nil || slices.ContainsFunc(delta.GetPacks(), v.isUploadExpired) {
		return nil, nil, nil
	}
	return v.listPackedChunks(command, stage), packs, nil
}

// isUploadExpired reports whether the pack's files may be gone, and apply will refuse it.
func (v *View) isUploadExpired(pack *pb.Pack) bool {
	horizon := getUploadHorizon(v.getGlobal())
	hasReceipt := slices.ContainsFunc(pack.Shards, func(shard *pb.Shard) bool { return shard.StoredClock >= horizon })
	return v.getPack(pack.Id) == nil && (!hasReceipt || v.get(makeKey(tableDroppedLayout, pack.LayoutId)) != nil)
}

// listPackedChunks leaves every refusal to apply, which records it.
func (v *View) listPackedChunks(command *pb.Command, stage *pb.StageRecord) []chunk.Hash {
	delta, staged := GetDelta(command), command.GetStageDelta()
	entries, err := parseDelta(delta, "")
	if err != nil {
		return nil
	}
	workspace := &pb.WorkspaceRecord{Id: stage.GetWorkspaceId()}
	var mount *pb.MountRecord
	if mountID := cmp.Or(string(staged.GetMountId()), string(command.GetCommit().GetMountId())); mountID != "" {
		if mount = v.getMount([]byte(mountID)); mount == nil {
			return nil
		}
		workspace = v.getWorkspace(mount.WorkspaceId)
	}
	rows := v.openRows(workspace)
	defer rows.close()
	origins := v.openChunkOrigins(workspace, mount, stage, delta)
	defer origins.close()
	for i, entry := range entries {
		var replaced row
		if change := delta.Changes[i]; mount != nil && len(entry.Chunks) > 0 {
			base := cmp.Or(change.BaseGeneration, mount.Generation)
			replaced = rows.findVersion(entry.Path, newestGeneration)
			isChanged := replaced.getContentGeneration() > base
			if change.IsTimeOnly || isChanged && change.Role == pb.ChangeRole_CHANGE_ROLE_REGENERABLE {
				continue // Apply saves no chunk of this change.
			} else if isChanged || base > workspace.Head {
				return nil
			}
		}
		if err := origins.addChange(entry, replaced, delta.Changes[i].Sources); err != nil {
			return nil
		}
	}
	return origins.packed
}
