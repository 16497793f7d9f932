package simulator

import (
	"fmt"
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	workspaceName = "simulated"
	pathCount     = 4
	retryInterval = 120 * time.Millisecond
)

// workload is the clients, and a naive model of the one workspace that they use. The model follows
// the committed log, and every node's result for every entry must equal the model's.
type workload struct {
	workspaceID []byte
	isStopped   bool
	isCreated   bool
	requests    map[string]*request // by entry payload

	head              uint64
	acknowledgedHead  uint64
	targets           map[string]string // each path is a symbolic link
	changeGenerations map[string]uint64
	// isMountValid has the IDs of the mounts that were opened since the last removal of one of lostIDs.
	isMountValid map[string]bool
	lostIDs      []uint64
}

// request is a command that a client repeats until some leader acknowledges it.
type request struct {
	command *pb.Command
	entry   *raftpb.Entry
	base    uint64 // a commit's mount generation
	// minGeneration had been acknowledged before the request began.
	minGeneration uint64
	expected      *outcome // set when the request first commits
	// fencedIndex is that of the first repeat of an OpenMount after a fence, or 0. From there on the request is refused.
	fencedIndex    uint64
	isAcknowledged bool
	onResult       func(generation uint64)
}

// outcome has generation 0 after a refusal.
type outcome struct {
	generation uint64
	errorCode  string
}

var fencedOutcome = outcome{errorCode: "base_expired"}

// getExpected returns the outcome of the committed request r in the entry at index.
func (r *request) getExpected(index uint64) outcome {
	if r.fencedIndex > 0 && index >= r.fencedIndex {
		return fencedOutcome
	}
	return *r.expected
}

// proposal is a request that was appended in term.
type proposal struct {
	request *request
	term    uint64
}

func newWorkload(s *simulation) workload {
	return workload{
		workspaceID: s.drawID(), requests: map[string]*request{},
		targets: map[string]string{}, changeGenerations: map[string]uint64{}, isMountValid: map[string]bool{},
	}
}

func (s *simulation) drawID() []byte { return fmt.Appendf(nil, "%016x", s.random.Uint64()) }

func (s *simulation) newRequest(command *pb.Command, onResult func(generation uint64)) *request {
	command.RequestId, command.Session = s.drawID(), "executor"
	data, err := proto.Marshal(command)
	s.checkError(err)
	r := &request{command: command, entry: replica.NewCommandEntry(data), minGeneration: s.workload.acknowledgedHead, onResult: onResult}
	s.workload.requests[string(r.entry.GetData())] = r
	return r
}

func (s *simulation) newMountRequest(mountID []byte, onResult func(generation uint64)) *request {
	return s.newRequest(&pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{MountId: mountID, Workspace: workspaceName}}}, onResult)
}

func (p *process) propose(r *request) {
	p.run(func() {
		if position, err := p.core.Propose([]*raftpb.Entry{r.entry}); err == nil {
			p.proposals[position.GetIndex()] = proposal{r, position.GetTerm()}
		}
	})
}

// submit repeats r on nodes that believe they lead, deposed or not, until it is acknowledged.
func (s *simulation) submit(r *request) {
	if r.isAcknowledged {
		return
	}
	var leaders []*process
	for _, n := range s.nodes {
		if n.process != nil && n.process.status.IsLeader {
			leaders = append(leaders, n.process)
		}
	}
	delay := retryInterval / 4
	if len(leaders) > 0 {
		drawElement(s, leaders...).propose(r)
		delay = retryInterval
	}
	s.schedule(delay+s.drawDuration(delay), func() { s.submit(r) })
}

func (s *simulation) createWorkspace() {
	create := &pb.CreateWorkspace{Name: workspaceName, WorkspaceId: s.workload.workspaceID, Payload: &pb.Payload{Delta: &pb.Delta{}}}
	s.submit(s.newRequest(&pb.Command{Operation: &pb.Command_CreateWorkspace{CreateWorkspace: create}}, func(uint64) { s.workload.isCreated = true }))
}

// startRun mounts the workspace and, a little later, commits a change of one path.
func (s *simulation) startRun(onResult func()) {
	if !s.workload.isCreated {
		s.schedule(retryInterval, func() { s.startRun(onResult) })
		return
	}
	mountID := s.drawID()
	s.submit(s.newMountRequest(mountID, func(base uint64) {
		entry := &pb.Entry{Path: fmt.Append(nil, "path-", s.random.IntN(pathCount)), Kind: pb.EntryKind_ENTRY_KIND_SYMLINK, Target: s.drawID()}
		commit := &pb.Commit{MountId: mountID, WorkspaceId: s.workload.workspaceID, Payload: &pb.Payload{Delta: &pb.Delta{Changes: []*pb.Change{{Entry: entry}}}}}
		r := s.newRequest(&pb.Command{Operation: &pb.Command_Commit{Commit: commit}}, func(uint64) { onResult() })
		r.base = base
		s.schedule(s.drawDuration(200*time.Millisecond), func() { s.submit(r) })
	}))
}

