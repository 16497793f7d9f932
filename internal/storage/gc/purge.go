package gc

import (
	"context"
	"errors"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func newFinishPurge(workspaceID id.Workspace, startIndex uint64) *pb.Command {
	return &pb.Command{Operation: &pb.Command_FinishPurge{FinishPurge: &pb.FinishPurge{WorkspaceId: workspaceID.Bytes(), StartIndex: startIndex}}}
}

// FinishPurges makes one attempt at each pending purge, without rate limits.
func (c *Collector) FinishPurges(ctx context.Context) error {
	var pending []*pb.PurgeRecord
	if err := c.replica.ReadState(func(view *state.View) (err error) {
		pending, err = view.ListPendingPurges()
		return err
	}); err != nil || len(pending) == 0 {
		return err
	}
	// The Tick removes the workspaces that were purged as a whole, and deleted checkpoints.
	result, err := c.replica.Submit(ctx, &pb.Command{Operation: &pb.Command_Tick{Tick: &pb.Tick{KeepSettings: true}}})
	if err == nil {
		err = c.replica.WaitApplied(ctx, result.GetIndex())
	}
	if err != nil {
		return err
	}
	for _, record := range pending {
		if purgeErr := c.finishPurge(ctx, record); purgeErr != nil {
			err = errors.Join(err, fmt.Errorf("purge workspace %q: %w", record.GetName(), purgeErr))
		}
	}
	return err
}

func (c *Collector) finishPurge(ctx context.Context, record *pb.PurgeRecord) error {
	workspaceID := id.Workspace(record.GetWorkspaceId())
	var inventory *state.Inventory
	switch err := c.replica.ReadState(func(view *state.View) (err error) {
		inventory, err = view.ReadInventory(workspaceID)
		return err
	}); {
	case apierror.HasCode(err, apierror.NotFound):
		_, err = c.replica.Submit(ctx, newFinishPurge(workspaceID, record.GetStartIndex()))
		return err
	case err != nil || inventory.SweepIndex <= inventory.PurgeIndex: // No pass can finish before the older stages have ended.
		return err
	}
	_, err := c.CollectWorkspace(ctx, workspaceID)
	return err
}
