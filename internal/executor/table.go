package executor

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/proto/pb"
)

// maxMountCount keeps a session's live IDs within what one renewal can list.
const maxMountCount = 16384

var openMounts = metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "snapws_mounts", Help: "Mounts on this executor."})

var errDraining = apierror.New(apierror.Unavailable, "the executor is draining, and takes no new mounts")

// An instance is a directory's mount at one generation. A rebase replaces it.
type instance struct {
	id          id.Mount
	record      *pb.LocalMount
	commitState *writeback.CommitState
	// view and snapshot are nil until a stored instance is recovered.
	view     *fetch.View
	snapshot snapshot.Mount
	// rebasedView is the generation of the last live rebase, or nil.
	rebasedView *fetch.View
}

const copyBackend = "copy"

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
	case i.record.GetBackend() == copyBackend:
		return verifiedBase{i.view}
	default:
		return i.view
	}
}

// checkCopiedBytes fails if the cache was damaged while the copy backend read from it.
func (i *instance) checkCopiedBytes() error {
	if i.record.GetBackend() == copyBackend {
		if err := i.view.CheckIntegrity(); err != nil {
			return apierror.New(apierror.Unavailable, "the cache was damaged during the mount, and the next mount fetches it again: %w", err)
		}
	}
	return nil
}

// A mount is an entry of the mount table. One call at a time uses it.
type mount struct {
	directory string
	lock      chan struct{}
	// idleLock is taken before lock by the work that skips a mount which a call is using. So its holder finds lock taken only by a call.
	idleLock *semaphore.Weighted
	// status is what other calls may read without the lock. It is nil until the mount is published.
	status      atomic.Pointer[mountStatus]
	preparation preparation
	expiry      expiry
	// isCanceling is set while CancelMount holds the lock and may remove the mount.
	isCanceling atomic.Bool
	// commitCallCount counts the calls of Commit that hold or await the lock. awaited is the acknowledgement that the last one needs, or nil.
	commitCallCount atomic.Int32
	awaited         atomic.Pointer[awaitedAcknowledgement]

	// The lock guards the other fields.
	*instance
	// alternatives are the other stored instances of the directory after an interrupted rebase, until recovery finds the published one.
	alternatives []*instance
	// recoveryErr says why the instance has no snapshot.
	recoveryErr error
	isRemoved   bool
	// isEnding is set during endMount, which may remove a mount that has an unreported commit.
	isEnding bool
	// socket is nil for a mount without one.
	socket *mountSocket
}

type mountStatus struct {
	id          id.Mount
	record      *pb.LocalMount
	view        *fetch.View
	base        writeback.Base
	snapshot    snapshot.Mount
	hasPending  bool
	unreported  *pb.UnreportedCommit
	expiry      *expiry
	recoveryErr error
	// rebasedGeneration is that of the last live rebase, or 0.
	rebasedGeneration uint64
}

func (m *mount) listInstances() []*instance {
	return append([]*instance{m.instance}, m.alternatives...)
}

func (m *mount) getStatus() *mountStatus {
	return &mountStatus{
		id: m.id, record: m.record, view: m.view, base: m.getBase(), snapshot: m.snapshot, hasPending: m.commitState.HasPending(), recoveryErr: m.recoveryErr,
		rebasedGeneration: m.getRebasedGeneration(), expiry: &m.expiry, unreported: m.commitState.DescribeUnreported(),
	}
}

func (m *mount) publishStatus() {
	if m.instance != nil {
		m.status.Store(m.getStatus())
	}
}

func (m *mount) acquire(ctx context.Context) error {
	defer m.preparation.interrupt()()
	select {
	case m.lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		if status := m.status.Load(); status != nil && status.hasPending {
			return apierror.New(apierror.OutcomeUnknown, "another command is still resolving the last commit of %q", m.directory)
		}
		return apierror.New(apierror.Busy, "another command is still working on %q", m.directory)
	}
}

func (m *mount) tryAcquire() bool {
	select {
	case m.lock <- struct{}{}:
		return true
	default:
		return false
	}
}

func (m *mount) release() {
	m.publishStatus()
	<-m.lock
}

// mountTable maps directories, with their symbolic links resolved, to mounts.
type mountTable struct {
	mutex  sync.Mutex
	mounts map[string]*mount
	// isDraining refuses new entries.
	isDraining atomic.Bool
	// keyLocks maps the mountKey of each running call of Mount to a channel that is closed when the call ends.
	keyLocks sync.Map
	// canceledCalls has the request IDs that CancelMount has received.
	canceledCalls *lru.Cache[string, struct{}]
	clock         servingClock
}

