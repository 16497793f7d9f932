package fetch

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

const (
	lookupLength        = packclient.MaxResolveCount
	lookupConcurrency   = 2
	minRelocateInterval = time.Second
)

// origin is the workspace in which storage resolves chunks, and a log index at which it has them.
type origin struct {
	workspaceID id.Workspace
	minIndex    uint64
}

// locator has the locations of a download's chunks in storage, so that a miss takes one round trip and each batch goes to the node that has it.
// A location is only a guess: a read that fails there asks storage again.
type locator struct {
	locations []packclient.Location
	// isLookedUp has one element for each lookupLength positions. It is nil until the locations are needed.
	isLookedUp     []bool
	framePositions map[packclient.Frame][]int32
	isLocating     bool
	locateTime     time.Time
}

func (l *locator) wasLookedUp(position int32) bool { return l.isLookedUp[position/lookupLength] }

func (l *locator) getLocation(position int32) packclient.Location {
	if l.locations == nil {
		return packclient.Location{}
	}
	return l.locations[position]
}

// listFramePositions returns the chunks that share a frame with the one at position, the first time that it is called for that frame.
func (l *locator) listFramePositions(position int32) []int32 {
	location := l.getLocation(position)
	if !location.IsKnown() {
		return nil
	}
	defer delete(l.framePositions, location.GetFrame())
	return l.framePositions[location.GetFrame()]
}

// startLocating does nothing after its first call. The caller holds the mutex.
func (d *download) startLocating() {
	if d.isLookedUp == nil {
		d.isLookedUp = make([]bool, (len(d.refs)+lookupLength-1)/lookupLength)
		d.locations = make([]packclient.Location, len(d.refs))
		d.locateAll()
	}
}

// locateAll looks up the missing chunks in the background. The caller holds the mutex.
func (d *download) locateAll() {
	d.isLocating, d.framePositions = true, make(map[packclient.Frame][]int32)
	d.tasks.Go(func() {
		var group errgroup.Group
		group.SetLimit(lookupConcurrency)
		for start := 0; start < len(d.refs) && d.ctx.Err() == nil; start += lookupLength {
			group.Go(func() error {
				d.locateRange(start, min(start+lookupLength, len(d.refs)))
				return nil
			})
		}
		_ = group.Wait()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.isLocating, d.locateTime = false, time.Now()
	})
}

func (d *download) locateRange(start, end int) {
	refs, positions := make([]chunk.Ref, 0, end-start), make([]int32, 0, end-start)
	for position := start; position < end; position++ {
		if !d.workspace.HasChunk(d.refs[position].Hash) {
			refs, positions = append(refs, d.refs[position]), append(positions, int32(position))
		}
	}
	var locations []packclient.Location
	if len(refs) > 0 { // After an error each read asks for itself, and reports the cause.
		deliver := countDelivered(&d.workspace.usage.storageBytes, d.deliver)
		locations, _ = d.workspace.packs.LocateChunks(d.ctx, d.origin.workspaceID, d.origin.minIndex, refs, deliver)
	}
	defer d.wake()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isLookedUp[start/lookupLength] = true
	for index, location := range locations {
		if d.locations[positions[index]] = location; location.IsKnown() && refs[index].Size < chunk.MaxSize {
			d.framePositions[location.GetFrame()] = append(d.framePositions[location.GetFrame()], positions[index])
		}
	}
}

// readFromStorage is workspace.readLocated. If a location was wrong, it renews all of them, because collection moves whole packs.
func (d *download) readFromStorage(
	ctx context.Context, refs []chunk.Ref, locations []packclient.Location, nodeID uint64, deliver packclient.DeliverFrameFunc,
) error {
	return d.workspace.readLocated(ctx, d.origin, refs, locations, nodeID, deliver, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.isLookedUp != nil && !d.isEnded && !d.isLocating && time.Since(d.locateTime) > minRelocateInterval {
			d.locateAll()
		}
	})
}

// readLocated reads refs at their locations, and then what is still missing wherever storage has it now.
func (w *workspace) readLocated(
	ctx context.Context, from origin, refs []chunk.Ref, locations []packclient.Location, nodeID uint64, deliver packclient.DeliverFrameFunc, onMoved func(),
) error {
	packs, deliver := w.packs, countDelivered(&w.usage.storageBytes, deliver)
	if slices.ContainsFunc(locations, packclient.Location.IsKnown) {
		if err := packs.ReadLocated(ctx, refs, locations, nodeID, deliver); ctx.Err() != nil {
			return ctx.Err()
		} else if apierror.HasCode(err, apierror.Unavailable) {
			onMoved()
		}
	}
	if refs = w.selectMissing(refs); len(refs) == 0 {
		return nil
	}
	return w.readFromMembers(ctx, from, refs, deliver)
}

func (w *workspace) selectMissing(refs []chunk.Ref) []chunk.Ref {
	return slices.DeleteFunc(slices.Clone(refs), func(ref chunk.Ref) bool { return w.HasChunk(ref.Hash) })
}

func isTransient(err error) bool {
	return apierror.HasCode(err, apierror.Busy) || apierror.HasCode(err, apierror.Unavailable)
}
