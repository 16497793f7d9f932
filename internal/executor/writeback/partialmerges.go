package writeback

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// The merges of different paths of one checkpoint are one copy of it. Each also names a change set of its own, by which the next one finds it.
// Storage has accepted it only if no other copy came first, so its generation is the next one's epoch.

// continuePartialMerges precedes the commit of capture. It leaves the epoch as it is if a previous merge has saved a selected path.
func (p *Proposal) continuePartialMerges(ctx context.Context, capture *snapshot.Capture) error {
	l := p.state
	if capture.Selection == nil || l.getCopyEpoch() == 0 {
		return nil
	}
	changeSetID := chunk.ComputeHash(append([]byte("merge of "), p.holderID.Bytes()...))
	var selected, others []*pb.CheckpointedChange
	for change := range changeset.ListContentChanges(l.savedTree, capture.Tree).All() {
		path, list := change.After.Path, &others
		if capture.Selection.Contains(path) {
			list = &selected
		}
		*list = append(*list, &pb.CheckpointedChange{Path: []byte(path), ChangeSetId: changeSetID[:id.Size], BaseGeneration: uint64(l.getBaseGeneration(path))})
	}
	merged, err := l.findCommittedPaths(ctx, others)
	if err != nil {
		return err
	}
	// This read is the later one, so it sees every merge that the first one has.
	duplicates, err := l.findCommittedPaths(ctx, selected)
	if err == nil && len(duplicates) == 0 {
		err = p.adoptMergedPaths(merged)
	}
	if err != nil {
		return err
	}
	groups := proto.CloneOf(l.GetCopyGroups())
	groups.Ids = append(groups.Ids, changeSetID[:id.Size])
	return l.StoreCopyGroups(groups)
}

// adoptMergedPaths sets the epoch. The new directories at or above merged count as saved, so that none is created again after another commit removed it.
func (p *Proposal) adoptMergedPaths(merged []*pb.Conflict) error {
	l, directories := p.state, map[string]*pb.SavedPath{}
	for _, commit := range merged {
		p.mergedGeneration = max(p.mergedGeneration, commit.GetGeneration())
		for path := range manifest.Ancestors(string(commit.GetPath()) + "/") {
			entry := p.tree.Get(path)
			if path != "" && directories[path] == nil && entry.Kind == manifest.Directory && l.savedTree.Get(path).Kind != manifest.Directory {
				directories[path] = &pb.SavedPath{Entry: entry.ToProto(), BaseGeneration: commit.GetGeneration()}
			}
		}
	}
	return l.addSaved(slices.Collect(convertAll(slices.Values(sortKeys(directories)), func(path string) *pb.SavedPath { return directories[path] })))
}

// findCommittedPaths returns those of changes that their change set has saved, each with the first such generation.
func (l *CommitState) findCommittedPaths(ctx context.Context, changes []*pb.CheckpointedChange) (committed []*pb.Conflict, _ error) {
	for page := range slices.Chunk(changes, MaxReservedPaths) {
		request := &pb.FindCommittedChangesRequest{WorkspaceId: l.workspaceID.Bytes(), Changes: page}
		response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, request)
		if err != nil {
			return nil, err
		}
		committed = append(committed, response.GetConflicts()...)
	}
	return committed, nil
}
