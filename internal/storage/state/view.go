package state

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// maxPageLength bounds the elements of a response that lists workspaces, generations or mounts.
const maxPageLength = 1000

// maxPageBytes ends a page early.
const maxPageBytes = 1 << 20

// View reads one consistent state. It ignores min_index, for which its creator waits.
// It is not safe for concurrent use. What it returns belongs to the caller.
type View struct {
	store
	chunkOwners [][]byte
	// deltaCache may be nil.
	deltaCache *DeltaCache
}

// NewView returns a view of reader, which must not change, such as a Pebble snapshot.
func NewView(reader pebble.Reader) *View {
	return &View{store: store{reader: reader, counts: &accessCounts{}}}
}

// GetGlobal returns the index and clock of the last applied command, and the settings.
func (v *View) GetGlobal() (_ *pb.GlobalRecord, err error) {
	defer catchFailure(&err)
	return v.getGlobal(), nil
}

// GetUploadHorizon returns the stored_clock below which no receipt is accepted, now or later.
func (v *View) GetUploadHorizon() (_ int64, err error) {
	defer catchFailure(&err)
	return getUploadHorizon(v.getGlobal()), nil
}

// GetWorkspace returns the live workspace with the requested name.
func (v *View) GetWorkspace(request *pb.GetWorkspaceRequest) (_ *pb.WorkspaceInfo, err error) {
	defer catchFailure(&err)
	workspace, err := v.findWorkspace(request.GetWorkspace())
	if err != nil {
		return nil, err
	}
	info := v.describeWithLabels(workspace)
	if len(workspace.ForkMerges) > 0 {
		info.ForkSource = proto.CloneOf(info.ForkSource)
	}
	for _, merge := range workspace.ForkMerges {
		info.ForkSource.MergeGenerations = append(info.ForkSource.MergeGenerations, merge.LastGeneration)
	}
	return info, nil
}

// GetWorkspaceName returns "" for a workspace that no longer exists.
func (v *View) GetWorkspaceName(workspaceID []byte) (_ string, err error) {
	defer catchFailure(&err)
	return v.getWorkspace(workspaceID).GetName(), nil
}

// ListOpenMounts returns one page of the open mounts, by ID.
func (v *View) ListOpenMounts(request *pb.ListOpenMountsRequest) (_ *pb.ListOpenMountsResponse, err error) {
	defer catchFailure(&err)
	response := &pb.ListOpenMountsResponse{}
	var page pageBudget
	for _, value := range v.scan(makeKey(tableMount), getSuccessor(request.GetAfter())) {
		mount := decodeRecord[pb.MountRecord](value)
		if response.More = !page.add(mount, maxPageLength); response.More {
			break
		}
		response.Mounts = append(response.Mounts, &pb.OpenMountInfo{
			MountId: mount.Id, Executor: mount.Session, Workspace: v.getWorkspace(mount.WorkspaceId).GetName(),
			Generation: mount.Generation, OpenedNs: mount.OpenedNs, Labels: mount.Labels,
		})
	}
	return response, nil
}

// LookupRequest returns the result that is recorded under the command's request_key.
func (v *View) LookupRequest(request *pb.LookupRequestRequest) (_ *pb.LookupRequestResponse, err error) {
	defer catchFailure(&err)
	if create := request.GetCommand().GetCreateWorkspace(); create != nil {
		if err := v.checkCell(create.Name); err != nil {
			return nil, err
		}
	}
	global := v.getGlobal()
	response := &pb.LookupRequestResponse{Result: v.findKeyedResult(global, request.GetCommand())}
	if response.Result != nil {
		response.Result.Index, response.Result.Clock = global.Index, global.Clock
	}
	return response, nil
}

// A page of the log of a path ends after maxLogSteps, and can then be empty. A step is one changed path of a generation.
const maxLogSteps, stepsPerGeneration = 1 << 20, 256

// ReadLog returns one page of the retained generations, newest first.
func (v *View) ReadLog(request *pb.ReadLogRequest) (_ *pb.ReadLogResponse, err error) {
	defer catchFailure(&err)
	workspace, err := v.findWorkspace(request.GetWorkspace())
	if err := cmp.Or(err, validatePathOrRoot(request.GetPath())); err != nil {
		return nil, err
	}
	rows := v.openRows(workspace)
	defer rows.close()
	response := &pb.ReadLogResponse{}
	if request.BeforeGeneration > 0 {
		response.CollectedGenerationId = v.get(makeSurvivorKey(workspace.Id, request.BeforeGeneration-1))
	}
	page, remainingSteps := pageBudget{}, maxLogSteps
	limit := int(min(cmp.Or(request.Limit, maxPageLength), maxPageLength))
	end := encodeNumber(cmp.Or(request.BeforeGeneration, math.MaxUint64))
	for _, value := range v.scanBackward(makeKey(tableGeneration, workspace.Id), end) {
		record := decodeRecord[pb.GenerationRecord](value)
		if record.Info.Generation < workspace.PurgedBefore {
			break
		}
		hasSteps := remainingSteps > 0
		if remainingSteps -= stepsPerGeneration; hasSteps && len(request.Path) > 0 && !rows.hasChanged(record, string(request.Path), &remainingSteps) {
			continue
		}
		if !hasSteps || !page.add(record.Info, limit) {
			response.NextGeneration = record.Info.Generation + 1
			break
		}
		response.Generations = append(response.Generations, record.Info)
	}
	return response, nil
}

