package state

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An identity is revoked by name, for good. Since version 3 a removed member is revoked by its qualified name instead, so that
// another node can take its name. Only the transport enforces that. The keys include the deployment's ID, because a backup
// can be restored under another CA, whose names are other identities.

func makeRevocationKey(clusterID, name string) []byte {
	return makeKey(tableRevocation, []byte(format.GetDeploymentID(clusterID)), separator, []byte(name))
}

func (t *transaction) isRevoked(name string) bool {
	return t.global.HasRevocations && t.get(makeRevocationKey(t.membership.GetClusterId(), name)) != nil
}

func (t *transaction) addRevocation(name string) {
	if !t.isRevoked(name) {
		t.set(makeRevocationKey(t.membership.GetClusterId(), name), nil)
		t.global.HasRevocations = true
		t.set(makeKey(tableRevocation, []byte(format.GetDeploymentID(t.membership.GetClusterId()))), encodeNumber(t.global.Index))
	}
}

func (t *transaction) listMemberNames() (names []string) {
	for _, member := range t.membership.GetMembers() {
		names = append(names, member.Name)
	}
	return names
}

// revokeIdentity also releases the session's mounts and stages, and then forgets the session.
func (t *transaction) revokeIdentity(revocation *pb.RevokeIdentity) (*pb.Result, error) {
	name, plainName := revocation.Name, revocation.Name
	if t.isActive(format.StateVersion4) {
		plainName, _, _ = strings.Cut(name, "#")
	}
	if err := manifest.ValidateName("node", plainName); err != nil {
		return nil, err
	}
	if slices.Contains(t.listMemberNames(), plainName) {
		return nil, apierror.New(apierror.InvalidArgument, "%q is a member of the storage cluster; use cluster remove, which also revokes it", name)
	}
	t.addRevocation(name)
	session, budget := t.getSession(name), workBudget(maxReleasesPerEntry)
	session.RenewedClock = -maxDuration - 1 // If the sender stops, ticks release the rest.
	if !t.expireSession(name, session, &budget) {
		return &pb.Result{InProgress: true}, nil
	}
	t.delete(makeKey(tableSession, []byte(name)))
	t.delete(makeKey(tableAcknowledgement, []byte(name)))
	return &pb.Result{}, nil
}

// revokeRemovedMembers revokes the names that have left the membership since the last call, whichever way they were removed.
func (t *transaction) revokeRemovedMembers() {
	if !t.isActive(format.StateVersion2) {
		return
	}
	key, names := makeKey(tableMemberNames, []byte(format.GetDeploymentID(t.membership.GetClusterId()))), t.listMemberNames()
	entries := slices.Clone(names)
	if t.isActive(format.StateVersion3) {
		for index, member := range t.membership.GetMembers() {
			entries[index] = identity.GetQualifiedName(member.Name, member.Id)
		}
	}
	previous, current := t.get(key), []byte(strings.Join(entries, " "))
	if bytes.Equal(previous, current) {
		return
	}
	for entry := range strings.FieldsSeq(string(previous)) {
		if slices.Contains(names, entry) || slices.Contains(entries, entry) {
			continue
		}
		t.addRevocation(entry)
		if name, _, isQualified := strings.Cut(entry, "#"); isQualified && t.isActive(format.StateVersion3) {
			t.addRevocation(identity.GetQualifiedName(name, 0)) // Its certificate may lack the node ID.
		}
	}
	t.set(key, current)
}

// ListRevokedNames returns the log index of the cluster's last revocation and, if that is above knownIndex, all revoked names.
func (v *View) ListRevokedNames(clusterID string, knownIndex uint64) (index uint64, names []string, err error) {
	defer catchFailure(&err)
	if index = decodeNumber(v.get(makeKey(tableRevocation, []byte(format.GetDeploymentID(clusterID))))); index <= knownIndex {
		return index, nil, nil
	}
	for name := range v.scan(makeRevocationKey(clusterID, ""), nil) {
		names = append(names, string(name))
	}
	return index, names, nil
}

// A restored or added cell lacks the revocations from before its founding, until it gets those of a cell that has them.
// The revocation horizon is the time up to which some may be missing. See journal/bugs/override-undoes-a-revocation.md.

// unknownHorizon is that of a new cell. No revocation reaches it until it is added, however long after its founding that is.
const unknownHorizon = math.MaxInt64

// getRevocationHorizon accepts a nil record.
func getRevocationHorizon(record *pb.CellRecord, clusterID string) int64 {
	if record == nil || record.RevocationHorizon == nil {
		return format.GetFoundingTime(clusterID)
	}
	return record.GetRevocationHorizon()
}

func (t *transaction) lowerRevocationHorizon(update *pb.LowerRevocationHorizon) (*pb.Result, error) {
	if !t.isActive(format.StateVersion5) {
		return nil, newUnknownOperationError()
	} else if !bytes.Equal(update.ClusterEpoch, t.global.ClusterEpoch) {
		return nil, apierror.New(apierror.Conflict, "cluster_epoch is %x, expected %x", update.ClusterEpoch, t.global.ClusterEpoch)
	}
	record := t.getCellRecord()
	record.RevocationHorizon = new(min(update.Horizon, getRevocationHorizon(record, t.membership.GetClusterId())))
	t.saveCellRecord(record)
	return &pb.Result{}, nil
}

// GetRevocationHorizon also reports whether the cell has compared its revocations with the other cells', which can lower the horizon.
func (v *View) GetRevocationHorizon(clusterID string) (horizon int64, isReconciled bool, err error) {
	defer catchFailure(&err)
	record := v.getCellRecord()
	horizon = getRevocationHorizon(record, clusterID)
	return horizon, record != nil && !record.IsUnreconciled && horizon != unknownHorizon, nil
}
