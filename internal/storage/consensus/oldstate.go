package consensus

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

// A versionedMachine is a StateMachine that can read a state for which it lacks most rules.
type versionedMachine interface {
	// HasOldState reports whether the current state is such a one. Apply then fails for an entry that needs those rules.
	HasOldState() bool
}

// newCore returns the replica of options. With an old state it first applies the log to a batch that it discards,
// so that a member that would fail at an entry fails before the others count on it.
func (n *Node) newCore(options replica.Options) (*replica.Replica, error) {
	machine, ok := n.config.StateMachine.(versionedMachine)
	if !ok || !machine.HasOldState() {
		return replica.New(options)
	}
	batch, applied := n.store.State().NewIndexedBatch(), options.Applied
	defer batch.Close()
	options.CheckOldEntries = func(entries []*raftpb.Entry) (err error) {
		for ; len(entries) > 0 && err == nil && machine.HasOldState(); entries = entries[1:] {
			applied, _, err = replica.ApplyEntries(n.config.StateMachine, batch, applied, entries[:1])
		}
		return err
	}
	core, err := replica.New(options)
	return core, errors.Join(err, n.config.StateMachine.Reload(n.store.State()))
}
