package commitfsm

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

var faultCount = flag.Int("faults", 2, "the number of faults in one schedule of TestJobIsAppliedOnceInEverySchedule")

var inputPaths = [][]byte{[]byte("input")}

var jobs = map[string]*pb.CommitRequest{
	"plain":                {},
	"precondition":         {RequireUnchanged: inputPaths},
	"key":                  {RequestKey: "job"},
	"key and precondition": {RequestKey: "job", RequireUnchanged: inputPaths},
	"fork":                 {ToFork: "fork"},
	"copy":                 {Author: copyAuthor},
	"copy that accepts":    {Author: copyAuthor, AcceptSuperseded: true},
}

func TestJobIsAppliedOnceInEverySchedule(t *testing.T) {
	for name, job := range jobs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scheduleCount, err := exploreSchedules(Step, job, *faultCount)
			require.NoError(t, err)
			t.Logf("%d schedules", scheduleCount)
		})
	}
}

// replaceEffects returns Step with replace applied to each effect of type E that follows an event of type V.
func replaceEffects[V Event, E Effect](replace func(E) E) stepFunc {
	return func(s State, event Event) (State, []Effect) {
		s, effects := Step(s, event)
		for index, effect := range effects {
			_, isEvent := event.(V)
			if original, isEffect := effect.(E); isEvent && isEffect {
				effects[index] = replace(original)
			}
		}
		return s, effects
	}
}

// replaceInputs returns Step with replace applied to each event of type V, and to its state.
func replaceInputs[V Event](replace func(*State, *V)) stepFunc {
	return func(s State, event Event) (State, []Effect) {
		if original, isEvent := event.(V); isEvent {
			replace(&s, &original)
			event = original
		}
		return Step(s, event)
	}
}

func TestSchedulesExposePlantedBugs(t *testing.T) {
	omitSync := func(Store) Store { return Store{} }
	for name, c := range map[string]struct {
		step          stepFunc
		job, expected string
	}{
		"the request is not synced": {replaceEffects[Inspected](omitSync), "precondition", "without its preconditions"},
		"the attempt is not synced": {replaceEffects[AttemptBuilt](omitSync), "plain", "applied twice"},
		"a rebase ignores preconditions": {
			replaceInputs(func(s *State, _ *Rebase) { *s = s.closeRequest() }), "precondition", "without its preconditions",
		},
		"a lost command counts as unsent": {replaceInputs(func(_ *State, event *SendFailed) { event.IsUnsent = true }), "plain", "applied twice"},
		"an abort ignores the outcome":    {replaceEffects[Abort](func(Reply) Reply { return Reply{} }), "plain", "result is wrong"},
		"a repeat forgets the outcome":    {replaceInputs(func(s *State, _ *Inspected) { s.outcome = nil }), "plain", "result is wrong"},
		"a plain commit inherits nothing": {replaceInputs(func(s *State, _ *Inspected) { s.request = nil }), "key", "without its options"},
		"the fence is ignored":            {replaceInputs(func(_ *State, event *FenceRead) { event.Fence = nil }), "copy", "fenced mount is executed"},
		"a repeat drops the attempt":      {replaceInputs(func(s *State, _ *Call) { *s = s.closeRequest() }), "plain", "applied twice"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := exploreSchedules(c.step, jobs[c.job], 1)
			require.ErrorContains(t, err, c.expected)
		})
	}
}

func TestSyncCountOfACommit(t *testing.T) {
	for name, expected := range map[string]int{"plain": 2, "key and precondition": 3} {
		w := newWorld(Step, jobs[name])
		require.NoError(t, w.commit(w.job).Err)
		require.Equal(t, []any{expected, Idle}, []any{w.syncCount, w.state.Phase()}, name)
	}
}

func TestDelayedCommitOfAnAbortedRequestIsRejected(t *testing.T) {
	w, request := newWorld(Step, jobs["key"]), &pb.CommitRequest{RequestKey: "job", AcknowledgementId: "ticket"}
	require.NoError(t, w.call(nil, Call{Request: request, StoresOnly: true}, Abort{}).Err)
	w.restart()
	require.ErrorContains(t, w.call(nil, Call{Request: request}).Err, "was aborted")
	require.Zero(t, w.jobGeneration)
}

func TestErrorsNameOnlyAGenerationThatTheCommitMade(t *testing.T) {
	for isChanged, expected := range map[bool]uint64{false: 0, true: 7} {
		outcome := &pb.CommitOutcome{Response: &pb.CommitResponse{Generation: 7, Changed: isChanged}}
		_, effects := Step(State{phase: Applied, outcome: outcome}, Abort{})
		abortErr := apierror.From(effects[0].(Reply).Err)
		require.Equal(t, apierror.AlreadyExists, abortErr.Code)
		require.Equal(t, expected, abortErr.CommittedGeneration)
		require.Equal(t, expected, apierror.From(addOutcome(errUnknown, outcome)).CommittedGeneration)
		require.Equal(t, expected, State{phase: Applied, outcome: outcome}.DescribeUnacknowledged("ws").GetGeneration())
	}
}

func TestStatesOfEarlierReleases(t *testing.T) {
	conflict, response := &pb.Error{Code: string(apierror.Conflict)}, &pb.CommitResponse{Generation: 7, Replayed: true}
	command := &pb.Command{RequestId: []byte("first"), RequestKey: "job", Operation: &pb.Command_Commit{Commit: &pb.Commit{}}}
	for name, c := range map[string]struct {
		stored *pb.CommitState
		phase  Phase
		// code and generation are the reply to a plain commit.
		code       apierror.Code
		generation uint64
	}{
		"attempt without a request": {&pb.CommitState{Pending: &pb.PendingCommit{Command: command}}, Pending, "", 2},
		"conflict as an outcome":    {&pb.CommitState{Unreported: &pb.CommitOutcome{RequestKey: "job", Error: conflict}}, Rejected, apierror.Conflict, 0},
		"outcome":                   {&pb.CommitState{Unreported: &pb.CommitOutcome{Response: response}}, Applied, "", 7},
		"request":                   {&pb.CommitState{OpenRequest: &pb.OpenRequest{Request: jobs["key"], ShownGeneration: 1}}, Open, "", 2},
		"rebased preconditions":     {&pb.CommitState{OpenRequest: &pb.OpenRequest{Request: jobs["precondition"]}}, Open, apierror.InvalidArgument, 0},
		"unknown conditions": {
			&pb.CommitState{OpenRequest: &pb.OpenRequest{Request: &pb.CommitRequest{}, HasUnknownConditions: true}}, Open, apierror.InvalidArgument, 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, original := newWorld(Step, jobs["key"]), proto.CloneOf(c.stored)
			w.state = Decode(c.stored, "", 1)
			require.Equal(t, c.phase, w.state.Phase())
			reply := w.commit(&pb.CommitRequest{})
			require.True(t, reply.Err == nil && c.code == "" || apierror.HasCode(reply.Err, c.code), reply.Err)
			require.Equal(t, []any{c.generation, Idle}, []any{reply.Response.GetGeneration(), w.state.Phase()})
			require.True(t, proto.Equal(original, c.stored), "Step modified its input")
		})
	}
}
