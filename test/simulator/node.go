package simulator

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// stateImage is an immutable copy of a node's state.
type stateImage struct {
	rows    []byte // a Pebble batch
	applied *pb.AppliedState
}

// disk is the durable content of a data directory.
type disk struct {
	entries  map[uint64]*raftpb.Entry
	log      *pb.LogState
	state    stateImage
	download stateImage
}

func (d disk) clone() disk {
	d.entries = maps.Clone(d.entries)
	return d
}

// ReadEntries implements replica.EntryReader.
func (d *disk) ReadEntries(low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	for index, byteCount := low, uint64(0); index < high && (index == low || byteCount < maxBytes); index++ {
		if d.entries[index] == nil {
			return nil, fmt.Errorf("log entry %d is missing", index)
		}
		entries, byteCount = append(entries, d.entries[index]), byteCount+uint64(len(d.entries[index].GetData()))
	}
	return entries, nil
}

// backup is an earlier copy of a node's directories.
type backup struct {
	disk     disk
	identity *pb.KnownConfiguration
}

// node is a machine, which outlives its processes.
type node struct {
	*simulation
	id       uint64
	member   *pb.Member
	identity *pb.KnownConfiguration
	disk     disk
	process  *process // nil while the node is down
	backups  []backup
	bootIDs  []uint64
	// hasLostData is set from the loss of durable data until the node reports that it has recovered.
	hasLostData       bool
	hasStaleDisk      bool // hasLostData is set, and the last loss left a log
	isClockStopped    bool
	slowDiskUntil     time.Duration
	applyBlockedUntil time.Duration
	isDiskHung        bool // nothing completes before slowDiskUntil
}

// process is one boot of a node. It does what the real driver does with the core's output.
type process struct {
	*node
	core        *replica.Replica
	status      replica.Status
	machine     replica.StateMachine
	rows        *pebble.Batch
	applied     *pb.AppliedState
	pausedUntil time.Duration

	queuedWrites, activeWrites []*replica.Write
	committed                  []*raftpb.Entry
	isApplying                 bool
	unflushedCount             int
	holdIndex                  uint64
	holdUntil                  time.Duration

	proposals map[uint64]proposal // by index
	reads     []read
}

func (s *simulation) createNode() *node {
	id := uint64(len(s.nodes) + 1)
	name := fmt.Sprint("storage-", id)
	n := &node{simulation: s, id: id, member: &pb.Member{Id: id, Name: name, Address: name, Zone: fmt.Sprint("zone-", id%3)}}
	s.nodes = append(s.nodes, n)
	return n
}

func (n *node) boot() {
	if n.process != nil {
		return
	}
	n.record("boots", "node_id", n.id)
	if n.disk.entries == nil {
		n.disk.entries = map[uint64]*raftpb.Entry{}
	}
	p := &process{node: n, machine: currentMachine{state.NewMachine()}, proposals: map[uint64]proposal{}}
	p.loadState(n.disk.state)
	bootID := n.random.Uint64() | 1
	var err error
	p.core, err = replica.New(replica.Options{
		ID: n.id, BootID: bootID, Random: rand.New(rand.NewPCG(bootID, 0)), Logger: n.newLogger().With("node_id", n.id),
		Limits: n.limits, Disk: &n.disk, Log: n.disk.log, Applied: p.applied, Known: n.identity, MaxStaleDisks: n.maxStaleDisks,
	})
	n.checkError(err)
	if n.demotionTicks > 0 {
		p.core.EnableDemotion(n.demotionTicks)
	}
	n.process, n.bootIDs = p, append(n.bootIDs, bootID)
	period := replica.TickInterval*9/10 + n.drawDuration(replica.TickInterval/5) // clocks drift
	var tick func()
	tick = func() {
		if !n.isClockStopped {
			p.core.Tick()
		}
		p.runAfter(period, tick)
	}
	p.runAfter(0, tick)
}

// crash loses whatever is not durable. The write in progress stops after any of its steps.
func (n *node) crash() {
	p := n.process
	if p == nil {
		return
	}
	n.process = nil
	if len(p.activeWrites) > 0 {
		p.persistWrites(n.random.IntN(len(p.activeWrites)+1), n.drawChance(0.3))
	}
	_ = p.rows.Close() // it cannot fail
}

func (n *node) saveBackup() { n.backups = append(n.backups, backup{n.disk.clone(), n.identity}) }

func (n *node) restoreBackup(old backup) {
	n.crash()
	n.disk, n.identity, n.hasLostData = old.disk.clone(), old.identity, true
	n.hasStaleDisk = old.disk.log != nil
}

// run runs action unless the process has ended, as soon as it is not paused.
func (p *process) run(action func()) {
	switch {
	case p.process != p:
	case p.now < p.pausedUntil:
		p.runAfter(p.pausedUntil-p.now, action)
	default:
		action()
		if p.drawChance(0.8) { // the driver often handles several inputs before it takes the output
			p.dispatchOutput()
		} else {
			p.runAfter(10*time.Microsecond, func() {})
		}
	}
}

func (p *process) runAfter(delay time.Duration, action func()) {
	p.schedule(delay, func() { p.run(action) })
}

