package upload

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// HasStage reports whether the last payload was staged.
func (u *Uploader) HasStage() bool { return !u.stageID.IsZero() }

// ReleaseStage ends the uploader's hold on its stage. The next renewal aborts a stage that was not published.
func (u *Uploader) ReleaseStage() {
	if u.HasStage() {
		u.session.Release(u.stageID)
		u.stageID = id.Stage{}
	}
}

// stageParts stages each part while the following ones are planned and uploaded.
func (u *Uploader) stageParts(ctx context.Context, first *part, nextPart func() (*part, bool), read snapshot.ChunkReader) (*pb.Payload, error) {
	payload, err := u.openStage(ctx)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	parts := make(chan *part, 1)
	group.Go(func() error {
		defer close(parts)
		for p := first; p != nil; p, _ = nextPart() {
			u.Sharing.sharePacks(ctx, u.packs, p)
			u.startUpload(ctx, group, p, read)
			select {
			case parts <- p:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		var inFlight batchWindow
		for p := range parts {
			if err := u.stagePart(ctx, payload, p, &inFlight); err != nil {
				return cmp.Or(err, inFlight.waitForBatches(0))
			}
		}
		return inFlight.waitForBatches(0)
	})
	if err := group.Wait(); err != nil {
		u.ReleaseStage()
		u.session.RenewSoon()
		return nil, err
	}
	return payload, nil
}

// A batchWindow has the results of the batches that are in flight, oldest first.
type batchWindow []chan error

// waitForBatches leaves the last inFlightCount batches in flight, or none after an error.
func (w *batchWindow) waitForBatches(inFlightCount int) (err error) {
	for ; len(*w) > inFlightCount || err != nil && len(*w) > 0; *w = (*w)[1:] {
		err = cmp.Or(err, <-(*w)[0])
	}
	return err
}

// stagePart waits for the upload of p, and starts adding its batches to the stage of payload.
func (u *Uploader) stagePart(ctx context.Context, payload *pb.Payload, p *part, inFlight *batchWindow) error {
	// A refusal must not wait for the next part's upload.
	if len(p.missing) > 0 {
		if err := inFlight.waitForBatches(0); err != nil {
			return err
		}
	}
	select {
	case <-p.isUploaded:
	case <-ctx.Done():
		return ctx.Err()
	}
	for packs, changes := p.Packs, p.Changes; len(packs)+len(changes) > 0; {
		count, inFlightCount := countBatchChanges(changes), manifest.GetMaxBatchesInFlight(u.storage.IsActive(format.StateVersion4))-1
		// Such a batch cannot be early, and later ones need the stage and the packs. Those of a new workspace are applied as they arrive.
		if payload.GetBatchCount() == 0 || len(packs) > 0 || u.mountID == nil {
			if err := inFlight.waitForBatches(0); err != nil {
				return err
			}
			inFlightCount = 0
		}
		command, result := u.newStageCommand(payload, &pb.StageDelta{Delta: &pb.Delta{Changes: changes[:count], Packs: packs}}), make(chan error, 1)
		go func() { result <- u.submitBatch(ctx, command) }()
		*inFlight = append(*inFlight, result)
		if err := inFlight.waitForBatches(inFlightCount); err != nil {
			return err
		}
		packs, changes = nil, changes[count:]
	}
	return nil
}

// stageBatch adds batch to the stage of payload.
func (u *Uploader) stageBatch(ctx context.Context, payload *pb.Payload, batch *pb.StageDelta) error {
	return u.submitBatch(ctx, u.newStageCommand(payload, batch))
}

// newStageCommand completes batch, and counts it in payload.
func (u *Uploader) newStageCommand(payload *pb.Payload, batch *pb.StageDelta) *pb.Command {
	batch.StageId, batch.BatchIndex, batch.MountId, batch.WorkspaceId = payload.GetStageId(), payload.GetBatchCount(), u.mountID, u.WorkspaceID.Bytes()
	if payload.BatchCount++; batch.BatchIndex == 0 {
		batch.Source = u.Source
	}
	return &pb.Command{Operation: &pb.Command_StageDelta{StageDelta: batch}}
}

func (u *Uploader) submitBatch(ctx context.Context, command *pb.Command) error {
	if _, err := u.storage.Submit(ctx, command); err != nil {
		return storageclient.MarkUnapplied(err)
	}
	return nil
}

// openStage returns the payload of a new stage. It fails with not_found if storage no longer has the parent's generation.
func (u *Uploader) openStage(ctx context.Context) (*pb.Payload, error) {
	u.stageID = id.New[id.Stage]()
	u.session.Hold(u.stageID)
	payload := &pb.Payload{StageId: u.stageID.Bytes()}
	if u.Parent == nil {
		return payload, nil
	}
	return payload, u.stageBatch(ctx, payload, &pb.StageDelta{
		ParentId: u.Parent.GetWorkspace().GetId(), ParentGeneration: u.Parent.GetGeneration(), ParentKeyedDigest: u.Parent.GetKeyedDigest(),
	})
}

// stageOnParent stages a delta that fits one log entry, because only a stage can have a parent.
func (u *Uploader) stageOnParent(ctx context.Context, delta *pb.Delta) (*pb.Payload, error) {
	payload, err := u.openStage(ctx)
	if err != nil {
		return nil, err
	}
	return payload, u.stageBatch(ctx, payload, &pb.StageDelta{Delta: delta})
}
