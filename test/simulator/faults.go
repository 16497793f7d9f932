package simulator

import (
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

// RunSchedule runs one random schedule: clients and faults, then a period without faults in which
// the cluster must converge. It returns the first violation of safety or liveness.
func (r *Runner) RunSchedule(seed uint64, nodeCount int) error {
	return r.run(seed, nodeCount, func(s *simulation) {
		s.drawEnvironment()
		newInjector(s).runFaults(60*time.Millisecond, 120*time.Millisecond, 300*time.Millisecond)
	})
}

// runFaults injects faults at intervals whose mean is one of meanGaps, ends them, and requires convergence.
func (i *injector) runFaults(meanGaps ...time.Duration) {
	s := i.simulation
	for _, n := range s.nodes {
		n.saveBackup()
		n.boot()
	}
	s.createWorkspace()
	s.startClients(3)
	meanGap := drawElement(s, meanGaps...)
	for end := drawElement(s, 12*meanGap, 25*meanGap); s.now < end; {
		s.runFor(s.drawDuration(2 * meanGap))
		drawElement(s, i.faults...)()
	}
	i.endFaults()
	s.checkConvergence()
	if s.drawChance(0.2) {
		s.checkMinorityOutage()
	}
	s.Statistics["schedules"]++
}

func (s *simulation) drawEnvironment() {
	s.network.latency = drawElement(s, 100*time.Microsecond, time.Millisecond, 10*time.Millisecond)
	s.network.lossRate = drawElement(s, 0, 0, 0.02, 0.15)
	s.network.duplicationRate = drawElement(s, 0, 0.05)
	s.network.delayRate = drawElement(s, 0, 0.02, 0.15)
	s.diskLatency = drawElement(s, time.Millisecond, 10*time.Millisecond, 50*time.Millisecond)
	s.applyLatency = drawElement(s, 100*time.Microsecond, 5*time.Millisecond, 50*time.Millisecond)
	s.checkpointEntryCount = drawElement(s, 3, 12, 1000)
	s.limits.MessageBytes = drawElement[uint64](s, 1, 4096)
}

// injector draws faults. Crashes, pauses and partitions are unlimited; the loss of durable data
// stays within the fault model.
type injector struct {
	*simulation
	faults  []func()
	isEnded bool
	// changes holds the proposed membership changes, which may take effect until their index commits.
	changes []proposedChange
}

type proposedChange struct {
	*pb.MembershipChange
	index uint64
}

// newInjector gives each kind of fault a random weight, often 0, so that schedules differ in kind.
func newInjector(s *simulation) *injector {
	i := &injector{simulation: s}
	i.faults = []func(){func() { i.drawNode().saveBackup() }, i.healPartition}
	for _, fault := range []func(){
		i.crashNode, i.crashAll, i.wipeDisk, i.rollBackDisk, i.rollBackDisk, i.pauseNode, i.slowDisk,
		i.splitNetwork, i.cutLinks, i.handOverLeadership, i.changeMembership, i.changeMembership,
	} {
		for range drawElement(s, 0, 0, 1, 1, 2, 3) {
			i.faults = append(i.faults, fault)
		}
	}
	return i
}

// findLeader returns the running leader with the highest term, or nil.
func (s *simulation) findLeader() (leader *process) {
	for _, n := range s.nodes {
		if p := n.process; p != nil && p.status.IsLeader && (leader == nil || p.status.Term > leader.status.Term) {
			leader = p
		}
	}
	return leader
}

func (i *injector) drawNode() *node {
	if leader := i.findLeader(); leader != nil && i.drawChance(0.25) {
		return leader.node
	}
	return drawElement(i.simulation, i.nodes...)
}

func (i *injector) drawOutage() time.Duration {
	return i.drawDuration(drawElement(i.simulation, 10*time.Millisecond, 200*time.Millisecond, 1500*time.Millisecond))
}

// reportDisconnect tells the other nodes that their connections from n have closed.
func (s *simulation) reportDisconnect(n *node) {
	for _, other := range s.nodes {
		if p := other.process; p != nil && other != n {
			p.runAfter(2*s.network.latency, func() { p.core.SuspectMember(n.id) }) // after their last data
		}
	}
}

func (i *injector) restartNode(n *node) {
	n.crash()
	if i.drawChance(0.5) {
		i.reportDisconnect(n)
	}
	i.schedule(i.drawOutage(), func() {
		if !i.isEnded {
			n.boot()
		}
	})
}

func (i *injector) crashNode() {
	n := i.drawNode()
	i.record("crashes", "node_id", n.id)
	i.restartNode(n)
}

func (i *injector) crashAll() {
	if i.drawChance(0.3) {
		i.record("whole-cluster crashes")
		for _, n := range i.nodes {
			i.restartNode(n)
		}
	}
}

func (i *injector) wipeDisk() {
	n := i.drawNode()
	i.loseData("wiped disks", n, backup{identity: n.identity})
}

func (i *injector) rollBackDisk() {
	n := i.drawNode()
	old := n.backups[max(0, len(n.backups)-1-i.random.IntN(3))]
	switch i.random.IntN(8) {
	case 0: // the whole machine
	case 1: // the log alone
		old.disk.state, old.identity = n.disk.state, n.identity
	case 2: // the state alone
		old.disk.entries, old.disk.log, old.identity = n.disk.clone().entries, n.disk.log, n.identity
	default:
		old.identity = n.identity
	}
	i.loseData("rolled-back disks", n, old)
}

func (i *injector) loseData(name string, n *node, old backup) {
	if old.disk.log != nil && !i.allowsStaleDisk(n) {
		return
	}
	identity, hadLostData := n.identity, n.hasLostData
	n.identity, n.hasLostData = old.identity, true
	isAllowed := i.isWithinFaultModel(nil)
	if n.identity, n.hasLostData = identity, hadLostData; isAllowed {
		i.record(name, "node_id", n.id)
		n.restoreBackup(old)
		i.restartNode(n)
	}
}

// isWithinFaultModel reports whether the nodes that lost data are a minority of the voters in every
// configuration from the oldest that one of them remembers, up to any that proposed changes lead to.
func (i *injector) isWithinFaultModel(change *pb.MembershipChange) bool {
	oldestIndex := i.history.getConfiguration().GetPosition().GetIndex()
	for _, n := range i.listMembers() {
		if index := n.identity.GetConfiguration().GetPosition().GetIndex(); n.hasLostData && index > 0 {
			oldestIndex = min(oldestIndex, index)
		}
	}
	isMinority := func(configuration *pb.Configuration, change *pb.MembershipChange) bool {
		balance := 0
		for _, member := range configuration.GetMembership().GetMembers() {
			isVoter := member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING
			if member.GetId() == change.GetMember().GetId() {
				isVoter = change.GetKind() == promote || isVoter && change.GetKind() != remove
			}
			if isVoter && i.nodes[member.GetId()-1].hasLostData {
				balance--
			} else if isVoter {
				balance++
			}
		}
		return balance > 0
	}
	for _, configuration := range i.history.configurations {
		if configuration.GetPosition().GetIndex() >= oldestIndex && !isMinority(configuration, nil) {
			return false
		}
	}
	for _, proposed := range i.changes {
		if proposed.index > i.history.getCommitIndex() && !isMinority(i.history.getConfiguration(), proposed.MembershipChange) {
			return false
		}
	}
	return isMinority(i.history.getConfiguration(), change)
}

func (i *injector) pauseNode() {
	if p := i.drawNode().process; p != nil {
		p.pausedUntil = i.now + i.drawOutage()
		i.record("pauses", "node_id", p.id, "until", p.pausedUntil)
	}
}

func (i *injector) slowDisk() {
	n := i.drawNode()
	n.slowDiskUntil, n.isDiskHung = i.now+2*i.drawOutage(), i.drawChance(0.3)
	i.record("slow disks", "node_id", n.id)
}

func (i *injector) splitNetwork() {
	var groups [2][]*node
	for _, n := range i.nodes {
		side := i.random.IntN(2)
		groups[side] = append(groups[side], n)
	}
	i.partition(groups[:]...)
	i.record("partitions")
	i.schedule(i.drawOutage(), i.healPartition)
}

// cutLinks cuts some of one node's links, each in one direction.
func (i *injector) cutLinks() {
	n := i.drawNode()
	inboundRate, outboundRate := drawElement(i.simulation, 0, 0.5, 1), drawElement(i.simulation, 0, 0.5, 1)
	for _, other := range i.nodes {
		i.network.isCut[other.id][n.id], i.network.isCut[n.id][other.id] = i.drawChance(inboundRate), i.drawChance(outboundRate)
	}
	i.record("one-way partitions", "node_id", n.id)
	if i.drawChance(0.3) {
		i.reportDisconnect(n)
	}
	i.schedule(2*i.drawOutage(), i.healPartition)
}

func (i *injector) handOverLeadership() {
	if p := i.findLeader(); p != nil {
		p.run(func() {
			if p.core.HandOverLeadership() {
				i.record("handovers", "node_id", p.id)
			}
		})
	}
}

const (
	add         = pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_ADD
	promote     = pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_PROMOTE
	markLeaving = pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_MARK_LEAVING
	remove      = pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE
)

// changeMembership asks any node that believes it leads, deposed or not, for one change.
func (i *injector) changeMembership() {
	p := i.drawNode().process
	if p == nil || !p.status.IsLeader {
		p = i.findLeader()
	}
	if p == nil || i.now < p.pausedUntil {
		return
	}
	members := i.history.getConfiguration().GetMembership().GetMembers()
	change := &pb.MembershipChange{Kind: drawElement(i.simulation, add, add, markLeaving, remove, remove), Member: drawElement(i.simulation, members...)}
	joiningIndex := slices.IndexFunc(members, func(member *pb.Member) bool { return member.GetStatus() == pb.MemberStatus_MEMBER_STATUS_JOINING })
	switch {
	case joiningIndex >= 0 && i.drawChance(0.8):
		change = &pb.MembershipChange{Kind: promote, Member: members[joiningIndex]}
	case change.GetKind() == add && len(i.nodes) < maxNodeCount:
		change.Member = i.startJoiningNode().member
	case len(members) <= 3:
		return
	}
	if i.isWithinFaultModel(change) {
		p.run(func() {
			if position, err := p.core.ProposeChange(change); err == nil {
				i.changes = append(i.changes, proposedChange{change, position.GetIndex()})
			}
		})
	}
}

func (s *simulation) startJoiningNode() *node {
	n := s.createNode()
	n.identity = &pb.KnownConfiguration{Configuration: &pb.Configuration{Membership: s.history.getConfiguration().GetMembership()}}
	n.saveBackup()
	n.boot()
	return n
}

// endFaults starts every node. It then stops for good some of those that a member knows to be removed.
func (i *injector) endFaults() {
	i.record("ends of faults")
	i.isEnded, i.workload.isStopped = true, true
	i.healPartition()
	i.network.lossRate, i.network.delayRate = 0, 0
	for _, n := range i.nodes {
		n.boot()
	}
	for _, id := range drawElement(i.simulation, i.listMembers()...).identity.GetConfiguration().GetRemovedIds() {
		if i.drawChance(0.5) {
			i.nodes[id-1].crash()
		}
	}
}

// checkMinorityOutage takes down as many voters as the cluster tolerates, the leader first. One of
// them must then recover from an empty disk while the others stay down, which only rule (a) allows.
func (s *simulation) checkMinorityOutage() {
	s.runFor(20 * replica.TickInterval)
	var voters []*node
	for _, member := range s.history.getConfiguration().GetMembership().GetMembers() {
		if n := s.nodes[member.GetId()-1]; n.process.status.IsLeader {
			voters = slices.Insert(voters, 0, n)
		} else if member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING {
			voters = append(voters, n)
		}
	}
	down := voters[:(len(voters)-1)/2]
	if len(down) == 0 {
		return
	}
	s.record("minority outages")
	for _, n := range down {
		n.crash()
	}
	down[0].restoreBackup(backup{identity: down[0].identity})
	down[0].boot()
	s.checkConvergence()
}
