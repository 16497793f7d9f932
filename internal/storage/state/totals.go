package state

import (
	"context"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Once the cluster has a digest key, every change also updates its workspace's keyed sum. The sum of an older
// workspace therefore lacks a constant: the terms of the entries that it had when the key was set. The leader
// computes that from a snapshot while commits go on, and CompleteKeyedSum adds it in one bounded entry (I4).

// getDigestKey returns nil before version 2.
func (t *transaction) getDigestKey() *manifest.DigestKey {
	return manifest.ParseDigestKey(t.global.DigestKey)
}

// parseDigest returns zero for an empty field.
func parseDigest(field []byte) (digest manifest.Digest) {
	copy(digest[:], field)
	return digest
}

func (t *transaction) replaceInTotals(totals *pb.Totals, old, entry manifest.Entry) {
	oldDigest, entryDigest := old.ComputeDigest(), entry.ComputeDigest()
	digest := parseDigest(totals.Digest).Subtract(oldDigest).Add(entryDigest)
	totals.Digest = append(totals.Digest[:0], digest[:]...)
	if key := t.getDigestKey(); key != nil {
		sum := parseDigest(totals.KeyedSum).Subtract(key.ComputeTerm(old.ExtendDigest(oldDigest))).Add(key.ComputeTerm(entry.ExtendDigest(entryDigest)))
		totals.KeyedSum = append(totals.KeyedSum[:0], sum[:]...)
	}
	totals.EntryCount += countExisting(entry) - countExisting(old)
	totals.TotalBytes += entry.Size - old.Size
}

func addTotals(a, b *pb.Totals) *pb.Totals {
	digest := parseDigest(a.GetDigest()).Add(parseDigest(b.GetDigest()))
	totals := &pb.Totals{
		Digest:      digest[:],
		EntryCount:  a.GetEntryCount() + b.GetEntryCount(),
		TotalBytes:  a.GetTotalBytes() + b.GetTotalBytes(),
		ChangeCount: a.GetChangeCount() + b.GetChangeCount(),
	}
	if sum := parseDigest(a.GetKeyedSum()).Add(parseDigest(b.GetKeyedSum())); sum != (manifest.Digest{}) {
		totals.KeyedSum = sum[:]
	}
	return totals
}

// computeKeyedDigest returns that of the head, or nil if the workspace's keyed sum is incomplete.
func (t *transaction) computeKeyedDigest(workspace *pb.WorkspaceRecord) []byte {
	if !workspace.HasKeyedSum {
		return nil
	}
	digest := t.getDigestKey().ComputeKeyedDigest(parseDigest(workspace.Totals.GetKeyedSum()))
	return digest[:]
}

// getCompleteKeyedSum returns that of the head, or nil if it is incomplete.
func getCompleteKeyedSum(workspace *pb.WorkspaceRecord) []byte {
	if !workspace.HasKeyedSum {
		return nil
	}
	sum := parseDigest(workspace.Totals.GetKeyedSum())
	return sum[:]
}

// completeKeyedSum also gives the head a keyed digest. Only mounts get that one, so that the log's stays the same.
func (t *transaction) completeKeyedSum(completion *pb.CompleteKeyedSum) (*pb.Result, error) {
	if t.getDigestKey() == nil {
		return nil, apierror.New(apierror.InvalidArgument, "the cluster has no digest key")
	}
	workspace, err := t.findWorkspaceByID(completion.WorkspaceId)
	if err != nil || workspace.HasKeyedSum {
		return &pb.Result{}, err
	}
	workspace.Totals, workspace.HasKeyedSum = addTotals(workspace.Totals, &pb.Totals{KeyedSum: completion.MissingSum}), true
	workspace.StoredBytes += completion.MissingStoredBytes
	head := t.getGeneration(workspace, workspace.Head)
	head.LateKeyedDigest, head.KeyedSum = t.computeKeyedDigest(workspace), getCompleteKeyedSum(workspace)
	t.saveGeneration(workspace, head)
	t.saveWorkspace(workspace)
	return &pb.Result{}, nil
}

// ListIncompleteKeyedSums returns the workspaces that need CompleteKeyedSum. Once the cluster has a digest key, the list only shrinks.
func (v *View) ListIncompleteKeyedSums() (workspaceIDs []id.Workspace, err error) {
	defer catchFailure(&err)
	var unmounted []id.Workspace
	for _, value := range v.scan(makeKey(tableWorkspace), nil) {
		switch workspace := decodeRecord[pb.WorkspaceRecord](value); {
		case workspace.HasKeyedSum || workspace.Status == statusPurging:
		case workspace.PinCount > 0:
			workspaceIDs = append(workspaceIDs, id.Workspace(workspace.Id))
		default:
			unmounted = append(unmounted, id.Workspace(workspace.Id))
		}
	}
	return append(workspaceIDs, unmounted...), nil
}

// PlanKeyedSum reads the workspace's head. It returns nil while a stage that is older than the digest key is open:
// that stage may lack the terms of its first batches, so what the workspace lacks is not constant yet.
func (v *View) PlanKeyedSum(ctx context.Context, workspaceID id.Workspace) (_ *pb.CompleteKeyedSum, err error) {
	defer catchFailure(&err)
	global := v.getGlobal()
	key, workspace := manifest.ParseDigestKey(global.DigestKey), v.getWorkspace(workspaceID.Bytes())
	if key == nil || workspace.GetHead() == 0 || len(workspace.Stages) > 0 && workspace.Stages[0].Number < global.DigestKeyIndex {
		return nil, nil
	}
	rows := v.openRows(workspace)
	defer rows.close()
	var plain, keyed manifest.Digest
	for path := range rows.scanPaths(nil) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		version, _ := rows.advance(path, workspace.Head)
		entry := version.parseEntry(path)
		digest := entry.ComputeDigest()
		plain, keyed = plain.Add(digest), keyed.Add(key.ComputeTerm(entry.ExtendDigest(digest)))
	}
	if expected := parseDigest(workspace.Totals.GetDigest()); plain != expected {
		return nil, fmt.Errorf("the rows of workspace %q have digest %s, expected %s", workspace.Name, plain, expected)
	}
	missing := keyed.Subtract(parseDigest(workspace.Totals.GetKeyedSum()))
	return &pb.CompleteKeyedSum{
		WorkspaceId: workspace.Id, MissingSum: missing[:], MissingStoredBytes: v.measureStoredBytes(workspace.Id) - workspace.StoredBytes,
	}, nil
}