func newMountTable() *mountTable {
	canceledCalls, _ := lru.New[string, struct{}](maxCanceledCalls) // It fails only for a size below 1.
	return &mountTable{mounts: map[string]*mount{}, canceledCalls: canceledCalls}
}

// reserve returns the acquired mount at directory. If there was none, it adds one without an instance.
func (t *mountTable) reserve(ctx context.Context, directory string) (*mount, error) {
	for {
		m, isNew, err := t.findOrAdd(directory)
		if err != nil || isNew {
			return m, err
		}
		if err := m.acquire(ctx); err != nil {
			return nil, writeback.MarkUnapplied(err)
		}
		if !m.isRemoved {
			return m, nil
		}
		m.release()
	}
}

func (t *mountTable) findOrAdd(directory string) (m *mount, isNew bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if m := t.mounts[directory]; m != nil {
		return m, false, nil
	}
	if outer := t.findOuter(directory); outer != "" {
		return nil, false, apierror.New(apierror.InvalidArgument, "%q is inside the mount at %q", directory, outer)
	}
	// A mount that is still being made has no directory yet, so the target can be empty although it will contain that one.
	for inner := range t.mounts {
		if manifest.IsWithin(inner, directory) {
			return nil, false, apierror.New(apierror.InvalidArgument, "%q contains the mount at %q", directory, inner)
		}
	}
	if t.isDraining.Load() {
		return nil, false, errDraining
	}
	if len(t.mounts) >= maxMountCount {
		return nil, false, apierror.New(apierror.Busy, "this executor has its limit of %d mounts", maxMountCount)
	}
	m = t.add(directory)
	m.lock <- struct{}{}
	return m, true, nil
}

// add needs the mutex, unless the executor is not serving yet.
func (t *mountTable) add(directory string) *mount {
	m := &mount{directory: directory, lock: make(chan struct{}, 1), idleLock: semaphore.NewWeighted(1)}
	t.mounts[directory] = m
	openMounts.Inc()
	return m
}

// findOuter returns the directory of the mount that contains directory, or "". It needs the mutex.
func (t *mountTable) findOuter(directory string) string {
	for directory != "/" {
		if directory = filepath.Dir(directory); t.mounts[directory] != nil {
			return directory
		}
	}
	return ""
}

// findOwningMount implements snapshot.MountFinder. It knows a mount that has no snapshot by its path alone.
func (t *mountTable) findOwningMount(directories []snapshot.PathDirectory) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, m := range t.mounts {
		status := m.status.Load()
		for _, directory := range directories {
			if directory.Path == m.directory || status != nil && status.snapshot != nil && status.snapshot.OwnsDirectory(directory.ID) {
				return m.directory
			}
		}
	}
	return ""
}

// find returns the mount at a client's directory, not acquired.
func (t *mountTable) find(clientDirectory []byte, caller snapshot.Credentials) (*mount, error) {
	directory, err := cleanDirectory(clientDirectory)
	if err != nil {
		return nil, err
	}
	if m := t.get(directory); m != nil {
		return m, nil
	}
	if directory, err = snapshot.ResolvePath(directory, caller, t.findOwningMount); err != nil {
		return nil, err
	}
	if m := t.get(directory); m != nil {
		return m, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if outer := t.findOuter(directory); outer != "" {
		return nil, apierror.New(apierror.NotFound, "%q is not the root of a mount; it is inside the mount at %q", directory, outer)
	}
	return nil, newNotMountedError(directory)
}

func newNotMountedError(directory string) error {
	return apierror.New(apierror.NotFound, "this executor has no mount at %q", directory)
}

func (t *mountTable) get(directory string) *mount {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.mounts[directory]
}

// remove takes an acquired mount out of the table.
func (t *mountTable) remove(m *mount) {
	if m.socket != nil {
		m.socket.close()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	m.isRemoved = true
	delete(t.mounts, m.directory)
	openMounts.Dec()
}

// list returns the mounts in the order of their directories.
func (t *mountTable) list() []*mount {
	t.mutex.Lock()
	mounts := slices.Collect(maps.Values(t.mounts))
	t.mutex.Unlock()
	slices.SortFunc(mounts, func(a, b *mount) int { return cmp.Compare(a.directory, b.directory) })
	return mounts
}

// listStatuses returns the status of each published mount.
func (t *mountTable) listStatuses() (statuses []*mountStatus) {
	for _, m := range t.list() {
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
