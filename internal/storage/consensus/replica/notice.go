package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A commit notice is an append without entries, with which Raft announces each new commit index.
// Notices and their responses would be half of all messages, and no proposer waits for them. So the
// leader withholds each follower's newest one: the next append makes it redundant, and otherwise it
// is sent at the next tick, or when that follower starts a read. To Raft this is delay and loss.

// sendRaft sends message, unless it is a commit notice for a follower that was sent the whole log.
func (r *Replica) sendRaft(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgApp {
		r.takeNotice(message.GetTo())
		if len(message.GetEntries()) == 0 && message.GetIndex() == r.log.last.GetIndex() && !r.getPeer(message.GetTo()).isRejoining {
			r.notices = append(r.notices, message)
			return
		}
	}
	r.send(Message{To: message.GetTo(), Raft: message})
}

// takeNotice removes and returns the notice that is withheld from a follower, or nil.
func (r *Replica) takeNotice(to uint64) *raftpb.Message {
	index := slices.IndexFunc(r.notices, func(notice *raftpb.Message) bool { return notice.GetTo() == to })
	if index < 0 {
		return nil
	}
	notice := r.notices[index]
	r.notices = slices.Delete(r.notices, index, index+1)
	return notice
}

func (r *Replica) sendNotice(to uint64) {
	if notice := r.takeNotice(to); notice != nil {
		r.send(Message{To: to, Raft: notice})
	}
}

func (r *Replica) sendAllNotices() {
	for len(r.notices) > 0 {
		r.sendNotice(r.notices[0].GetTo())
	}
}
