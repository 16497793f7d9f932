package storage

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const maxLargeCommits = 4

// largeCommitSlots bounds the costly log entries of a workspace that are in progress, so that those of others wait for few of them.
// It is indexed by the first byte of a workspace's ID, which is random.
type largeCommitSlots [256]*semaphore.Weighted

func newLargeCommitSlots() *largeCommitSlots {
	slots := &largeCommitSlots{}
	for index := range slots {
		slots[index] = semaphore.NewWeighted(maxLargeCommits)
	}
	return slots
}

// isLargeCommit reports whether applying commit can cost far more than its size suggests.
func isLargeCommit(commit *pb.Commit) bool {
	var ancestors manifest.AncestorCounter
	for _, change := range commit.GetPayload().GetDelta().GetChanges() {
		ancestors.AddPath(string(change.GetEntry().GetPath()))
	}
	return ancestors.IsLarge() || len(commit.GetPayload().GetStageId()) > 0
}

// admitCommit waits for a slot if commit, which may be nil, needs one.
func (s *largeCommitSlots) admitCommit(ctx context.Context, commit *pb.Commit) (finish func(), err error) {
	if len(commit.GetWorkspaceId()) == 0 || !isLargeCommit(commit) {
		return func() {}, nil
	}
	slots := s[commit.GetWorkspaceId()[0]]
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, apierror.New(apierror.Busy, "other large commits of the workspace are in progress: %w", err)
	}
	return func() { slots.Release(1) }, nil
}
