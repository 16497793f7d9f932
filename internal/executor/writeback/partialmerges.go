package writeback

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// The merges of different paths of one checkpoint are one copy of it. Each also names a change set of its own, by which the next one finds it.
// Storage has accepted it only if no other copy came first, so its generation is the next one's epoch.

// continuePartialMerges precedes the commit of capture. It leaves the epoch as it is if a previous merge has saved a selected file.
func (p *Proposal) continuePartialMerges(ctx context.Context, capture *snapshot.Capture) error {
	l := p.state
	if capture.Selection == nil || l.getCopyEpoch() == 0 {
		return nil
	}
	changeSetID := chunk.ComputeHash(append([]byte("merge of "), p.holderID.Bytes()...))
	var selected, others []*pb.CheckpointedChange
	for change := range changeset.ListContentChanges(l.savedTree, capture.Tree).All() {
		path, list := change.After.Path, &others
		if change.HasFileOrLink() && capture.Selection.Contains(path) {
			list = &selected
		}
		*list = append(*list, &pb.CheckpointedChange{Path: []byte(path), ChangeSetId: changeSetID[:id.Size], BaseGeneration: uint64(l.getBaseGeneration(path))})
	}
	lastGeneration, err := l.findLastCommit(ctx, others)
	if err != nil {
		return err
	}
	// This read is the later one, so it sees every merge up to lastGeneration.
	duplicateGeneration, err := l.findLastCommit(ctx, selected)
	if err != nil {
		return err
	} else if duplicateGeneration == 0 {
		p.mergedGeneration = lastGeneration
	}
	groups := proto.CloneOf(l.GetCopyGroups())
	groups.Ids = append(groups.Ids, changeSetID[:id.Size])
	return l.StoreCopyGroups(groups)
}

// findLastCommit returns the newest generation in which the change set of one of changes first saved it, or 0.
func (l *CommitState) findLastCommit(ctx context.Context, changes []*pb.CheckpointedChange) (generation uint64, _ error) {
	for page := range slices.Chunk(changes, MaxReservedPaths) {
		request := &pb.FindCommittedChangesRequest{WorkspaceId: l.workspaceID.Bytes(), Changes: page}
		response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, request)
		if err != nil {
			return 0, err
		}
		for _, conflict := range response.GetConflicts() {
			generation = max(generation, conflict.GetGeneration())
		}
	}
	return generation, nil
}
