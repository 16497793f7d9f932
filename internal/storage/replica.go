package storage

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// replica is this node's copy of the replicated state, as the node's other parts use it.
type replica struct {
	*consensus.Node
	nodeID uint64
	client *storageclient.Client
	// cachedGlobal spares each status poll a database snapshot, whose mutex the log's writes need too.
	cachedGlobal atomic.Pointer[indexedGlobal]
	// activeVersion is a format version that was active, so that a proposal need not read the state.
	activeVersion atomic.Uint32
}

// indexedGlobal is a global record that was read at or after appliedIndex.
type indexedGlobal struct {
	appliedIndex uint64
	global       *pb.GlobalRecord
}

// GetMembership returns the applied membership.
func (r *replica) GetMembership() *pb.Membership { return r.Status().Membership }

// GetBootID returns 0 until the node has recovered.
func (r *replica) GetBootID() uint64 {
	if status := r.Status(); status.IsRecovered {
		return status.BootID
	}
	return 0
}

// getBlockedBootID returns 0 unless a write waits for disk space.
func (r *replica) getBlockedBootID() uint64 {
	if status := r.Status(); status.IsDiskFull {
		return status.BootID
	}
	return 0
}

// GetClock returns the applied log clock, or 0 if the state cannot be read.
func (r *replica) GetClock() int64 { return r.getGlobal().GetClock() }

// getGlobal returns the applied global record, which the caller must not modify, or nil if the state cannot be read.
func (r *replica) getGlobal() *pb.GlobalRecord {
	appliedIndex := r.Status().AppliedIndex
	if cached := r.cachedGlobal.Load(); cached != nil && cached.appliedIndex == appliedIndex {
		return cached.global
	}
	global, err := queryState(r, (*state.View).GetGlobal)
	if err == nil {
		r.cachedGlobal.Store(&indexedGlobal{appliedIndex, global})
	}
	return global
}

// WaitApplied returns once the state shows the entry at index, or everything committed if that entry was lost.
func (r *replica) WaitApplied(ctx context.Context, index uint64) error {
	// A mount from before a restore or an override can name an index that this log has not reached.
	if r.Status().AppliedIndex < index && r.getGlobal().GetFenceIndex() > 0 {
		_, err := r.ReadIndex(ctx)
		return err
	}
	return markUnavailable(r.Node.WaitApplied(ctx, index))
}

// ReadIndex returns once the state shows everything that was committed before the call.
func (r *replica) ReadIndex(ctx context.Context) (uint64, error) {
	index, err := r.Node.ReadIndex(ctx)
	return index, markUnavailable(err)
}

// ReadState calls read with a consistent view, which may be stale.
func (r *replica) ReadState(read func(*state.View) error) error {
	var readErr error
	if err := r.View(func(reader pebble.Reader) error {
		readErr = read(state.NewView(reader))
		return nil
	}); err != nil {
		return markUnavailable(err)
	}
	return classifyReadError(readErr)
}

// classifyReadError makes a failure of this node's files unavailable, so that the caller asks another node.
func classifyReadError(err error) error {
	if _, isErrno := errors.AsType[syscall.Errno](err); apierror.HasCode(err, apierror.Internal) && (isErrno || pebble.IsCorruptionError(err)) {
		return markUnavailable(err)
	}
	return err
}

// ReadCatalog is ReadState for the pack store.
func (r *replica) ReadCatalog(read func(packstore.Catalog) error) error {
	return r.ReadState(func(view *state.View) error { return read(view) })
}

// Submit proposes a command through the leader.
func (r *replica) Submit(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	configuration, index := r.GetNewestConfiguration()
	r.client.UpdateMembership(configuration.GetMembership(), index)
	return r.client.Submit(ctx, command)
}

// waitForRead applies the log up to minIndex or, if that is 0, far enough for a linearizable read.
func (r *replica) waitForRead(ctx context.Context, minIndex uint64) error {
	if minIndex > 0 {
		return r.WaitApplied(ctx, minIndex)
	}
	_, err := r.ReadIndex(ctx)
	return err
}

func queryState[T any](r *replica, query func(*state.View) (T, error)) (result T, err error) {
	err = r.ReadState(func(view *state.View) (err error) {
		result, err = query(view)
		return err
	})
	return result, err
}

// markUnavailable classifies a failed wait for the log, which another node may not share.
func markUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return apierror.New(apierror.Unavailable, "%w", err)
}
