package commitfsm

import "github.com/quillfern/snapws/proto/pb"

// An Event either begins an operation, or is the result of an Effect. Every operation ends with a Reply.
type Event interface{ isEvent() }

// The events that begin an operation. AttemptBuilt does so during Execute.
type (
	// Call is a validated request of a client. With StoresOnly it is BeginCommit, which stops before Execute.
	Call struct {
		Request    *pb.CommitRequest
		StoresOnly bool
	}
	// AttemptBuilt has a command for storage to judge.
	AttemptBuilt struct{ Attempt *pb.PendingCommit }
	// Withdraw ends Pending without applying the attempt.
	Withdraw struct{}
	// Acknowledge says that the caller with Ticket has its reply.
	Acknowledge struct{ Ticket string }
	// Abort drops a request that is not applied.
	Abort struct{}
	// Cancel says that the caller with Ticket has reported its commit as never applied.
	Cancel struct{ Ticket string }
	// Rebase asks whether the mount may show another generation.
	Rebase struct{}
)

// The results of effects.
type (
	// Inspected follows Inspect.
	Inspected struct {
		// Err ends the call, and leaves the state as it is.
		Err error
		// CaptureErr says why the mount cannot be captured, or is nil.
		CaptureErr      error
		ShownGeneration uint64
		// ConflictErr is Inspect.Conflict with its advice, or nil if the workspace's rules may merge it.
		ConflictErr error
		// OutcomeErr says that the outcome no longer holds, because its fork is gone.
		OutcomeErr error
		// HasLaterChanges says that the outcome has no changes_digest, or that the mount's changes no longer have it.
		HasLaterChanges bool
	}
	// ResponseFound follows FindResponse. Both fields are nil if there is none.
	ResponseFound struct {
		Response *pb.CommitResponse
		Err      error
	}
	// KeyChecked follows CheckKey.
	KeyChecked struct{ MayBeUsed bool }
	// FenceRead follows ReadFence.
	FenceRead struct {
		Fence Fence
		// HasNewEpoch says that this effect checked the mount against a loss, which fenced it or restored its pin.
		HasNewEpoch bool
		// Err says why the mount cannot be captured, or its history cannot be checked.
		Err error
	}
	// FenceStored follows StoreFence.
	FenceStored struct{ Err error }
	// Executed follows Execute. Fence is the mount's afterwards.
	Executed struct {
		Response *pb.CommitResponse
		Err      error
		Fence    Fence
	}
	// AttemptApplied follows Send if storage accepted the attempt, or replayed the success of its key.
	AttemptApplied struct {
		Response   *pb.CommitResponse
		Duplicates *pb.CommitOutcome
	}
	// AttemptRejected follows Send if storage recorded an error.
	AttemptRejected struct{ Rejection *pb.Error }
	// SendFailed follows a Send without a result. IsUnsent says that no copy of the attempt has ever left the executor.
	SendFailed struct {
		Err      error
		IsUnsent bool
	}
	// StoreFailed follows a failed Store. Its state is the one before the step that returned the Store.
	StoreFailed struct {
		Err error
		// Event is that of the step.
		Event Event
	}
)

// An Effect is work for the caller of Step. A step returns at most one Store, and then exactly one other effect.
type Effect interface{ isEffect() }

// The effects.
type (
	// Store writes the new state, which takes effect only if that succeeds.
	Store struct {
		// IsSynced is false if a crash may lose the write.
		IsSynced bool
		// RequiredBytes, unless it is 0, is the size of new work, which a nearly full disk refuses.
		RequiredBytes int
	}
	// Inspect recovers the mount. Conflict is that of Rejected, or nil.
	Inspect struct{ Conflict *pb.Error }
	// FindResponse looks for the response of a previous commit of this mount with the key of Request.
	FindResponse struct{ Request *pb.CommitRequest }
	// CheckKey asks storage whether any commit has used Key.
	CheckKey struct{ Key string }
	// ReadFence returns the mount's fence, after checking its history if storage has recovered from a loss.
	// Without MustQueryEpoch, it relies on the cluster epoch that the executor saw last.
	ReadFence struct{ MustQueryEpoch bool }
	// StoreFence durably replaces the fence.
	StoreFence struct{ Fence Fence }
	// Execute captures the mount, and builds attempts until one is final. With AcceptsSuperseded, it first accepts the commits of other copies.
	Execute struct {
		Request           *pb.CommitRequest
		AcceptsSuperseded bool
	}
	// Send proposes Command to storage. A withdrawal returns the recorded result, or records a rejection.
	Send struct {
		Command               *pb.Command
		IsFirst, IsWithdrawal bool
	}
	// Reply ends an operation.
	Reply struct {
		Response *pb.CommitResponse
		Err      error
		// NeedsAcknowledgement says that the state retains the request or the outcome until Acknowledge.
		NeedsAcknowledgement bool
	}
)

func (Call) isEvent()            {}
func (AttemptBuilt) isEvent()    {}
func (Withdraw) isEvent()        {}
func (Acknowledge) isEvent()     {}
func (Abort) isEvent()           {}
func (Cancel) isEvent()          {}
func (Rebase) isEvent()          {}
func (Inspected) isEvent()       {}
func (ResponseFound) isEvent()   {}
func (KeyChecked) isEvent()      {}
func (FenceRead) isEvent()       {}
func (FenceStored) isEvent()     {}
func (Executed) isEvent()        {}
func (AttemptApplied) isEvent()  {}
func (AttemptRejected) isEvent() {}
func (SendFailed) isEvent()      {}
func (StoreFailed) isEvent()     {}

func (Store) isEffect()        {}
func (Inspect) isEffect()      {}
func (FindResponse) isEffect() {}
func (CheckKey) isEffect()     {}
func (ReadFence) isEffect()    {}
func (StoreFence) isEffect()   {}
func (Execute) isEffect()      {}
func (Send) isEffect()         {}
func (Reply) isEffect()        {}
