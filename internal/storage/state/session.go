package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A session is one executor. Its holdings are its mounts and stages, and one lease covers them all.

// maxReleasesPerEntry bounds the holdings that one RenewSession releases.
const maxReleasesPerEntry = 256

func makeHoldingKey(session string, holdingID []byte) []byte {
	return makeKey(tableHolding, []byte(session), separator, holdingID)
}

func (s *store) getSession(session string) *pb.SessionRecord {
	return decodeRecord[pb.SessionRecord](s.get(makeKey(tableSession, []byte(session))))
}

func (t *transaction) extendLease(session string) {
	record := t.getSession(session)
	record.RenewedClock, record.IsReleased = t.global.Clock, false
	t.setRecord(makeKey(tableSession, []byte(session)), record)
}

// reportLeaseTTL records that the result of this entry tells the session the lease TTL.
func (t *transaction) reportLeaseTTL(session string) {
	if record := t.getSession(session); record.ReportedTtlNs != t.global.LeaseTtlNs && t.isActive(format.StateVersion2) {
		record.ReportedTtlNs = t.global.LeaseTtlNs
		t.setRecord(makeKey(tableSession, []byte(session)), record)
	}
}

// getLeaseEnd counts the lease TTL, since version 2, from when the next renewal is due.
func (t *transaction) getLeaseEnd(session *pb.SessionRecord) int64 {
	end := session.RenewedClock + t.global.LeaseTtlNs
	if t.isActive(format.StateVersion2) {
		end += int64(format.GetRenewalInterval(time.Duration(max(session.ReportedTtlNs, t.global.LeaseTtlNs))))
	}
	return end
}

func (t *transaction) addHolding(session string, holdingID []byte) {
	t.set(makeHoldingKey(session, holdingID), encodeNumber(t.global.Index))
	t.extendLease(session)
}

func (t *transaction) releaseHolding(holdingID []byte) {
	if mount := t.getMount(holdingID); mount != nil {
		t.closeMount(mount)
	} else {
		t.abortStage(t.getStage(holdingID))
	}
}

func (t *transaction) renewSession(r request, renewal *pb.RenewSession) (*pb.Result, error) {
	if err := cmp.Or(
		checkLimit("the number of live IDs", len(renewal.LiveIds), MaxLiveIDs),
		checkLimit("the number of pending purges", len(renewal.Erasure.GetPendingIndexes()), MaxListLength),
	); err != nil {
		return nil, err
	}
	result := &pb.Result{LeaseTtlNs: t.global.LeaseTtlNs}
	notHeld := make(map[string]bool, len(renewal.LiveIds))
	for _, liveID := range renewal.LiveIds {
		if err := validateID("an element of live_ids", liveID); err != nil {
			return nil, err
		}
		notHeld[string(liveID)] = true
	}
	observedIndex := min(renewal.ObservedIndex, t.global.Index)
	if t.global.FenceIndex > 0 && renewal.ObservedIndex > t.global.Index {
		observedIndex = t.global.FenceIndex // The executor saw entries that were lost, so its index says nothing about later ones.
	}
	budget := workBudget(maxReleasesPerEntry)
	for holdingID, openedIndex := range t.scan(makeHoldingKey(r.Session, nil), nil) {
		if notHeld[string(holdingID)] && decodeNumber(openedIndex) > t.global.FenceIndex {
			delete(notHeld, string(holdingID))
		} else if decodeNumber(openedIndex) <= max(observedIndex, t.global.FenceIndex) {
			if result.InProgress = !budget.spend(1); result.InProgress {
				return result, nil
			}
			t.releaseHolding(holdingID)
		}
	}
	for _, liveID := range slices.Sorted(maps.Keys(notHeld)) {
		result.ExpiredMountIds = append(result.ExpiredMountIds, []byte(liveID))
	}
	// A delayed renewal must not replace a newer list.
	key := makeKey(tableAcknowledgement, []byte(r.Session))
	if observedIndex >= getRecord[pb.AcknowledgementRecord](&t.store, key).GetObservedIndex() {
		t.setRecord(key, &pb.AcknowledgementRecord{ObservedIndex: observedIndex, UnresolvedIds: result.ExpiredMountIds})
	}
	if renewal.Erasure != nil && t.isActive(format.StateVersion2) {
		session := t.getSession(r.Session)
		session.Erasure = renewal.Erasure
		t.setRecord(makeKey(tableSession, []byte(r.Session)), session)
	}
	t.extendLease(r.Session)
	t.reportLeaseTTL(r.Session)
	return result, nil
}

