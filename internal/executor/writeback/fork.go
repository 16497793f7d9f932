package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// submitFork sends the command of a commit to a fork as the mount's pending commit (I5). It saves no path of the mount.
func (l *CommitState) submitFork(ctx context.Context, command *pb.Command, skipped []*pb.SkippedPath, changesDigest []byte) (*pb.CommitResponse, error) {
	fresh := l.getOwner(command.GetCreateWorkspace().GetWorkspaceId()).storage.NewCommand()
	command.RequestId, command.IssuedClock = fresh.GetRequestId(), fresh.GetIssuedClock()
	create := command.GetCreateWorkspace()
	response := &pb.CommitResponse{Workspace: create.GetName(), ForkId: create.GetWorkspaceId(), Changed: true, Attempts: 1, Skipped: skipped}
	return l.send(ctx, &pb.PendingCommit{Command: command, Response: response, ChangesDigest: changesDigest}, 0, func() manifest.Tree { return l.savedTree })
}
