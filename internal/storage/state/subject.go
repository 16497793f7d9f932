package state

import (
	"strings"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// selectSubject returns the subject that a generation records. Replicas of version 3 do not know the field.
func (t *transaction) selectSubject(subject string) string {
	if !t.isActive(format.StateVersion4) {
		return ""
	}
	return subject
}

// isHiddenByPrefix reports whether the workspace of checkpoint is outside the prefix of the token that asks for it.
func (t *transaction) isHiddenByPrefix(checkpoint *pb.CheckpointRecord, prefix string) bool {
	return t.isActive(format.StateVersion4) && !strings.HasPrefix(t.getWorkspace(checkpoint.WorkspaceId).GetName(), prefix)
}
