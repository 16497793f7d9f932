package state

import (
	"cmp"
	"iter"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A prefix is the part of a workspace's name up to one of its slashes. Since version 4, like everything here.
//
//   - tablePrefixUsage has the usage of every prefix, with or without a quota, so a new quota needs no scan.
//     It is the sum over the stored WorkspaceRecords with is_counted, and every write of one adds the difference.
//   - A workspace's bytes count until it is purged, and it counts as a workspace while it is live.
//   - Since version 4 they include the rows and generation records that were written at that version, until collection deletes them.
//     Since version 5 they include tags, labels and path rules.
//   - A checkpoint's bytes are in tableCheckpointBytes, under the workspace that it was made from, and follow that one's name.
//   - A command that adds data saves its records and then calls checkQuotas. A refusal discards both.
//
// See journal/quotas.md.

// MaxQuotaOvershoot is how far the call that reaches a limit of stored bytes may exceed it. A caller cannot predict a compressed size.
const MaxQuotaOvershoot = 256 << 20

// listPrefixes yields the prefixes of name, shortest first.
func listPrefixes(name string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := range len(name) {
			if name[index] == '/' && !yield([]byte(name[:index+1])) {
				return
			}
		}
	}
}

func (s *store) getCheckpointBytes(workspaceID []byte) int64 {
	return int64(decodeNumber(s.get(makeKey(tableCheckpointBytes, workspaceID))))
}

// countWorkspace precedes each write of the record.
func (t *transaction) countWorkspace(workspace *pb.WorkspaceRecord) {
	if t.isActive(format.StateVersion4) {
		if workspace.IsCounted = true; t.isActive(format.StateVersion5) {
			workspace.RuleBytes = int64(proto.Size(workspace.Rules))
		}
		t.replaceUsage(t.getWorkspace(workspace.Id), workspace)
	}
}

// migrateUsage completes the record of a workspace that predates version 4, if it has one.
func (t *transaction) migrateUsage(workspaceID []byte) {
	if workspace := t.getWorkspace(workspaceID); workspace != nil {
		if workspace.Name != "" {
			workspace.CreatedNs = t.getCreationTime(workspace)
		}
		t.countWorkspace(workspace)
		t.setRecord(makeKey(tableWorkspace, workspaceID), workspace)
	}
}

// replaceUsage accounts for the change of a workspace's record from previous to next. Either may be nil.
func (t *transaction) replaceUsage(previous, next *pb.WorkspaceRecord) {
	previousBytes, previousCount := getCountedUsage(previous)
	nextBytes, nextCount := getCountedUsage(next)
	if previous.GetName() == next.GetName() {
		t.addUsage(next.GetName(), nextBytes-previousBytes, nextCount-previousCount)
	} else {
		checkpointBytes := t.getCheckpointBytes(cmp.Or(previous, next).Id)
		t.addUsage(previous.GetName(), -previousBytes-checkpointBytes, -previousCount)
		t.addUsage(next.GetName(), nextBytes+checkpointBytes, nextCount)
	}
	t.addCheckpointBytes(previous.GetCheckpoint(), -previousBytes)
	t.addCheckpointBytes(next.GetCheckpoint(), nextBytes)
}

func getCountedUsage(workspace *pb.WorkspaceRecord) (storedBytes, workspaceCount int64) {
	if !workspace.GetIsCounted() {
		return 0, 0
	} else if workspace.Status == statusLive {
		return getChargedBytes(workspace), 1
	}
	return getChargedBytes(workspace), 0
}

func getChargedBytes(workspace *pb.WorkspaceRecord) int64 {
	return workspace.StoredBytes + sumMetadataBytes(workspace)
}

func sumMetadataBytes(workspace *pb.WorkspaceRecord) int64 {
	return workspace.MetadataBytes + workspace.LabelBytes + workspace.RuleBytes
}

