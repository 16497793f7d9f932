package commitfsm

import (
	"errors"
	"fmt"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// This file models one job around the machine: a client that follows the documentation, an executor with a disk, and storage.

// copyAuthor marks a job whose mount can be fenced or superseded.
const copyAuthor = "copy"

type stepFunc func(State, Event) (State, []Effect)

var (
	errCrash       = errors.New("the executor crashed")
	errUnavailable = apierror.New(apierror.Unavailable, "unavailable")
	errUnknown     = apierror.New(apierror.OutcomeUnknown, "no reply")
)

// A violation is the panic that ends a schedule which breaks a promise.
type violation string

// mountState is what the mount store has, or will have after its next sync.
type mountState struct {
	protocol *pb.CommitState
	// savedGeneration is 0 while the job's change is unsaved.
	savedGeneration uint64
}

// A world plays one schedule: the sequence of all choices.
type world struct {
	step stepFunc
	job  *pb.CommitRequest
	// choices has the taken and the possible alternatives of each choice. The first position of them have been replayed.
	choices         [][2]int
	position        int
	remainingFaults int
	trace           []any

	state           State
	written, synced mountState
	// savedGeneration accompanies the next Store.
	savedGeneration, shownGeneration uint64
	lastID, syncCount                int

	head, inputGeneration, jobGeneration uint64
	results                              map[string]Event
	// fence is in the mount's record, whose writes are synced. isSuperseded says that storage knows of another copy's commit.
	fence        Fence
	isSuperseded bool
	// delayed has the commands that are still on the network.
	delayed []*pb.Command
}

// exploreSchedules plays every schedule with at most faultCount faults, until one has a violation.
func exploreSchedules(step stepFunc, job *pb.CommitRequest, faultCount int) (scheduleCount int, err error) {
	for choices := [][2]int{}; ; {
		w := newWorld(step, job)
		w.choices, w.remainingFaults = choices, faultCount
		if scheduleCount++; w.play(&err) {
			return scheduleCount, err
		}
		for choices = w.choices; len(choices) > 0 && choices[len(choices)-1][0]+1 == choices[len(choices)-1][1]; {
			choices = choices[:len(choices)-1]
		}
		if len(choices) == 0 {
			return scheduleCount, nil
		}
		choices[len(choices)-1][0]++
	}
}

func newWorld(step stepFunc, job *pb.CommitRequest) *world {
	return &world{step: step, job: job, head: 1, shownGeneration: 1, results: map[string]Event{}}
}

func (w *world) choose(count int) int {
	if w.position == len(w.choices) {
		w.choices = append(w.choices, [2]int{0, count})
	}
	w.position++
	return w.choices[w.position-1][0]
}

func (w *world) injectFault(description ...any) bool {
	if w.remainingFaults == 0 || w.choose(2) == 0 {
		return false
	}
	w.remainingFaults--
	w.trace = append(w.trace, description...)
	return true
}

func (w *world) require(holds bool, message string) {
	if !holds {
		panic(violation(message))
	}
}

// play reports whether the schedule has a violation, which it then stores in err.
func (w *world) play(err *error) (hasViolation bool) {
	defer func() {
		if failure := recover(); failure != nil {
			var trace strings.Builder
			for _, item := range w.trace {
				if text, isText := item.(string); isText {
					fmt.Fprintf(&trace, "\n%s", text)
				} else {
					fmt.Fprintf(&trace, " %T", item)
				}
			}
			*err, hasViolation = fmt.Errorf("%v:%s", failure, trace.String()), true
		}
	}()
	w.changeWorkspace()
	if w.job.GetAuthor() == copyAuthor {
		w.fence, w.isSuperseded = []Fence{nil, {string(apierror.Superseded)}, {string(apierror.BaseDamaged)}}[w.choose(3)], w.choose(2) == 1
	}
	reportedGeneration := w.runClient()
	for _, command := range w.delayed {
		w.judgeCommand(command, false)
	}
	w.require(reportedGeneration == w.jobGeneration || reportedGeneration == 0 && w.results["rerun"] != nil, "the reported result is wrong")
	return false
}

// changeWorkspace may let another mount change the job's input, or apply the job under its key.
func (w *world) changeWorkspace() {
	if w.inputGeneration == 0 && hasPreconditions(w.job) && w.choose(2) == 1 {
		w.head++
		w.inputGeneration, w.trace = w.head, append(w.trace, "the input changes")
	}
	if key := w.job.GetRequestKey(); key != "" && w.results[key] == nil && w.choose(2) == 1 {
		w.head++
		w.jobGeneration, w.trace = w.head, append(w.trace, "a rerun is applied")
		w.results[key] = AttemptApplied{Response: &pb.CommitResponse{Generation: w.head, Changed: true, Replayed: true}}
		w.results["rerun"] = w.results[key]
	}
}

// runClient returns the job's generation as the client learns it, or 0 if it learns that the job will never be applied.
func (w *world) runClient() uint64 {
	const freeStepCount = 2
	reply := w.commit(w.job)
	// mayOmitOptions holds until the client acknowledges an error, which ends the request.
	mayOmitOptions, isUnknown := true, apierror.HasCode(reply.Err, apierror.OutcomeUnknown)
	for stepCount := 0; isUnknown; stepCount++ {
		w.require(stepCount < 10, "the outcome stays unknown")
		action := "repeat"
		if stepCount < freeStepCount && mayOmitOptions {
			w.changeWorkspace()
			action = []string{"repeat", "plain commit", "rebase", "abort"}[w.choose(4)]
		}
		switch w.trace = append(w.trace, action); action {
		case "repeat":
			reply = w.commit(w.job)
		case "plain commit":
			reply = w.commit(&pb.CommitRequest{})
		case "rebase":
			w.call(errUnknown, Withdraw{}, Rebase{})
			continue
		case "abort":
			reply, mayOmitOptions = w.call(errUnknown, Withdraw{}, Abort{}), false
		}
		mayOmitOptions = mayOmitOptions && !reply.NeedsAcknowledgement
		isUnknown = reply.Err != nil && apierror.From(reply.Err).Code.IsRetryable()
	}
	if reply.Err != nil {
		return apierror.From(reply.Err).CommittedGeneration
	}
	w.require(reply.Response == nil || reply.Response.GetChanged(), "the reported result is wrong")
	return reply.Response.GetGeneration()
}

func (w *world) commit(options *pb.CommitRequest) (reply Reply) {
	w.lastID++
	request := &pb.CommitRequest{
		RequestKey: options.GetRequestKey(), RequireUnchanged: options.GetRequireUnchanged(), ToFork: options.GetToFork(), AcknowledgementId: fmt.Sprint(w.lastID),
		AcceptSuperseded: options.GetAcceptSuperseded(),
	}
	if HasConditions(request) {
		reply = w.call(errUnavailable, Call{Request: request, StoresOnly: true})
	}
	if reply.Err == nil {
		reply = w.call(errUnknown, Call{Request: request})
	}
	isUnapplied := reply.Err != nil && apierror.From(reply.Err).Code.IsRetryable() && !apierror.HasCode(reply.Err, apierror.OutcomeUnknown)
	if reply.NeedsAcknowledgement {
		w.call(errUnknown, Acknowledge{request.GetAcknowledgementId()})
	} else if isUnapplied && HasConditions(request) {
		w.call(errUnknown, Cancel{request.GetAcknowledgementId()})
	}
	return reply
}

// call has the executor run operations until one fails. lostErr is the client's error if it gets no reply.
func (w *world) call(lostErr error, operations ...Event) (reply Reply) {
	if w.injectFault("lose the request", operations[len(operations)-1]) {
		return Reply{Err: lostErr}
	}
	defer func() {
		if failure := recover(); failure == any(errCrash) {
			reply = Reply{Err: lostErr}
		} else if failure != nil {
			panic(failure)
		}
	}()
	for _, operation := range operations {
		if reply = w.runOperation(operation); reply.Err != nil {
			break
		} else if operation == (Rebase{}) {
			w.shownGeneration, w.synced = w.head, w.written
		}
	}
	if w.injectFault("lose the reply") {
		return Reply{Err: lostErr}
	} else if w.injectFault("crash after the reply") {
		w.restart()
	}
	return reply
}

func (w *world) restart() {
	if w.written != w.synced && w.choose(2) == 1 {
		w.written, w.trace = w.synced, append(w.trace, "lose the unsynced writes")
	}
	w.synced, w.savedGeneration, w.state = w.written, w.written.savedGeneration, Decode(w.written.protocol, "", w.shownGeneration)
}

func (w *world) injectCrash(moment string, effect Effect) {
	if w.injectFault(moment, effect) {
		w.restart()
		panic(errCrash)
	}
}

// runOperation is the loop of package writeback.
func (w *world) runOperation(event Event) Reply {
	for {
		next, effects := w.step(w.state, event)
		if store, isStore := effects[0].(Store); isStore {
			if w.injectCrash("crash before", store); w.injectFault("fail", store) {
				event, w.savedGeneration = StoreFailed{apierror.New(apierror.NoSpace, "no space"), event}, w.written.savedGeneration
				continue
			}
			w.written = mountState{&pb.CommitState{}, w.savedGeneration}
			if next.Encode(w.written.protocol); store.IsSynced {
				w.synced = w.written
				w.syncCount++
			}
		}
		w.state = next
		effect := effects[len(effects)-1]
		w.injectCrash("crash before", effect) // This is also the moment after a Store.
		if reply, isReply := effect.(Reply); isReply {
			return reply
		}
		event = w.executeEffect(effect) // The moment after it is that before the next step's first effect.
	}
}

func (w *world) executeEffect(effect Effect) Event {
	switch effect := effect.(type) {
	case Inspect:
		return Inspected{ShownGeneration: w.shownGeneration, ConflictErr: apierror.FromProto(effect.Conflict)}
	case FindResponse:
		if w.savedGeneration == 0 {
			return ResponseFound{}
		}
		return ResponseFound{Response: &pb.CommitResponse{Generation: w.savedGeneration, Changed: true, Replayed: true}}
	case ReadFence:
		return FenceRead{Fence: w.fence}
	case StoreFence:
		if w.injectFault("fail", effect) {
			return FenceStored{errUnavailable}
		}
		w.fence = effect.Fence
		return FenceStored{}
	case Execute:
		w.require(len(w.fence) == 0 || effect.Request.GetToFork() != "", "a fenced mount is executed")
		w.isSuperseded = w.isSuperseded && !effect.AcceptsSuperseded
		return w.executeRequest(effect.Request)
	case Send:
		if w.injectFault("cannot reach storage") {
			return SendFailed{errUnavailable, effect.IsFirst}
		} else if w.injectFault("delay the command") {
			if !effect.IsWithdrawal {
				w.delayed = append(w.delayed, effect.Command)
			}
			return SendFailed{Err: errUnknown}
		}
		if result := w.judgeCommand(effect.Command, effect.IsWithdrawal); !w.injectFault("lose storage's reply") {
			if applied, isApplied := result.(AttemptApplied); isApplied && !applied.Response.GetReplayed() && w.job.GetToFork() == "" {
				w.savedGeneration = applied.Response.GetGeneration()
			}
			return result
		}
		return SendFailed{Err: errUnknown}
	}
	panic(fmt.Sprintf("effect %T is not modeled", effect))
}

func (w *world) executeRequest(request *pb.CommitRequest) Event {
	if w.injectFault("fail the capture") {
		return Executed{Err: apierror.New(apierror.Busy, "a file is open")}
	} else if w.savedGeneration != 0 {
		return Executed{Response: &pb.CommitResponse{Generation: w.savedGeneration}}
	} else if w.isSuperseded && request.GetToFork() == "" {
		return Executed{Err: apierror.New(apierror.Superseded, "superseded"), Fence: w.fence}
	}
	w.lastID++
	commit := &pb.Commit{}
	command := &pb.Command{RequestId: fmt.Append(nil, w.lastID), RequestKey: request.GetRequestKey(), Operation: &pb.Command_Commit{Commit: commit}}
	if request.GetToFork() != "" {
		command.Operation = &pb.Command_CreateWorkspace{CreateWorkspace: &pb.CreateWorkspace{Name: request.GetToFork()}}
	} else if hasPreconditions(request) {
		commit.Preconditions = []*pb.Precondition{{BaseGeneration: w.shownGeneration}}
	}
	reply := w.runOperation(AttemptBuilt{&pb.PendingCommit{Command: command}})
	return Executed{reply.Response, reply.Err, w.fence}
}

// judgeCommand is storage. The job's change never conflicts with itself, as under a union merge, so only the protocol prevents a second application.
func (w *world) judgeCommand(command *pb.Command, isWithdrawal bool) Event {
	requestID, key, preconditions := string(command.GetRequestId()), command.GetRequestKey(), command.GetCommit().GetPreconditions()
	switch {
	case w.results[requestID] != nil:
	case isWithdrawal:
		w.results[requestID] = AttemptRejected{apierror.ToProto(errUnavailable)}
	case key != "" && w.results[key] != nil:
		w.results[requestID] = w.results[key]
	case len(preconditions) > 0 && preconditions[0].GetBaseGeneration() < w.inputGeneration:
		w.results[requestID] = AttemptRejected{&pb.Error{Code: string(apierror.Conflict)}}
		w.results[key] = w.results[requestID]
	default:
		w.require(w.jobGeneration == 0, "the job is applied twice")
		w.require(w.inputGeneration == 0, "the job is applied without its preconditions")
		w.require(key == w.job.GetRequestKey() && command.GetCreateWorkspace().GetName() == w.job.GetToFork(), "the job is applied without its options")
		w.head++
		w.jobGeneration, w.results[requestID] = w.head, AttemptApplied{Response: &pb.CommitResponse{Generation: w.head, Changed: true}}
		w.results[key] = AttemptApplied{Response: &pb.CommitResponse{Generation: w.head, Changed: true, Replayed: true}}
	}
	return w.results[requestID]
}
