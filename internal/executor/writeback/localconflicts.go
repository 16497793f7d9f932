package writeback

import (
	"cmp"
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// The executor finds some conflicts before it sends a commit. Only storage can record one as the result of a request key,
// so the executor then sends the conflict's paths as the preconditions of a commit that has no changes.

// recordConflict returns storage's conflict for preconditions, or for the root if those hold. mountID's generation is the default base.
// If the request key was used before, it returns that result. It returns nil if nothing conflicts.
func (c *commit) recordConflict(ctx context.Context, mountID id.Mount, preconditions []*pb.Precondition) (*pb.Result, error) {
	return c.recordFirstConflict(ctx, mountID, preconditions, []*pb.Precondition{{}})
}

// recordFirstConflict is recordConflict for the first of preconditionLists that storage refuses.
func (c *commit) recordFirstConflict(ctx context.Context, mountID id.Mount, preconditionLists ...[]*pb.Precondition) (*pb.Result, error) {
	c.gitGroups = c.findGitGroups()
	reservationID := c.request.GetReservationId()
	if len(reservationID) == 0 {
		reservationID = c.record.GetReservationId()
	}
	for _, sent := range preconditionLists {
		command := c.storage.NewCommand()
		command.RequestKey, command.RequestDescription, command.RequestArguments = c.request.GetRequestKey(), c.requestDescription, c.listRequestArguments(c.request)
		command.Operation = &pb.Command_Commit{Commit: &pb.Commit{
			MountId: mountID.Bytes(), WorkspaceId: c.workspaceID.Bytes(), Payload: &pb.Payload{Delta: &pb.Delta{}}, Preconditions: sent,
			HeldReservationId: reservationID, Provisional: c.request.GetProvisional() || c.mayMerge(),
			// Storage refuses this empty ID if it has found no conflict. So the command never adds a generation.
			ChangeSetIds: [][]byte{{}},
		}}
		if checkCommandSize(command, maxCommandBytes-commandMarginBytes) != nil {
			continue
		}
		response, err := c.storage.Propose(ctx, &pb.ProposeRequest{Command: command})
		result := response.GetResult()
		err = cmp.Or(apierror.FromProto(result.GetError()), err)
		if result.GetReplayed() || apierror.HasCode(err, apierror.Conflict) {
			return result, nil
		} else if !apierror.HasCode(err, apierror.InvalidArgument) {
			return nil, err
		}
	}
	return nil, nil
}
