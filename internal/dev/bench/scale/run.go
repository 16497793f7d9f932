package scale

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	commitShare = 0.7
	// conflictShare of the commits write a file that has changed since their mount, if there is one.
	conflictShare  = 0.01
	maxCommitFiles = 5
	// maxDifferenceInlineBytes is what the leader sends with a mount.
	maxDifferenceInlineBytes = 1 << 20
)

// A run is one mount and at most one commit.
type run struct {
	executor       *executor
	workspaceIndex int
	// fileCount is 0 for a run that only reads.
	fileCount     int
	isConflicting bool
	seed          uint64

	// openMount sets these.
	mountID     id.Mount
	workspaceID id.Workspace
	generation  uint64
}

// planRun draws a run on a Zipf-distributed workspace. As with locate, a workspace is on as many executors as its share of the traffic needs.
func (b *benchmark) planRun(random *rand.Rand) *run {
	weightSum := b.cumulativeWeights[b.WorkspaceCount-1]
	index, _ := slices.BinarySearch(b.cumulativeWeights, random.Float64()*weightSum)
	holderCount := 1 + int(float64(b.ExecutorCount)/(float64(index+1)*weightSum))
	firstHolder := rand.New(rand.NewPCG(b.Seed, uint64(index))).IntN(b.ExecutorCount)
	r := &run{executor: b.executors[(firstHolder+random.IntN(holderCount))%b.ExecutorCount], workspaceIndex: index, seed: random.Uint64()}
	if random.Float64() < commitShare {
		r.fileCount, r.isConflicting = 1+random.IntN(maxCommitFiles), random.Float64() < conflictShare
	}
	return r
}

// openMount pins the head of the workspace name. The caller closes r.mountID unless it fails.
func (r *run) openMount(ctx context.Context, name string, cachedGeneration uint64) (*pb.ProposeResponse, error) {
	r.mountID = id.New[id.Mount]()
	r.executor.session.Hold(r.mountID)
	response, err := r.executor.propose(ctx, &pb.ProposeRequest{
		Command:           &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{MountId: r.mountID.Bytes(), Workspace: name}}},
		CachedWorkspaceId: r.workspaceID.Bytes(), CachedGeneration: cachedGeneration,
	})
	if err != nil {
		r.close()
		return nil, fmt.Errorf("mount %s: %w", name, err)
	}
	r.generation = response.GetResult().GetGeneration().GetGeneration()
	return response, nil
}

func (r *run) close() { r.executor.session.CloseMount(r.mountID) }

// startRun mounts the run's workspace, and reads the difference from the executor's cached generation. Each executor starts with the first one.
func (b *benchmark) startRun(ctx context.Context, r *run) (differenceRowCount int, _ error) {
	model, name := &b.workspaces[r.workspaceIndex], b.getWorkspaceName(r.workspaceIndex)
	cachedGeneration := cmp.Or(r.executor.getCachedGeneration(r.workspaceIndex, math.MaxUint64), model.firstGeneration)
	acknowledgedGeneration := model.getAcknowledgedGeneration()
	r.workspaceID = b.getWorkspaceID(r.workspaceIndex)
	response, err := r.openMount(ctx, name, cachedGeneration)
	if err != nil {
		return 0, err
	}
	if r.generation < acknowledgedGeneration {
		b.violations.add("workspace %s: a mount got generation %d after generation %d was acknowledged", name, r.generation, acknowledgedGeneration)
	}
	page := response.GetCatchUp()
	if page == nil && r.generation != cachedGeneration {
		release, err := r.executor.manifestSlots.Acquire(ctx, r.workspaceIndex, 1)
		if err != nil {
			r.close()
			return 0, err
		}
		defer release()
		cachedGeneration = max(cachedGeneration, r.executor.getCachedGeneration(r.workspaceIndex, r.generation))
	}
	if page == nil && r.generation != cachedGeneration {
		if page, err = r.executor.storage.ReadManifest(ctx, &pb.ReadManifestRequest{
			MinIndex: response.GetResult().GetIndex(), WorkspaceId: r.workspaceID.Bytes(), FromGeneration: cachedGeneration, ToGeneration: r.generation,
			MaxInlineBytes: maxDifferenceInlineBytes,
		}); err != nil {
			r.close()
			return 0, fmt.Errorf("read the difference of %s: %w", name, err)
		}
	}
	sum, err := sumDifference(page)
	if err != nil {
		b.violations.add("workspace %s: %v", name, err)
	}
	digest := response.GetResult().GetGeneration().GetDigest()
	model.addMount(mountRecord{cachedGeneration: cachedGeneration, generation: r.generation, digest: digest, differenceSum: sum})
	r.executor.cacheGeneration(r.workspaceIndex, r.workspaceID, r.generation)
	return len(page.GetEntries()), nil
}

func (r *run) sendCommit(ctx context.Context, commit *pb.Commit) (*pb.GenerationInfo, error) {
	commit.MountId, commit.WorkspaceId, commit.Author, commit.LastGeneration = r.mountID.Bytes(), r.workspaceID.Bytes(), r.executor.name, new(uint64)
	result, err := r.executor.submit(ctx, &pb.Command{Operation: &pb.Command_Commit{Commit: commit}})
	return result.GetGeneration(), err
}

// addFile adds to delta an entry of one chunk.
func addFile(delta *pb.Delta, entry manifest.Entry, content []byte, baseGeneration uint64) {
	delta.Changes = append(delta.Changes, &pb.Change{Entry: entry.ToProto(), BaseGeneration: baseGeneration})
	delta.InlineChunks = append(delta.InlineChunks, &pb.InlineChunk{Hash: entry.Chunks[0][:], Data: chunk.EncodeIfCompressible(nil, content)})
}

// commitRun commits the run's files. The model knows the verdict in advance, so any other is a violation.
func (b *benchmark) commitRun(ctx context.Context, r *run) error {
	model, name := &b.workspaces[r.workspaceIndex], b.getWorkspaceName(r.workspaceIndex)
	conflictingIndex, expectsConflict := model.findConflictingFile(r.generation)
	fileIndexes := []int{conflictingIndex}
	if expectsConflict = expectsConflict && r.isConflicting; !expectsConflict {
		fileIndexes = model.allocateFiles(r.fileCount, b.FileCount, r.generation)
	}
	slices.SortFunc(fileIndexes, func(a, b int) int { return cmp.Compare(getFilePath(a), getFilePath(b)) })
	// With the generation in the seed, a repeated benchmark writes new content.
	delta, seed := &pb.Delta{}, r.seed+r.generation
	for _, fileIndex := range fileIndexes {
		entry, content := generateFile(fileIndex, seed, b.FileBytes)
		addFile(delta, entry, content, r.generation)
	}
	info, err := r.sendCommit(ctx, &pb.Commit{Payload: &pb.Payload{Delta: delta}})
	isConflict := apierror.HasCode(err, apierror.Conflict)
	switch {
	case err == nil:
		model.addCommit(commitRecord{generation: info.GetGeneration(), seed: seed, fileIndexes: fileIndexes, digest: info.GetDigest()})
	case apierror.HasCode(err, apierror.OutcomeUnknown):
		model.addUnknownCommit()
		fallthrough
	case !isConflict:
		return fmt.Errorf("commit to %s: %w", name, err)
	}
	if isConflict != expectsConflict {
		b.violations.add("workspace %s: a commit from generation %d has conflict=%t, expected %t", name, r.generation, isConflict, expectsConflict)
	}
	return nil
}