// expireSessions checks the next sessions in turn, and reports whether an expired one has holdings left.
func (t *transaction) expireSessions() (hasMore bool) {
	cursorKey := makeKey(tableCursor, []byte{byte(tableSession)})
	cursor := t.get(cursorKey)
	checks, releases := workBudget(4*tickBudget), workBudget(tickBudget)
	var next []byte
	for name, value := range t.scan(makeKey(tableSession), cursor) {
		session := decodeRecord[pb.SessionRecord](value)
		if !session.IsReleased && t.getLeaseEnd(session) < t.global.Clock {
			hasMore = !t.expireSession(string(name), session, &releases)
		}
		if hasMore || !checks.spend(1) {
			next = bytes.Clone(name)
			break
		}
	}
	if !bytes.Equal(next, cursor) {
		t.set(cursorKey, next)
	}
	return hasMore
}

func (t *transaction) expireSession(name string, session *pb.SessionRecord, budget *workBudget) (isReleased bool) {
	session.ExpiredClock, session.IsReleased = t.global.Clock, true
	for holdingID := range t.scan(makeHoldingKey(name, nil), nil) {
		if session.IsReleased = budget.spend(1); !session.IsReleased {
			break
		}
		t.releaseHolding(holdingID)
	}
	t.setRecord(makeKey(tableSession, []byte(name)), session)
	return session.IsReleased
}

func (s *store) getMount(mountID []byte) *pb.MountRecord {
	return getRecord[pb.MountRecord](s, makeKey(tableMount, mountID))
}

func newMountExpired(mountID []byte) error {
	return apierror.New(apierror.BaseExpired, "mount %x no longer pins its base: it was closed, its lease expired, or storage recovered from a loss", mountID)
}

// findOwnMount returns an open mount of the request's session.
func (t *transaction) findOwnMount(r request, mountID, workspaceID []byte) (*pb.MountRecord, error) {
	if err := cmp.Or(validateID("mount_id", mountID), validateID("workspace_id", workspaceID)); err != nil {
		return nil, err
	}
	mount := t.getMount(mountID)
	switch {
	case mount == nil || t.isFenced(mount.Session, mountID):
		return nil, newMountExpired(mountID)
	case mount.Session != r.Session:
		return nil, apierror.New(apierror.PermissionDenied, "mount %x belongs to executor %q, not %q", mountID, mount.Session, r.Session)
	case !bytes.Equal(mount.WorkspaceId, workspaceID):
		return nil, apierror.New(apierror.InvalidArgument, "mount %x is of workspace %x, not %x", mountID, mount.WorkspaceId, workspaceID)
	}
	return mount, nil
}

