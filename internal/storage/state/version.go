package state

import (
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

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
	t.global.FormatVersion = raise.Version
	if len(t.global.DigestKey) == 0 {
		t.global.DigestKey, t.global.DigestKeyIndex = raise.DigestKey, t.global.Index
	}
	return &pb.Result{}, nil
}

func checkSupported(version format.StateVersion) error {
	if version > format.NewestStateVersion {
		return apierror.New(apierror.Internal, "format version %d is newer than version %d, which this build supports", version, format.NewestStateVersion)
	}
	return nil
}