// startClients starts clientCount loops of runs and linearizable reads, until the workload stops.
func (s *simulation) startClients(clientCount int) {
	var runClient, runReader func()
	runClient = func() {
		s.schedule(s.drawDuration(200*time.Millisecond), func() {
			if !s.workload.isStopped {
				s.startRun(runClient)
			}
		})
	}
	runReader = func() {
		if p := drawElement(s, s.nodes...).process; p != nil {
			p.startRead()
		}
		if !s.workload.isStopped {
			s.schedule(s.drawDuration(300*time.Millisecond), runReader)
		}
	}
	runReader()
	for range clientCount {
		runClient()
	}
}

// advanceModel decides the outcome of a newly committed entry. A repeat changes nothing (I5).
func (s *simulation) advanceModel(entry *raftpb.Entry) {
	w := &s.workload
	r := w.requests[string(entry.GetData())]
	if r == nil {
		return
	}
	if r.expected != nil {
		s.Statistics["repeated requests"]++
		if open := r.command.GetOpenMount(); open != nil && !w.isMountValid[string(open.GetMountId())] && r.fencedIndex == 0 {
			r.fencedIndex = entry.GetIndex()
		}
		return
	}
	if r.command.GetCreateWorkspace() != nil {
		w.head = 1
	} else if open := r.command.GetOpenMount(); open != nil {
		w.isMountValid[string(open.GetMountId())] = true
	} else if !w.isMountValid[string(r.command.GetCommit().GetMountId())] {
		s.Statistics["fenced commits"]++
		r.expected = &fencedOutcome
		return
	}
	for _, change := range r.command.GetCommit().GetPayload().GetDelta().GetChanges() {
		path := string(change.GetEntry().GetPath())
		if w.changeGenerations[path] > r.base { // P3
			s.Statistics["conflicts"]++
			r.expected = &outcome{errorCode: "conflict"}
			return
		}
		s.Statistics["commits"]++
		w.head++ // P4
		w.changeGenerations[path], w.targets[path] = w.head, string(change.GetEntry().GetTarget())
	}
	r.expected = &outcome{generation: w.head}
}

func getOutcome(result replica.Result) outcome {
	value, _ := result.Value.(*pb.Result)
	if value.GetError() != nil {
		return outcome{errorCode: value.GetError().GetCode()}
	}
	return outcome{generation: value.GetGeneration().GetGeneration()}
}

func (p *process) checkResult(entry *raftpb.Entry, result replica.Result) {
	if r := p.workload.requests[string(entry.GetData())]; r != nil && getOutcome(result) != r.getExpected(result.Index) {
		p.failf("node %d returns {%v} for {%v} at index %d; expected %+v", p.id, result.Value, r.command, result.Index, r.getExpected(result.Index))
	}
}

// acknowledge gives a client its result, which must be its own and not older than any earlier one (P2).
func (s *simulation) acknowledge(r *request, result replica.Result) {
	actual := getOutcome(result)
	if r.expected == nil || actual != r.getExpected(result.Index) || actual.errorCode == "" && actual.generation < r.minGeneration {
		s.failf("the client of {%v} gets %+v; expected %+v, at generation %d or later", r.command, actual, r.expected, r.minGeneration)
	}
	if !r.isAcknowledged {
		r.isAcknowledged = true
		s.workload.acknowledgedHead = max(s.workload.acknowledgedHead, actual.generation)
		s.schedule(0, func() { r.onResult(actual.generation) })
	}
}

// checkContent requires that the head's manifest is the model's (P1).
func (p *process) checkContent() {
	targets := map[string]string{}
	request := &pb.ReadManifestRequest{WorkspaceId: p.workload.workspaceID, ToGeneration: p.workload.head}
	p.checkError(state.NewView(p.rows).ReadManifest(request, func(page *pb.ManifestPage) error {
		for _, entry := range page.GetEntries() {
			targets[string(entry.GetPath())] = string(entry.GetTarget())
		}
		return nil
	}))
	if !maps.Equal(targets, p.workload.targets) {
		p.failf("node %d has %v at generation %d; expected %v", p.id, targets, p.workload.head, p.workload.targets)
	}
}