func (t *transaction) openMount(r request, open *pb.OpenMount) (*pb.Result, error) {
	labelBytes := 0
	for key, value := range open.Labels {
		labelBytes += len(key) + len(value) + 1
	}
	if err := cmp.Or(validateID("mount_id", open.MountId), checkLimit("the size of the labels", labelBytes, maxLabelBytes)); err != nil {
		return nil, err
	}
	workspace, err := t.findWorkspace(open.Workspace)
	if err != nil {
		return nil, err
	}
	if len(open.WorkspaceId) > 0 && !bytes.Equal(open.WorkspaceId, workspace.Id) {
		return nil, apierror.New(apierror.NotFound, "workspace %q was deleted, and another one has taken its name", open.Workspace)
	}
	if t.getMount(open.MountId) != nil {
		mount, err := t.findOwnMount(r, open.MountId, workspace.Id)
		if err != nil {
			return nil, err
		}
		return t.describeMount(workspace, t.getGeneration(workspace, mount.Generation)), nil
	}
	// A delayed duplicate must not reopen an expired mount at a newer generation than its owner believes.
	if t.isOutsideRequestWindow(r) || r.IssuedClock < t.getSession(r.Session).ExpiredClock {
		return nil, newRequestExpired(r)
	}
	if len(workspace.Rules.GetTrackReads()) > 0 && !open.KnowsTrackedReads && t.isActive(format.StateVersion4) {
		return nil, apierror.New(apierror.InvalidArgument, "workspace %q has the rule track_reads, which this executor would ignore: upgrade it", workspace.Name)
	}
	checkpoint, err := t.findResumedCheckpoint(workspace, open)
	if err != nil {
		return nil, err
	}
	forkMerges, err := t.listForkMerges(workspace, open.MergedForkId)
	if err != nil {
		return nil, err
	}
	generation, err := t.findGeneration(workspace, cmp.Or(checkpoint.GetInfo().GetGeneration(), open.Generation))
	if err == nil && open.SourceGeneration != 0 {
		_, err = t.findGeneration(workspace, open.SourceGeneration)
	}
	if err != nil {
		return nil, err
	}
	if t.getStage(open.MountId) != nil && t.get(makeHoldingKey(r.Session, open.MountId)) != nil {
		return nil, apierror.New(apierror.InvalidArgument, "mount ID %x is already in use", open.MountId)
	}
	mount := &pb.MountRecord{
		Id: open.MountId, Writer: t.global.Index, Session: r.Session, WorkspaceId: workspace.Id,
		Generation: generation.Info.Generation, SourceGeneration: cmp.Or(checkpoint.GetRebasedGeneration(), open.SourceGeneration), OpenedNs: r.WallTimeNs,
		Labels: open.Labels, Inherited: append(forkMerges, checkpoint.GetInherited()...), OriginIds: t.listOriginIDs(r, workspace, open.ReplacedMountId),
	}
	if t.isActive(format.StateVersion4) {
		mount.PublicMountId = open.PublicMountId
		if err := checkLimit("the length of public_mount_id", len(mount.PublicMountId), maxTextBytes); err != nil {
			return nil, err
		}
	}
	t.setRecord(makeKey(tableMount, mount.Id), mount)
	t.addHolding(r.Session, mount.Id)
	t.reportLeaseTTL(r.Session)
	t.addMountPins(workspace, mount, 1)
	return t.describeMount(workspace, generation), nil
}

// listOriginIDs returns the origin_ids of a mount that replaces another. Further rebases keep the list as it is.
func (t *transaction) listOriginIDs(r request, workspace *pb.WorkspaceRecord, replacedID []byte) [][]byte {
	if len(replacedID) == 0 {
		return nil
	}
	replaced, err := t.findOwnMount(r, replacedID, workspace.Id)
	if err != nil {
		return nil // Its pins ended with its lease.
	}
	if len(replaced.OriginIds) > 0 {
		return replaced.OriginIds
	}
	originIDs := [][]byte{replaced.Id}
	for _, commits := range replaced.Inherited {
		originIDs = append(originIDs, commits.MountId)
	}
	return originIDs
}

func (t *transaction) describeMount(workspace *pb.WorkspaceRecord, generation *pb.GenerationRecord) *pb.Result {
	if len(generation.LateKeyedDigest) > 0 {
		generation.Info.KeyedDigest = generation.LateKeyedDigest
	}
	return &pb.Result{Workspace: describeWorkspace(workspace), Generation: generation.Info, LeaseTtlNs: t.global.LeaseTtlNs, DigestKey: t.global.DigestKey}
}

