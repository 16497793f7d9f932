// Package commitfsm is the commit protocol of one mount, as a pure state machine. It has no I/O and no clock:
// package writeback passes events to Step, and executes the effects that it returns.
//
//	Idle --Call{StoresOnly}--> Stored --Call--> Open --AttemptBuilt--> Pending --AttemptApplied--> Applied
//	                                             ^                        |
//	                                             '--Call-- Rejected <-----' AttemptRejected
//
// Acknowledge leads from every phase but Pending to Idle. Abort does too, but retains an outcome.
//
// Invariants (I5):
//
//   - A request with options is synced before its caller can lose its outcome. Until a caller acknowledges a reply or aborts the request,
//     every commit of the mount executes under those options, and no rebase moves the generation of its preconditions.
//   - An attempt is synced, with its exact command, before any copy of it is sent. Only a Call sends it again. Every other operation withdraws it.
//   - Only a result that storage recorded, or the knowledge that no copy left, ends Pending. So a mount has at most one attempt.
//   - A request is executed only once the mount's Fence is durably empty, unless it goes to a fork.
//   - An outcome is reported until it is acknowledged. After a lost message the mount retains too much, and never too little.
package commitfsm

import (
	"cmp"

	"github.com/quillfern/snapws/proto/pb"
)

// Phase names the state of a mount's last request.
type Phase int

const (
	// Idle has no request and no outcome.
	Idle Phase = iota
	// Stored has a request whose execution has not begun. Its caller may have been told that it will never be applied.
	Stored
	// Open has a request that is executing, or whose execution ended without a result from storage.
	Open
	// Pending has an attempt that storage may have applied.
	Pending
	// Rejected has a request whose last attempt conflicted.
	Rejected
	// Applied has an outcome and no request.
	Applied
)

func (p Phase) String() string {
	return [...]string{"idle", "stored", "open", "pending", "rejected", "applied"}[p]
}

// State is a value: Step modifies neither it nor the messages that it references.
type State struct {
	phase Phase
	// directory is that of the mount, for error messages.
	directory string
	// request is nil in Idle and Applied.
	request *pb.OpenRequest
	// attempt is set only in Pending.
	attempt *pb.PendingCommit
	// outcome is the result that no caller has acknowledged. Outside Applied it is that of the previous request, or nil.
	outcome *pb.CommitOutcome
	// duplicates has the changes that were sent under a request key which another commit had used, or is nil.
	duplicates *pb.CommitOutcome
	// ticket is the acknowledgement_id of the only call that may acknowledge. abortedTicket is the ticket at the last Abort.
	ticket, abortedTicket string
	// canceledTicket refuses a BeginCommit that its Cancel has overtaken. It is not stored, because no call outlives the process.
	canceledTicket string
	// isVolatile says that request has no options and follows Idle. It needs no write, because any commit repeats it.
	isVolatile bool
	// isWithdrawing is set from Withdraw until its Reply.
	isWithdrawing bool
	// call is the Call that has no Reply yet. A restart clears it.
	call call
}

// call is the progress of one Call.
type call struct {
	Call
	inspection Inspected
	// executed is the request with its inherited options, from the effect ReadFence on.
	executed *pb.CommitRequest
	// previous is the outcome before the execution.
	previous *pb.CommitOutcome
	// failure is the error of Execute, while the fence is read or stored because of it.
	failure         error
	hasQueriedEpoch bool
}

// Phase returns the name of the state.
func (s State) Phase() Phase { return s.phase }

// Attempt returns the attempt of Pending, or nil.
func (s State) Attempt() *pb.PendingCommit { return s.attempt }

// Outcome returns the result that no caller has acknowledged, or nil.
func (s State) Outcome() *pb.CommitOutcome { return s.outcome }

// Duplicates returns the record of the replayed changes, or nil.
func (s State) Duplicates() *pb.CommitOutcome { return s.duplicates }

// WithDuplicates returns s with another record of the replayed changes. The content of the mount decides that, and no phase depends on it.
func (s State) WithDuplicates(duplicates *pb.CommitOutcome) State {
	s.duplicates = duplicates
	return s
}

// HasAbortedTicket reports whether s refuses the delayed Commit of an aborted request.
func (s State) HasAbortedTicket() bool { return s.abortedTicket != "" }

// HasInheritedKey reports whether the request has the key of a previous one, so that its changes can include other work.
func (s State) HasInheritedKey() bool { return s.request.GetHasInheritedKey() }

// HasKey reports whether key, which is not empty, is that of the request or of the outcome.
func (s State) HasKey(key string) bool {
	return key != "" && (key == s.request.GetRequest().GetRequestKey() || key == s.outcome.GetRequestKey())
}

// HasTicket reports whether Acknowledge accepts ticket.
func (s State) HasTicket(ticket string) bool { return s.phase != Idle && s.ticket == ticket }

// DescribeUnacknowledged returns the outcome, or else the request, of a mount of workspace. It returns nil in Idle.
func (s State) DescribeUnacknowledged(workspace string) *pb.UnreportedCommit {
	if response := s.outcome.GetResponse(); s.outcome != nil {
		commit := &pb.UnreportedCommit{RequestKey: s.outcome.GetRequestKey(), Workspace: response.GetWorkspace(), Replayed: response.GetReplayed()}
		if hasGeneration(s.outcome) {
			commit.Generation = response.GetGeneration()
		}
		return commit
	}
	if request := s.request.GetRequest(); s.request != nil {
		return &pb.UnreportedCommit{RequestKey: request.GetRequestKey(), Workspace: cmp.Or(request.GetToFork(), workspace)}
	}
	return nil
}

// closeRequest returns s without its request and its attempt.
func (s State) closeRequest() State {
	s.phase, s.request, s.attempt, s.isVolatile = Applied, nil, nil, false
	if s.outcome == nil {
		s.phase, s.ticket = Idle, ""
	}
	return s
}
