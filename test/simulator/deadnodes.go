package simulator

import (
	"slices"
	"time"
)

// RunDeadNodeSchedule is RunSchedule with a short demotion timeout, a maxStaleDisks below f, or both. It adds outages
// that outlast those timeouts, and restarts in which as many nodes lose data as the fault model allows.
func (r *Runner) RunDeadNodeSchedule(seed uint64, nodeCount int) error {
	return r.run(seed, nodeCount, func(s *simulation) {
		s.drawEnvironment()
		s.demotionTicks = drawElement[uint64](s, 0, 16, 16, 30)
		if s.demotionTicks == 0 || s.drawChance(0.3) {
			s.maxStaleDisks = new(uint32(s.random.IntN(max((nodeCount-1)/2, 1))))
		}
		i := newInjector(s)
		for range 1 + len(i.faults)/6 {
			i.faults = append(i.faults, i.stopNode, i.isolateNode, i.restartWithLosses, i.saveBackups, i.giveUpLeadership)
		}
		i.runFaults(200*time.Millisecond, 400*time.Millisecond)
	})
}

// allowsStaleDisk reports whether n can get an older disk within maxStaleDisks.
func (i *injector) allowsStaleDisk(n *node) bool {
	others := slices.DeleteFunc(slices.Clone(i.nodes), func(other *node) bool { return other == n || !other.hasStaleDisk })
	return i.maxStaleDisks == nil || len(others) < int(*i.maxStaleDisks)
}

func (i *injector) drawLongOutage() time.Duration {
	return 400*time.Millisecond + i.drawDuration(3*time.Second)
}

func (i *injector) stopNode() {
	n := i.drawNode()
	i.record("long crashes", "node_id", n.id)
	n.crash()
	i.schedule(i.drawLongOutage(), func() {
		if !i.isEnded {
			n.boot()
		}
	})
}

// isolateNode cuts one node's links in one direction or both. Its clock may stop, so that it stays a leader or a candidate.
func (i *injector) isolateNode() {
	n, direction := i.drawNode(), i.random.IntN(3)
	for _, other := range i.nodes {
		i.network.isCut[other.id][n.id], i.network.isCut[n.id][other.id] = direction != 0, direction != 1
	}
	n.isClockStopped = i.drawChance(0.3)
	i.record("long partitions", "node_id", n.id, "direction", direction)
	i.schedule(i.drawLongOutage(), func() {
		n.isClockStopped = false
		i.healPartition()
	})
}

func (i *injector) giveUpLeadership() {
	if p := i.findLeader(); p != nil {
		p.run(func() { p.core.GiveUpLeadership() })
	}
}

func (i *injector) saveBackups() {
	for _, n := range i.nodes {
		n.saveBackup()
	}
}

// restartWithLosses restarts most running nodes at once, some with an old or empty disk.
func (i *injector) restartWithLosses() {
	i.record("restarts with losses")
	running := slices.DeleteFunc(slices.Clone(i.nodes), func(n *node) bool { return n.process == nil || i.drawChance(0.2) })
	for range 3 {
		drawElement(i.simulation, i.rollBackDisk, i.rollBackDisk, i.wipeDisk)()
	}
	for _, n := range running {
		n.crash()
		i.schedule(i.drawDuration(50*time.Millisecond), func() {
			if !i.isEnded {
				n.boot()
			}
		})
	}
}
