package writeback

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
	"github.com/quillfern/snapws/proto/pb"
)

// The executor finds some conflicts before it sends a commit. Only storage can record one as the result of a request key,
// so the executor then sends the conflict's paths as the preconditions of a commit that has no changes.

// recordConflict returns storage's conflict for preconditions, or for the root if those hold. mountID's generation is the default base.
// If the request key was used before, it returns that result. It returns nil if nothing conflicts, and before version 2.
func (c *commit) recordConflict(ctx context.Context, mountID id.Mount, preconditions []*pb.Precondition) (*pb.Result, error) {
	return c.recordFirstConflict(ctx, mountID, preconditions, []*pb.Precondition{{}})
}

// recordFirstConflict is recordConflict for the first of preconditionLists that storage refuses.
func (c *commit) recordFirstConflict(ctx context.Context, mountID id.Mount, preconditionLists ...[]*pb.Precondition) (*pb.Result, error) {
	if isActive, err := c.storage.QueryActive(ctx, format.StateVersion2); !isActive {
		return nil, err
	}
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

// checkRebasedPreconditions fails if the mount has been rebased since the open request's preconditions arrived, unless storage will replay its key.
// A conflict lists what has changed since the generation that they refer to. explainRebasedPreconditions completes the error.
func (c *commit) checkRebasedPreconditions(ctx context.Context) error {
	open := c.state.GetOpenRequest()
	if !c.hasRebasedPreconditions(open) {
		return nil
	}
	// A path may no longer resolve after the rebase. The root then stands for all of them.
	unchanged := &commit{CommitState: c.CommitState, request: c.request, capture: c.capture}
	if err := unchanged.addPreconditions(ctx); err != nil && !apierror.HasCode(err, apierror.InvalidArgument) {
		return err
	}
	preconditions := slices.DeleteFunc(unchanged.preconditions, func(precondition *pb.Precondition) bool { return !precondition.GetCoversLinks() })
	for _, precondition := range preconditions {
		precondition.BaseGeneration = open.GetShownGeneration()
	}
	if uint64(c.getGeneration()) <= open.GetShownGeneration() { // After a live rebase, storage still knows this mount's own commits.
		if result, err := c.recordConflict(ctx, c.mountID, preconditions); result != nil || err != nil {
			return cmp.Or(err, apierror.FromProto(result.GetError()))
		}
	}
	// Storage takes no base before a mount's generation, and the own commits are foreign to the new mount that pins it.
	ownGenerations := map[scope]uint64{}
	for _, own := range open.GetOwnChanges() {
		ownGenerations[scope{string(own.GetPath()), own.GetGlob()}] = own.GetBaseGeneration()
	}
	for _, precondition := range preconditions {
		precondition.BaseGeneration = max(precondition.BaseGeneration, ownGenerations[scope{string(precondition.GetPath()), precondition.GetGlob()}])
	}
	mountID := id.New[id.Mount]()
	c.session.Hold(mountID)
	defer c.session.CloseMount(mountID)
	if _, err := c.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{
		MountId: mountID.Bytes(), Workspace: c.record.GetWorkspace().GetName(), WorkspaceId: c.workspaceID.Bytes(), Generation: open.GetShownGeneration(),
	}}}); err != nil {
		return err
	}
	result, err := c.recordConflict(ctx, mountID, preconditions)
	if result == nil {
		return cmp.Or[error](err, c.newRebasedError(open))
	}
	return apierror.FromProto(result.GetError())
}

// addOwnChanges returns open, which may be nil, with the OwnChanges of this mount.
func (l *CommitState) addOwnChanges(open *pb.OpenRequest) *pb.OpenRequest {
	if !hasPreconditions(open.GetRequest()) || l.hasRebasedPreconditions(open) {
		return open
	}
	open = proto.CloneOf(open)
	scopes, _ := resolveRequiredPaths(l.savedTree, l.savedTree, open.GetRequest().GetRequireUnchanged()) // The commit reports a path that does not resolve.
	for _, covered := range scopes {
		var newest manifest.Generation
		glob, prefix := pathglob.New(covered.glob), manifest.GetPrefix(covered.path)
		for path, saved := range l.saved {
			if saved.baseGeneration <= newest {
				continue
			}
			for candidate := range manifest.Ancestors(path + "/") {
				relative, isBelow := strings.CutPrefix(candidate, prefix)
				if covered.glob == "" && candidate == covered.path || covered.glob != "" && isBelow && glob.Match(relative) {
					newest = saved.baseGeneration
				}
			}
		}
		if newest > 0 {
			open.OwnChanges = append(open.OwnChanges, &pb.Precondition{Path: []byte(covered.path), Glob: covered.glob, BaseGeneration: uint64(newest)})
		}
	}
	return open
}

func (l *CommitState) hasRebasedPreconditions(open *pb.OpenRequest) bool {
	return hasPreconditions(open.GetRequest()) && uint64(l.GetShownGeneration()) != open.GetShownGeneration()
}

func (l *CommitState) newRebasedError(open *pb.OpenRequest) *apierror.Error {
	advice := "commit again"
	if open.GetRequest().GetRequestKey() != "" {
		advice += " with a new request ID"
	}
	err := apierror.New(apierror.Conflict, "the earlier commit (%s) was not applied: its preconditions refer to generation %d, "+
		"and the mount has been rebased onto %d since. Check the changes in %q against that generation, and %s",
		describeRequest(open.GetRequest()), open.GetShownGeneration(), l.GetShownGeneration(), l.record.GetDirectory(), advice)
	err.Conflicts = open.GetConflict().GetConflicts()
	return err
}

// explainRebasedPreconditions returns the answer to open, whose execution failed with cause.
// That is a conflict or outcome_unknown: any other error would end the request, and its repeat would refer to the new generation.
func (l *CommitState) explainRebasedPreconditions(open *pb.OpenRequest, cause error) error {
	failure := apierror.From(cause)
	if failure.Code.IsRetryable() || failure.Code == apierror.OutcomeUnknown {
		return apierror.New(apierror.OutcomeUnknown, "%w", cause)
	}
	err := l.newRebasedError(open)
	if err.Conflicts = failure.Conflicts; len(err.Conflicts) == 0 {
		err.Conflicts = []*pb.Conflict{{Generation: uint64(l.GetShownGeneration())}}
	}
	return err
}
