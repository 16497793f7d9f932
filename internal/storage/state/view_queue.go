package state

import (
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// QueuedCommitIdleTimeout is how long others wait for a queued commit that makes no step. Its sender then stages it again.
const QueuedCommitIdleTimeout = 4 * time.Second

// QueuedCommit is a staged commit in a publish queue. Any sender of a later one can apply it.
type QueuedCommit struct {
	Command *pb.Command
	// TouchedClock changes with each step of the stage, and with each repetition of Command.
	TouchedClock int64
}

// ListQueuedCommits returns the queued commits of a workspace that have a request key, by stage number. A missing workspace has none.
func (v *View) ListQueuedCommits(name string) (_ map[uint64]QueuedCommit, err error) {
	defer catchFailure(&err)
	workspace, _ := v.findWorkspace(name)
	commits := map[uint64]QueuedCommit{}
	for _, reference := range workspace.GetPublishQueue() {
		if command := decodeRecord[pb.Command](v.get(makeKey(tableBatch, reference.Id))); command.RequestKey != "" {
			commits[reference.Number] = QueuedCommit{command, v.getStage(reference.Id).GetTouchedClock()}
		}
	}
	return commits, nil
}
