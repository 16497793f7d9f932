package state

import (
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// ErrOldEntry reports a log entry that needs the rules of a version below format.OldestStateVersion.
var ErrOldEntry = fmt.Errorf("the entry was written below format version %d, whose rules this build lacks; run release %s on the storage nodes "+
	"until that version is active, stop this one with SIGTERM, and start this build again", format.OldestStateVersion, format.IntermediateRelease)

// requireOldestVersion aborts with ErrOldEntry below format.OldestStateVersion. There this build applies only what an idle cluster leaves
// at the end of its log: ticks and renewals that fire no timer and change no workspace. Only their code may check for an older version.
func (t *transaction) requireOldestVersion() {
	if !t.isActive(format.OldestStateVersion) {
		abortOnError(ErrOldEntry)
	}
}

// HasOldState reports whether the state is below format.OldestStateVersion. It follows Reload or Apply.
func (m *Machine) HasOldState() bool { return m.global.GetFormatVersion() < format.OldestStateVersion }

// isActive reports whether this entry follows the rules of version.
func (t *transaction) isActive(version format.StateVersion) bool {
	return t.global.FormatVersion >= version
}

// raiseFormatVersion refuses if a member joined after the leader's poll, because its build is unknown.
func (t *transaction) raiseFormatVersion(raise *pb.RaiseFormatVersion) (*pb.Result, error) {
	if t.isActive(raise.Version) {
		return &pb.Result{}, nil
	}
	for _, member := range t.membership.GetMembers() {
		if !slices.Contains(raise.PolledMemberIds, member.Id) {
			return nil, apierror.New(apierror.Conflict, "member %d was not polled for format version %d", member.Id, raise.Version)
		}
	}
	abortOnError(checkSupported(raise.Version))
	activatesVersion4 := !t.isActive(format.StateVersion4) && raise.Version >= format.StateVersion4
	activatesVersion5 := !t.isActive(format.StateVersion5) && raise.Version >= format.StateVersion5
	t.global.FormatVersion = raise.Version
	if len(t.global.DigestKey) == 0 {
		t.global.DigestKey, t.global.DigestKeyIndex = raise.DigestKey, t.global.Index
	}
	if activatesVersion4 {
		t.global.ClusterEpoch = format.GetClusterEpoch(t.global.ClusterEpoch, t.global.FenceIndex)
		t.createCellRecord()
		t.startAncestryMigration()
	}
	if activatesVersion5 {
		t.global.IsMigratingForks = true
		t.migrateForks()
	}
	return &pb.Result{}, nil
}

func checkSupported(version format.StateVersion) error {
	if version > format.NewestStateVersion {
		return apierror.New(apierror.Internal, "format version %d is newer than version %d, which this build supports", version, format.NewestStateVersion)
	}
	return nil
}

// checkVersion4 refuses a command of version 4 that arrives earlier. feature names what it sets.
func (t *transaction) checkVersion4(feature string) error {
	if t.isActive(format.StateVersion4) {
		return nil
	}
	return apierror.New(apierror.InvalidArgument, "%s needs format version %d", feature, format.StateVersion4)
}
