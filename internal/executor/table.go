package executor

import (
	"context"
	"iter"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/mount"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An instance is a directory's mount at one generation. A rebase replaces it.
type instance struct {
	id          id.Mount
	record      *pb.LocalMount
	cell        *workspaceapi.Service
	commitState *writeback.CommitState
	// isCopy is snapshot.Traits.CopiesFiles.
	isCopy bool
	// view and snapshot are nil until a stored instance is recovered.
	view     *fetch.View
	snapshot snapshot.Mount
	// rebasedView is the generation of the last live rebase, or nil.
	rebasedView *fetch.View
	// hasChangeFile is described in unconfirmed.go.
	hasChangeFile bool
	reads         readTracking
}

// verifiedBase is the base of a mount that damage to the cache cannot reach. The copy
// backend has its own copy of every file.
type verifiedBase struct{ *fetch.View }

func (verifiedBase) CheckIntegrity() error             { return nil }
func (verifiedBase) VerifyChunks(iter.Seq[chunk.Hash]) {}

// getBase returns nil while the instance has no view.
func (i *instance) getBase() writeback.Base {
	switch {
	case i.view == nil:
		return nil
	case i.record.GetInheritedDamage() != "":
		return damagedBase{i.view, i.record.GetInheritedDamage()}
	case i.isCopy:
		return verifiedBase{i.view}
	default:
		return i.view
	}
}

// checkCopiedBytes fails if the cache was damaged while the copy backend read from it.
func (i *instance) checkCopiedBytes() error {
	if i.isCopy {
		if err := i.view.CheckIntegrity(); err != nil {
			return apierror.New(apierror.Unavailable, "the cache was damaged during the mount, and the next mount fetches it again: %w", err)
		}
	}
	return nil
}

// A mountEntry is a mount with its content. One call at a time uses it.
type mountEntry struct {
	mount.Lifecycle
	// status is what other calls may read without the lock. It is nil until the mount is published.
	status      atomic.Pointer[mountStatus]
	preparation preparation
	expiry      expiry
	// commitCallCount counts the calls of Commit that hold or await the lock.
	commitCallCount atomic.Int32

	// The lock guards the other fields.
	*instance
	// alternatives are the other stored instances of the directory after an interrupted rebase, until recovery finds the published one.
	alternatives []*instance
	// socket is nil for a mount without one.
	socket *mountSocket
}

type mountStatus struct {
	id          id.Mount
	record      *pb.LocalMount
	cell        *workspaceapi.Service
	view        *fetch.View
	base        writeback.Base
	snapshot    snapshot.Mount
	protocol    commitfsm.State
	unreported  *pb.UnreportedCommit
	expiry      *expiry
	recoveryErr error
	// reads is only for its method describe.
	reads readTracking
	// rebasedGeneration is that of the last live rebase, or 0. rebased describes the last one that has finished.
	rebasedGeneration uint64
	rebased           *pb.RebasedBase
}

func (m *mountEntry) listInstances() []*instance {
	return append([]*instance{m.instance}, m.alternatives...)
}

func (m *mountEntry) getStatus() *mountStatus {
	return &mountStatus{
		id: m.id, record: m.record, cell: m.cell, view: m.view, base: m.getBase(), snapshot: m.snapshot, recoveryErr: m.GetRecoveryError(),
		rebasedGeneration: m.getRebasedGeneration(), expiry: &m.expiry, unreported: m.commitState.DescribeUnacknowledged(),
		protocol: m.commitState.GetProtocolState(), rebased: m.commitState.GetRebased(), reads: m.reads,
	}
}

func (m *mountEntry) publishStatus() {
	if m.instance != nil {
		m.status.Store(m.getStatus())
	}
}

func (m *mountEntry) acquire(ctx context.Context) error { return m.acquireWithTicket(ctx, "") }

func (m *mountEntry) acquireWithTicket(ctx context.Context, ticket string) error {
	defer m.preparation.interrupt()()
	if m.Lock.Acquire(ctx, ticket) == nil {
		return nil
	}
	if m.getPublishedProtocol().Phase() == commitfsm.Pending {
		return apierror.New(apierror.OutcomeUnknown, "another command is still resolving the last commit of %q", m.Directory)
	}
	return apierror.New(apierror.Busy, "another command is still working on %q", m.Directory)
}

func (m *mountEntry) tryAcquire() bool { return m.Lock.TryAcquire() }

func (m *mountEntry) release() {
	m.publishStatus()
	m.Lock.Release()
}

// mountTable maps directories, with their symbolic links resolved, to mounts.
type mountTable struct {
	mount.Table[*mountEntry]
	// keyLocks maps the mountKey of each running call of Mount to a channel that is closed when the call ends.
	keyLocks sync.Map
	// canceledCalls has the request IDs that CancelMount has received.
	canceledCalls *lru.Cache[string, struct{}]
	clock         servingClock
}

func newMountTable() *mountTable {
	canceledCalls, _ := lru.New[string, struct{}](maxCanceledCalls) // It fails only for a size below 1.
	return &mountTable{canceledCalls: canceledCalls}
}

// reserve returns the acquired mount at directory. If there was none, it adds one without an instance.
func (t *mountTable) reserve(ctx context.Context, directory string) (*mountEntry, error) {
	for {
		m, isNew, err := t.FindOrAdd(directory, &mountEntry{})
		if err != nil || isNew {
			return m, err
		}
		if err := m.acquire(ctx); err != nil {
			return nil, storageclient.MarkUnapplied(err)
		}
		if !m.IsRemoved() {
			return m, nil
		}
		m.release()
	}
}

// findOwningMount implements snapshot.MountFinder. It knows a mount that has no snapshot by its path alone.
func (t *mountTable) findOwningMount(directories []snapshot.PathDirectory) string {
	for m := range t.All() {
		status := m.status.Load()
		for _, directory := range directories {
			if directory.Path == m.Directory || status != nil && status.snapshot != nil && status.snapshot.OwnsDirectory(directory.ID) {
				return m.Directory
			}
		}
	}
	return ""
}

// find returns the mount at a client's directory, not acquired.
func (t *mountTable) find(clientDirectory []byte, caller snapshot.Credentials) (*mountEntry, error) {
	directory, err := cleanDirectory(clientDirectory)
	if err != nil {
		return nil, err
	}
	if m := t.Get(directory); m != nil {
		return m, nil
	}
	if directory, err = snapshot.ResolvePath(directory, caller, t.findOwningMount); err != nil {
		return nil, err
	}
	if m := t.Get(directory); m != nil {
		return m, nil
	}
	if outer := t.FindOuter(directory); outer != "" {
		return nil, apierror.New(apierror.NotFound, "%q is not the root of a mount; it is inside the mount at %q", directory, outer)
	}
	return nil, newNotMountedError(directory)
}

func newNotMountedError(directory string) error {
	return apierror.New(apierror.NotFound, "this executor has no mount at %q", directory)
}

// remove takes an acquired mount out of the table.
func (t *mountTable) remove(m *mountEntry) {
	if m.socket != nil {
		m.socket.close()
	}
	t.Remove(m)
}

// listStatuses returns the status of each published mount.
func (t *mountTable) listStatuses() (statuses []*mountStatus) {
	for _, m := range t.List() {
		if status := m.status.Load(); status != nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// listMountIDs returns the IDs of the published mounts.
func (t *mountTable) listMountIDs() (mountIDs []id.Mount) {
	for _, status := range t.listStatuses() {
		mountIDs = append(mountIDs, status.id)
	}
	return mountIDs
}

func cleanDirectory(clientDirectory []byte) (string, error) {
	directory := string(clientDirectory)
	if len(directory) > manifest.MaxPathBytes {
		return "", apierror.New(apierror.InvalidArgument, "directory %.80q... has %d bytes, and the limit is %d", directory, len(directory), manifest.MaxPathBytes)
	}
	if !filepath.IsAbs(directory) || strings.IndexByte(directory, 0) >= 0 {
		return "", apierror.New(apierror.InvalidArgument, "directory %q must be an absolute path without NUL", directory)
	}
	if strings.Contains(directory+"/", "/../") {
		return directory, nil // Its meaning depends on symbolic links, which the caller resolves.
	}
	return filepath.Clean(directory), nil
}