// hasChanged reports whether the generation changed directory or one of its descendants. It subtracts the paths that it reads from remainingSteps.
func (r *rowReader) hasChanged(record *pb.GenerationRecord, directory string, remainingSteps *int) (isChanged bool) {
	generation := record.Info.Generation
	if generation == 1 {
		return r.findVersion(directory, generation).getKind() != manifest.Absent
	}
	r.visitChangedPaths(r.workspace, record, func(path []byte) bool {
		*remainingSteps--
		isChanged = manifest.IsWithin(string(path), directory) && r.findVersion(string(path), generation).generation == generation
		return !isChanged
	})
	return isChanged
}

// GetInlineChunk returns the encoded chunk, or nil if neither the workspace nor one of its bases has it inline.
func (v *View) GetInlineChunk(workspaceID id.Workspace, hash chunk.Hash) (_ []byte, err error) {
	defer catchFailure(&err)
	return v.getInlineChunk(v.listChunkOwners(workspaceID), hash[:]), nil
}

// listChunkOwners returns the IDs of the workspace and its bases. It remembers its last answer.
func (v *View) listChunkOwners(workspaceID id.Workspace) [][]byte {
	if v.chunkOwners == nil || id.Workspace(v.chunkOwners[0]) != workspaceID {
		v.chunkOwners = listLayerIDs(cmp.Or(v.getWorkspace(workspaceID.Bytes()), &pb.WorkspaceRecord{Id: workspaceID.Bytes()}))
	}
	return v.chunkOwners
}

// ListInlineHashes returns the set of the inline chunks of the workspace and its bases, which compaction keeps small.
func (v *View) ListInlineHashes(workspaceID id.Workspace) (_ map[chunk.Hash]bool, err error) {
	defer catchFailure(&err)
	hashes := map[chunk.Hash]bool{}
	for _, ownerID := range v.listChunkOwners(workspaceID) {
		for hash := range v.scan(makeKey(tableInlineChunk, ownerID), nil) {
			hashes[chunk.Hash(hash)] = true
		}
	}
	return hashes, nil
}

func (s *store) getInlineChunk(ownerIDs [][]byte, hash []byte) []byte {
	for _, ownerID := range ownerIDs {
		if value := s.get(makeKey(tableInlineChunk, ownerID, hash)); value != nil {
			return value[8:]
		}
	}
	return nil
}

// ListWorkspacePacks returns the distinct packs of the workspace, its open stages and its bases. An unknown workspace has none.
// It omits lost parts, in which no search can find a chunk.
func (v *View) ListWorkspacePacks(workspaceID id.Workspace) (_ []*pb.Pack, err error) {
	defer catchFailure(&err)
	return slices.DeleteFunc(v.listReferencedPacks(workspaceID), (*pb.Pack).GetIsLostPart), nil
}

// ListLostParts returns the records that ListWorkspacePacks omits.
func (v *View) ListLostParts(workspaceID id.Workspace) (_ []*pb.Pack, err error) {
	defer catchFailure(&err)
	return slices.DeleteFunc(v.listReferencedPacks(workspaceID), func(record *pb.Pack) bool { return !record.GetIsLostPart() }), nil
}

func (v *View) listReferencedPacks(workspaceID id.Workspace) (packs []*pb.Pack) {
	isListed := map[id.Pack]bool{}
	for _, ownerID := range v.listChunkOwners(workspaceID) {
		for packID := range v.scan(makeKey(tablePackReference, ownerID), nil) {
			if !isListed[id.Pack(packID)] {
				isListed[id.Pack(packID)], packs = true, append(packs, v.getPack(packID).GetPack())
			}
		}
	}
	return packs
}

// GetPack returns nil if the pack is not in the catalog.
func (v *View) GetPack(packID id.Pack) (_ *pb.Pack, err error) {
	defer catchFailure(&err)
	return v.getPack(packID.Bytes()).GetPack(), nil
}

// ListPacks returns up to limit packs of the catalog whose IDs follow after. The zero ID starts at the first.
func (v *View) ListPacks(after id.Pack, limit int) (packs []*pb.Pack, err error) {
	defer catchFailure(&err)
	var start []byte
	if !after.IsZero() {
		start = getSuccessor(after.Bytes())
	}
	for _, value := range v.scan(makeKey(tablePack), start) {
		if len(packs) >= limit {
			break
		}
		packs = append(packs, decodeRecord[pb.PackRecord](value).Pack)
	}
	return packs, nil
}

// IsLayoutDropped reports whether the layout left the catalog since the upload horizon.
// If so, a node may delete its files whatever their stored_clock.
func (v *View) IsLayoutDropped(layoutID id.Layout) (_ bool, err error) {
	defer catchFailure(&err)
	value := v.get(makeKey(tableDroppedLayout, layoutID.Bytes()))
	return value != nil && decodeClock(value) >= getUploadHorizon(v.getGlobal()), nil
}

// VisitGenerations calls visit for each retained generation, oldest first, until it fails.
func (v *View) VisitGenerations(workspaceID id.Workspace, visit func(*pb.GenerationInfo) error) (err error) {
	defer catchFailure(&err)
	first := encodeNumber(v.getWorkspace(workspaceID.Bytes()).GetPurgedBefore())
	for _, value := range v.scan(makeKey(tableGeneration, workspaceID.Bytes()), first) {
		if err := visit(decodeRecord[pb.GenerationRecord](value).Info); err != nil {
			return err
		}
	}
	return nil
}
