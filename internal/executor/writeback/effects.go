package writeback

import (
	"context"
	"fmt"
	"reflect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// An operation executes the effects of the commit protocol, from an event that begins one until its reply.
type operation struct {
	*CommitState
	// mount is set for a commitfsm.Call.
	mount MountAccess
	// buildSavedTree is set for commitfsm.AttemptBuilt. It returns savedTree after the attempt's acceptance.
	buildSavedTree func() manifest.Tree
	// accepted is what the last result adds to the next Store.
	accepted mountstore.Update
}

func (o *operation) run(ctx context.Context, event commitfsm.Event) commitfsm.Reply {
	for {
		next, effects := commitfsm.Step(o.protocol, event)
		if store, isStore := effects[0].(commitfsm.Store); isStore {
			if err := o.storeState(ctx, next, store); err != nil {
				event = commitfsm.StoreFailed{Err: err, Event: event}
				continue
			}
		}
		o.protocol = next
		effect := effects[len(effects)-1]
		if reply, isReply := effect.(commitfsm.Reply); isReply {
			return reply
		}
		_ = failpoint.Inject(ctx, "commit.before-effect", reflect.TypeOf(effect)) // Only a Store can be made to fail.
		event = o.executeEffect(ctx, effect)
		_ = failpoint.Inject(ctx, "commit.after-effect", reflect.TypeOf(effect))
	}
}

func (o *operation) storeState(ctx context.Context, next commitfsm.State, store commitfsm.Store) error {
	update := o.accepted
	o.accepted = mountstore.Update{}
	if err := failpoint.Inject(ctx, "commit.before-effect", reflect.TypeOf(store)); err != nil {
		return err
	}
	if store.RequiredBytes > 0 {
		if err := o.store.CheckSpace(store.RequiredBytes); err != nil {
			return err
		}
	}
	if err := o.updateProtocol(next, update, mountstore.Durability(store.IsSynced)); err != nil {
		return err
	}
	_ = failpoint.Inject(ctx, "commit.after-effect", reflect.TypeOf(store))
	return nil
}

func (o *operation) executeEffect(ctx context.Context, effect commitfsm.Effect) commitfsm.Event {
	switch effect := effect.(type) {
	case commitfsm.Inspect:
		result := commitfsm.Inspected{OutcomeErr: o.mount.OutcomeErr}
		result.CaptureErr, result.Err = o.mount.Recover()
		result.HasLaterChanges = result.CaptureErr == nil && result.Err == nil && o.hasLaterChanges(ctx, o.mount.Capture)
		if conflict := apierror.FromProto(effect.Conflict); conflict != nil && !o.hasMergeRules() && !o.hasGitConflict(conflict) {
			result.ConflictErr = o.explainRefusal(conflict)
		}
		result.ShownGeneration = uint64(o.GetShownGeneration())
		return result
	case commitfsm.FindResponse:
		response, err := o.findOwnResponse(ctx, effect.Request)
		return commitfsm.ResponseFound{Response: response, Err: err}
	case commitfsm.CheckKey:
		result, err := o.lookUpRequest(ctx, newCommitLookup(o.workspaceID.Bytes(), effect.Key, o.requestDescription))
		return commitfsm.KeyChecked{MayBeUsed: result != nil || err != nil}
	case commitfsm.ReadFence:
		return o.mount.ReadFence(effect)
	case commitfsm.StoreFence:
		return commitfsm.FenceStored{Err: o.mount.StoreFence(effect.Fence)}
	case commitfsm.Execute:
		if effect.AcceptsSuperseded {
			if err := o.AcceptSuperseded(ctx); err != nil {
				return commitfsm.Executed{Err: err}
			}
		}
		return o.mount.Execute(effect.Request)
	case commitfsm.Send:
		return o.sendAttempt(ctx, effect)
	}
	panic(fmt.Sprintf("effect %T is unknown", effect))
}