func (t *transaction) closeMounts(r request, closing *pb.CloseMounts) (*pb.Result, error) {
	if err := checkLimit("the number of mount IDs", len(closing.MountIds), MaxListLength); err != nil {
		return nil, err
	}
	for _, mountID := range closing.MountIds {
		if mount := t.getMount(mountID); mount != nil && mount.Session == r.Session {
			t.closeMount(mount)
		}
	}
	return &pb.Result{}, nil
}

func (t *transaction) closeMount(mount *pb.MountRecord) {
	t.delete(makeKey(tableMount, mount.Id))
	t.delete(makeHoldingKey(mount.Session, mount.Id))
	t.addMountPins(t.getWorkspace(mount.WorkspaceId), mount, -1)
}

// addMountPins also saves the workspace. A mount's own commits need no pin record, because they name the mount.
func (t *transaction) addMountPins(workspace *pb.WorkspaceRecord, mount *pb.MountRecord, delta int64) {
	t.addPin(workspace, mount.Generation, delta)
	t.addInheritedPins(workspace, mount.Inherited, delta)
	for _, originID := range mount.OriginIds {
		t.addCommitPins(workspace, originID, delta)
	}
	for _, generation := range mount.RebasedGenerations {
		t.addPin(workspace, generation, delta)
	}
	if mount.SourceGeneration != 0 {
		t.addPin(workspace, mount.SourceGeneration, delta)
	}
	if workspace.IsCounted {
		t.saveCountedWorkspace(workspace) // Pins change no usage.
	} else {
		t.saveWorkspace(workspace)
	}
}

// pinRebasedGenerations keeps the common ancestors of a live-rebased mount's later merges, which its checkpoints need too.
// It releases no generation above next_generation, so a delayed duplicate cannot undo a later command.
func (t *transaction) pinRebasedGenerations(r request, pin *pb.PinRebasedGenerations) (*pb.Result, error) {
	if !t.isActive(format.StateVersion4) {
		return nil, apierror.New(apierror.InvalidArgument, "the pin of a live rebase needs format version %d", format.StateVersion4)
	}
	mount, err := t.findOwnMount(r, pin.MountId, pin.WorkspaceId)
	if err != nil {
		return nil, err
	}
	workspace := t.getWorkspace(mount.WorkspaceId)
	next, err := t.findGeneration(workspace, pin.NextGeneration)
	if err != nil {
		return nil, err
	}
	pinned := []uint64{next.Info.Generation}
	t.addPin(workspace, pinned[0], 1)
	for _, generation := range mount.RebasedGenerations {
		if generation > pinned[0] || generation == pin.CurrentGeneration && generation != pinned[0] {
			pinned = append(pinned, generation)
		} else {
			t.addPin(workspace, generation, -1)
		}
	}
	mount.RebasedGenerations = pinned
	t.setRecord(makeKey(tableMount, mount.Id), mount)
	t.saveWorkspace(workspace)
	return &pb.Result{}, nil
}

func makePinKey(workspace *pb.WorkspaceRecord, generation uint64) []byte {
	return makeKey(tablePin, workspace.Id, encodeNumber(generation))
}

func (t *transaction) addPin(workspace *pb.WorkspaceRecord, generation uint64, delta int64) {
	key := makePinKey(workspace, generation)
	if count := int64(decodeNumber(t.get(key))) + delta; count > 0 {
		t.set(key, encodeNumber(uint64(count)))
	} else {
		t.delete(key)
	}
	if workspace.PinCount += delta; t.isExpiredAndUnpinned(workspace) {
		t.startTimer(timerForkExpiry, t.global.Clock, workspace.Id, nil)
	}
	if delta < 0 && generation < workspace.Head {
		t.noteGarbage(workspace, t.getRetentionStart())
	}
}