func (p *process) dispatchOutput() {
	output := p.core.TakeOutput()
	p.status = p.core.Status()
	p.checkStatus()
	for _, message := range output.Messages {
		p.sendMessage(message)
	}
	p.queuedWrites = append(p.queuedWrites, output.Writes...)
	if len(p.activeWrites) == 0 && len(p.queuedWrites) > 0 {
		p.activeWrites, p.queuedWrites = p.queuedWrites, nil
		p.runAfter(p.drawDiskDelay(), func() {
			p.persistWrites(len(p.activeWrites), true)
			p.core.MarkSynced(len(p.activeWrites))
			p.activeWrites = nil
		})
	}
	p.committed = append(p.committed, output.Committed...)
	if !p.isApplying && len(p.committed) > 0 {
		p.isApplying = true
		p.runAfter(max(p.drawDuration(p.applyLatency), p.applyBlockedUntil-p.now), p.applyCommitted)
	}
	if output.DiscardSnapshot {
		p.disk.download = stateImage{}
	}
	if output.SnapshotSource != nil {
		p.downloadSnapshot(p.nodes[output.SnapshotSource.GetId()-1])
	}
	for len(p.reads) > 0 && p.reads[0].sequence <= output.ReadSequence {
		p.finishRead(p.reads[0], output.ReadIndex)
		p.reads = p.reads[1:]
	}
}

func (p *process) drawDiskDelay() time.Duration {
	switch {
	case p.now >= p.slowDiskUntil:
		return p.drawDuration(p.diskLatency)
	case p.isDiskHung:
		return p.slowDiskUntil - p.now
	default:
		return p.drawDuration(600 * time.Millisecond)
	}
}

// persistWrites carries out the first writeCount active writes, except for the log's one atomic
// batch, which follows all of them and only if isLogWritten.
func (p *process) persistWrites(writeCount int, isLogWritten bool) {
	for _, write := range p.activeWrites[:writeCount] {
		if write.Known != nil {
			p.identity = write.Known
		}
		if write.InstallSnapshot {
			p.record("snapshots", "node_id", p.id)
			if p.disk.download.applied == nil {
				p.failf("node %d installs a snapshot that it does not have", p.id)
			}
			p.disk.state, p.disk.download = p.disk.download, stateImage{}
			p.loadState(p.disk.state)
		}
	}
	if writeCount < len(p.activeWrites) || !isLogWritten {
		return
	}
	for _, write := range p.activeWrites {
		for _, entry := range write.Entries {
			p.disk.entries[entry.GetIndex()] = entry
		}
		for index := p.disk.log.GetCompacted().GetIndex(); index < write.State.GetCompacted().GetIndex(); index++ {
			delete(p.disk.entries, index+1)
		}
		p.disk.log = write.State
	}
}

func (p *process) saveState() stateImage { return stateImage{bytes.Clone(p.rows.Repr()), p.applied} }

func (p *process) loadState(image stateImage) {
	if p.rows != nil {
		p.checkError(p.rows.Close())
	}
	p.rows, p.applied = p.database.NewIndexedBatch(), proto.CloneOf(image.applied)
	if image.rows != nil {
		var source pebble.Batch
		p.checkError(source.SetRepr(image.rows))
		p.checkError(p.rows.Apply(&source, nil))
	}
	p.checkError(p.machine.Reload(p.rows))
}

func (p *process) applyCommitted() {
	count := 1 + p.random.IntN(len(p.committed))
	entries := p.committed[:count:count]
	p.committed, p.isApplying = p.committed[count:], false
	for _, entry := range entries { // one at a time, so that the history sees every configuration
		applied, results, err := replica.ApplyEntries(p.machine, p.rows, p.applied, []*raftpb.Entry{entry})
		p.checkError(err)
		p.applied = applied
		for _, result := range results {
			p.checkApplied(entry, result)
			if waiter, exists := p.proposals[result.Index]; exists && waiter.term == result.Term {
				p.acknowledge(waiter.request, result)
			}
		}
	}
	p.core.MarkApplied(entries, p.applied)
	if p.unflushedCount += count; p.unflushedCount >= p.checkpointEntryCount {
		p.unflushedCount = 0
		p.flushState()
	}
}

func (p *process) flushState() {
	image := p.saveState()
	p.runAfter(p.drawDiskDelay(), func() {
		index := image.applied.GetPosition().GetIndex()
		if index > p.disk.state.applied.GetPosition().GetIndex() {
			p.disk.state = image
		}
		holdIndex := uint64(math.MaxUint64)
		if p.now < p.holdUntil {
			holdIndex = p.holdIndex
		}
		p.core.MarkCheckpoint(index, 1, holdIndex)
	})
}

// downloadSnapshot takes the source's state, unless a complete download survived a crash.
func (p *process) downloadSnapshot(source *node) {
	p.runAfter(p.drawDuration(20*time.Millisecond), func() {
		image := p.disk.download
		if sender := source.process; image.applied == nil && sender != nil && !p.network.isCut[source.id][p.id] && !p.drawChance(p.network.lossRate) {
			image = sender.saveState()
			sender.holdIndex, sender.holdUntil = image.applied.GetPosition().GetIndex(), p.now+500*time.Millisecond
		}
		p.runAfter(p.drawDuration(200*time.Millisecond), func() {
			p.disk.download = image
			p.core.MarkFetched(image.applied)
		})
	})
}

// currentMachine activates the newest format version with the first command, as a leader does before it.
type currentMachine struct{ *state.Machine }

func (m currentMachine) Apply(batch *pebble.Batch, index uint64, membership *pb.Membership, command []byte) (any, error) {
	if m.HasOldState() {
		raise := &pb.RaiseFormatVersion{Version: format.NewestStateVersion, DigestKey: new(manifest.DigestKey)[:]}
		encoded, err := proto.Marshal(&pb.Command{
			RequestId: make([]byte, id.Size), Session: "leader", Operation: &pb.Command_RaiseFormatVersion{RaiseFormatVersion: raise},
		})
		if err == nil {
			_, err = m.Machine.Apply(batch, index, nil, encoded)
		}
		if err != nil {
			return nil, err
		}
	}
	return m.Machine.Apply(batch, index, membership, command)
}