// saveConfiguration is saveWorkspace after a change of the rules or of label_bytes. One that adds bytes is judged as a rename is.
func (t *transaction) saveConfiguration(workspace *pb.WorkspaceRecord) error {
	previous := t.getWorkspace(workspace.Id)
	previousBytes := previous.LabelBytes + int64(proto.Size(previous.Rules))
	if t.saveWorkspace(workspace); workspace.LabelBytes+workspace.RuleBytes <= previousBytes {
		return nil
	}
	return t.checkQuotas(workspace.Name, growth{byteCount: MaxQuotaOvershoot})
}

// deleteRow deletes the row at key, which an earlier log entry wrote, if it exists. The caller saves the workspace.
func (t *transaction) deleteRow(workspace *pb.WorkspaceRecord, key []byte) {
	if workspace.MetadataBytes > 0 {
		if value := t.get(key); decodeRecord[pb.RowRecord](value).IsCounted {
			workspace.MetadataBytes -= int64(len(key) + len(value))
		}
	}
	t.delete(key)
}

// saveMetadataBytes is saveWorkspace for a command that did not write the record before version 4.
func (t *transaction) saveMetadataBytes(workspace *pb.WorkspaceRecord) {
	if t.isActive(format.StateVersion4) {
		t.saveWorkspace(workspace)
	}
}

// addCheckpointBytes accepts a nil checkpoint.
func (t *transaction) addCheckpointBytes(checkpoint *pb.CheckpointRecord, byteCount int64) {
	if checkpoint == nil || byteCount == 0 {
		return
	}
	key := makeKey(tableCheckpointBytes, checkpoint.WorkspaceId)
	if sum := t.getCheckpointBytes(checkpoint.WorkspaceId) + byteCount; sum == 0 {
		t.delete(key)
	} else {
		t.set(key, encodeNumber(uint64(sum)))
	}
	t.addUsage(t.getWorkspace(checkpoint.WorkspaceId).GetName(), byteCount, 0)
}

func (t *transaction) addUsage(name string, storedBytes, workspaceCount int64) {
	if storedBytes == 0 && workspaceCount == 0 {
		return
	}
	for prefix := range listPrefixes(name) {
		key := makeKey(tablePrefixUsage, prefix)
		usage := decodeRecord[pb.Quota](t.get(key))
		usage.StoredBytes += storedBytes
		usage.WorkspaceCount += workspaceCount
		t.saveQuotaRecord(key, usage)
	}
}

// saveQuotaRecord deletes a record whose numbers are all 0.
func (t *transaction) saveQuotaRecord(key []byte, record *pb.Quota) {
	if value := encodeRecord(record); len(value) > 0 {
		t.set(key, value)
	} else {
		t.delete(key)
	}
}

// describeQuota adds the prefix and its usage to a record of tableQuota.
func (s *store) describeQuota(prefix []byte, quota *pb.Quota) *pb.Quota {
	usage := decodeRecord[pb.Quota](s.get(makeKey(tablePrefixUsage, prefix)))
	quota.Prefix, quota.StoredBytes, quota.WorkspaceCount = string(prefix), usage.StoredBytes, usage.WorkspaceCount
	return quota
}

// growth is what a call has added, which the usage already includes.
type growth struct {
	byteCount      int64
	isNewWorkspace bool
}

// checkQuotas judges a call that adds data to the workspace with this name.
// Its error omits the usage, because a prefix can cover workspaces that the caller may not see.
func (t *transaction) checkQuotas(name string, added growth) error {
	for prefix := range listPrefixes(name) {
		quota := getRecord[pb.Quota](&t.store, makeKey(tableQuota, prefix))
		if quota == nil {
			continue
		}
		t.describeQuota(prefix, quota)
		if added.isNewWorkspace && quota.MaxWorkspaces > 0 && quota.WorkspaceCount > quota.MaxWorkspaces {
			return apierror.New(apierror.LimitExceeded, "workspace %q would exceed the quota of %d workspaces on %q; delete one, or raise the quota",
				name, quota.MaxWorkspaces, prefix)
		}
		if quota.MaxStoredBytes > 0 && quota.StoredBytes-min(added.byteCount, MaxQuotaOvershoot) >= quota.MaxStoredBytes {
			return apierror.New(apierror.LimitExceeded, "workspace %q would exceed the quota of %d stored bytes on %q; "+
				"delete checkpoints, purge old generations or deleted workspaces, or raise the quota", name, quota.MaxStoredBytes, prefix)
		}
	}
	return nil
}

