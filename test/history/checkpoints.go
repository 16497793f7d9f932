package history

// A session that migrates keeps its MountPath. So every later verdict on the resumed mount is judged by the state of the original.

// The kinds of operation on checkpoints.
const (
	Checkpoint Kind = "checkpoint"
	// Resume is the mount of the session's last checkpoint, whose Content it repeats.
	Resume Kind = "resume"
	// CommitCopy is a commit of the mount that a session left behind, after the session has committed the changes that both held.
	CommitCopy Kind = "commit-copy"
)

func (o *Operation) isAboutCheckpoint() bool {
	return o.Kind == Checkpoint || o.Kind == Resume || o.Kind == CommitCopy
}

// checkCheckpointCall leaves the mount's state as it is, because no such call may change it.
func (c *checker) checkCheckpointCall(mount *mountState, operation *Operation) {
	switch {
	case operation.Kind != CommitCopy && operation.Outcome == Refused:
		c.addViolation(operation, "a checkpoint cannot conflict")
	case operation.Outcome != Succeeded:
	case operation.Kind == CommitCopy:
		c.addViolation(operation, "P3: a checkpointed change was committed twice")
	case operation.Generation != mount.generation:
		c.addViolation(operation, "P2: the checkpoint has generation %d, and its mount has %d", operation.Generation, mount.generation)
	case operation.IsObserved:
		if err := CompareSnapshots(operation.Content, operation.Observed); err != nil {
			c.addViolation(operation, "P2: the resumed mount differs from the original: %v", err)
		}
	}
}
