package fetch

import (
	"context"
	"fmt"
	"time"

	"github.com/jellydator/ttlcache/v3"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// memoryManifestTTL bounds how long the paths of a purged generation stay in memory.
	memoryManifestTTL = time.Minute
	// An estimate of the memory of a manifest.
	memoryBytesPerEntry, memoryBytesPerManifest = 256, 4096
	contentBytesPerMemoryByte                   = 8192
)

// MemoryManifests reads manifests for a process without a cache directory. It retains the last one of each workspace in memory,
// so that the next one costs only the difference. The digest decides whether a retained manifest is of use.
type MemoryManifests struct {
	cells    *cellclient.Set
	maxBytes int64
	trees    *ttlcache.Cache[id.Workspace, generationTree]
	// loadingBytes bounds the manifests that are being read whole.
	loadingBytes *semaphore.Weighted
	// readSlots admits one call of each workspace to the network, so that the others find a manifest near theirs.
	readSlots *keyedsemaphore.Semaphore[id.Workspace]
}

type generationTree struct {
	generation manifest.Generation
	tree       manifest.Tree
}

func estimateMemoryBytes(entryCount, totalBytes int64) int64 {
	return memoryBytesPerManifest + entryCount*memoryBytesPerEntry + totalBytes/contentBytesPerMemoryByte
}

// EstimateMemoryBytes returns the size of the requested manifest in memory.
func (r Request) EstimateMemoryBytes() int64 { return estimateMemoryBytes(r.EntryCount, r.TotalBytes) }

// GetMaxRetainedBytes returns the memory in which a MemoryManifests retains manifests between calls.
func GetMaxRetainedBytes() int64 { return memorylimit.GetBudget(5, 64<<20, 1<<30) }

// NewMemoryManifests returns an empty MemoryManifests.
func NewMemoryManifests(cells *cellclient.Set) *MemoryManifests {
	maxBytes := GetMaxRetainedBytes()
	readSlots := keyedsemaphore.New[id.Workspace](1)
	return &MemoryManifests{cells: cells, maxBytes: maxBytes, loadingBytes: semaphore.NewWeighted(maxBytes), readSlots: readSlots, trees: ttlcache.New(
		ttlcache.WithTTL[id.Workspace, generationTree](memoryManifestTTL), ttlcache.WithDisableTouchOnHit[id.Workspace, generationTree](),
		ttlcache.WithMaxCost(uint64(maxBytes), func(item ttlcache.CostItem[id.Workspace, generationTree]) uint64 {
			return uint64(estimateMemoryBytes(int64(item.Value.tree.Len()), item.Value.tree.TotalBytes()))
		}),
	)}
}

// Run frees the expired manifests until ctx ends.
func (m *MemoryManifests) Run(ctx context.Context) {
	for ticks := time.Tick(memoryManifestTTL / 10); ; m.trees.DeleteExpired() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (m *MemoryManifests) getRetained(workspaceID id.Workspace) generationTree {
	if item := m.trees.Get(workspaceID); item != nil {
		return item.Value()
	}
	return generationTree{}
}

// GetCachedGeneration returns the generation of the workspace's retained manifest, or 0.
func (m *MemoryManifests) GetCachedGeneration(workspaceID id.Workspace) manifest.Generation {
	return m.getRetained(workspaceID).generation
}

// ReadTree is as Fetcher.ReadTree.
func (m *MemoryManifests) ReadTree(ctx context.Context, request Request) (manifest.Tree, error) {
	progress.From(ctx).Enter(progress.PhaseManifest)
	cell, err := m.cells.FindByID(request.WorkspaceID.Bytes())
	if err != nil {
		return manifest.Tree{}, err
	}
	retained := m.getRetained(request.WorkspaceID)
	if needsRead(request, retained) {
		release, err := m.readSlots.Acquire(ctx, request.WorkspaceID, 1)
		if err != nil {
			return manifest.Tree{}, err
		}
		defer release()
		retained = m.getRetained(request.WorkspaceID)
	}
	tree, err := updateTree(ctx, cell.Storage, request, retained)
	if err != nil {
		tree, err = m.readWholeTree(ctx, cell.Storage, request)
	}
	if err != nil {
		return manifest.Tree{}, fmt.Errorf("read the manifest of generation %d: %w", request.Generation, err)
	}
	if err := tree.Validate(retained.tree); err != nil {
		return tree, request.checkOrphans(err) // Only valid manifests are retained.
	}
	m.trees.Set(request.WorkspaceID, generationTree{request.Generation, tree}, ttlcache.DefaultTTL)
	return tree, nil
}

// needsRead reports whether request and base together lack a part of the manifest.
func needsRead(request Request, base generationTree) bool {
	hasDifference := request.CatchUp != nil && (request.CatchUpFrom == 0 || request.CatchUpFrom == base.generation)
	return base.generation != request.Generation && !hasDifference
}

// updateTree fails if base is missing, was collected, or belongs to a history that storage has lost.
func updateTree(ctx context.Context, storage *storageclient.Client, request Request, base generationTree) (_ manifest.Tree, err error) {
	var page *pb.ManifestPage
	switch {
	case base.generation == request.Generation:
	case request.CatchUp != nil && request.CatchUpFrom == 0:
		page, base.tree = request.CatchUp, manifest.Tree{}.WithKey(request.DigestKey)
	case request.CatchUp != nil && request.CatchUpFrom == base.generation:
		page = request.CatchUp
	case base.generation == 0:
		return manifest.Tree{}, errDigestMismatch
	default:
		if page, err = storage.ReadManifest(ctx, &pb.ReadManifestRequest{
			MinIndex: request.MinIndex, WorkspaceId: request.WorkspaceID.Bytes(), FromGeneration: uint64(base.generation), ToGeneration: uint64(request.Generation),
		}); err != nil {
			return manifest.Tree{}, err
		}
	}
	changes, err := parseEntries(page.GetEntries())
	if err != nil {
		return manifest.Tree{}, err
	}
	tree := base.tree.Apply(changes)
	return tree, request.checkTree(tree)
}

func (m *MemoryManifests) readWholeTree(ctx context.Context, storage *storageclient.Client, request Request) (manifest.Tree, error) {
	byteCount := min(request.EstimateMemoryBytes(), m.maxBytes)
	if err := m.loadingBytes.Acquire(ctx, byteCount); err != nil {
		return manifest.Tree{}, err
	}
	defer m.loadingBytes.Release(byteCount)
	ctx, finishLoad, err := memorylimit.GetHeap().BeginNewWork(ctx, request.estimateGrowth(manifest.Tree{}, minTreeBytesPerEntry), manifestSubject)
	if err != nil {
		return manifest.Tree{}, err
	}
	tree, _, err := storage.ReadTree(ctx, storageclient.TreeRequest{
		WorkspaceID: request.WorkspaceID, Generation: request.Generation, MinIndex: request.MinIndex, EntryCount: request.EntryCount, DigestKey: request.DigestKey,
	})
	if err = finishLoad(err); err != nil {
		return manifest.Tree{}, err
	}
	return tree, request.checkTree(tree)
}