// checkCommitQuotas judges a commit, or its batches so far. It passes one that stores no chunk and does not grow the workspace.
func (t *transaction) checkCommitQuotas(workspace *pb.WorkspaceRecord, progress *pb.DeltaProgress) error {
	if progress.StoredBytes <= 0 && progress.Totals.GetEntryCount() <= 0 && progress.Totals.GetTotalBytes() <= 0 {
		return nil
	}
	return t.checkQuotas(workspace.Name, growth{byteCount: progress.StoredBytes + progress.MetadataBytes})
}

// checkMetadataQuotas bounds the commits that checkCommitQuotas always passes, because renames, link targets and messages add metadata.
// They pass until the usage is MaxQuotaOvershoot above the limit. Beyond that a commit must reduce the number of entries,
// and add no more metadata than its deletions need. Since version 4.
func (t *transaction) checkMetadataQuotas(workspace *pb.WorkspaceRecord, progress *pb.DeltaProgress) error {
	// A deletion adds its tombstone, its path in the generation record, and its directory's new time. The record also has a message and labels.
	const bytesPerTombstoneByte, generationRecordBytes = 4, 4 << 10
	isDeletion := progress.Totals.GetEntryCount() < 0 && progress.MetadataBytes <= bytesPerTombstoneByte*progress.TombstoneBytes+generationRecordBytes
	if !t.isActive(format.StateVersion4) || isDeletion {
		return nil
	}
	return t.checkQuotas(workspace.Name, growth{byteCount: MaxQuotaOvershoot})
}

func (t *transaction) setQuota(update *pb.SetQuotaRequest) (*pb.Result, error) {
	name, hasSlash := strings.CutSuffix(update.Prefix, "/")
	if !hasSlash || manifest.ValidateName("workspace", name) != nil {
		return nil, apierror.New(apierror.InvalidArgument, "prefix is %.200q, expected a workspace name's start that ends in /, such as acme/", update.Prefix)
	}
	if min(update.GetMaxStoredBytes(), update.GetMaxWorkspaces()) < 0 {
		return nil, apierror.New(apierror.InvalidArgument, "max_stored_bytes is %d and max_workspaces is %d, expected 0 or more",
			update.GetMaxStoredBytes(), update.GetMaxWorkspaces())
	}
	if err := t.checkCellForCreation(update.Prefix); err != nil {
		return nil, err
	}
	t.recordNamespace(update.Prefix)
	key := makeKey(tableQuota, []byte(update.Prefix))
	quota := decodeRecord[pb.Quota](t.get(key))
	if update.MaxStoredBytes != nil {
		quota.MaxStoredBytes = update.GetMaxStoredBytes()
	}
	if update.MaxWorkspaces != nil {
		quota.MaxWorkspaces = update.GetMaxWorkspaces()
	}
	t.saveQuotaRecord(key, quota)
	return &pb.Result{Quota: t.describeQuota([]byte(update.Prefix), quota)}, t.checkVersion4("a quota")
}

// ListQuotas returns one page of the quotas, by prefix.
func (v *View) ListQuotas(request *pb.ListQuotasRequest) (_ *pb.ListQuotasResponse, err error) {
	defer catchFailure(&err)
	response := &pb.ListQuotasResponse{}
	for prefix, value := range v.scanNames(tableQuota, request.GetPrefix(), request.GetAfter()) {
		if response.More = len(response.Quotas) == maxPageLength; response.More {
			break
		}
		response.Quotas = append(response.Quotas, v.describeQuota(prefix, decodeRecord[pb.Quota](value)))
	}
	return response, nil
}
