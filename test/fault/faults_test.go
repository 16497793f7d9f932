package fault

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

type node = testcluster.Node

// minBackupAge keeps an executor's old disk from holding a mount that a session still uses.
const minBackupAge = 20 * time.Second

// fault injects one failure, and returns the function that ends it, or nil if it does not apply now.
type fault struct {
	name   string
	inject func(*suite) (heal func())
}

var faults = []fault{
	{"kill-leader", func(s *suite) func() { return s.killNodes(s.claimLeader()) }},
	{"kill-storage", func(s *suite) func() { return s.killNodes(s.claimSome(s.cluster.Storage, 1+s.random.IntN(3))) }},
	{"kill-executor", func(s *suite) func() { return s.killNodes(s.claimSome(s.cluster.Executors, 1)) }},
	{"kill-zone", func(s *suite) func() { return s.killNodes(s.claimAll(s.chooseZone())) }},
	{"kill-cluster", func(s *suite) func() { return s.killNodes(s.claimAll(s.cluster.ListNodes())) }},
	{"stop-node", (*suite).stopNode},
	{"pause-leader", func(s *suite) func() { return s.pauseNodes(s.claimLeader()) }},
	{"pause-storage", func(s *suite) func() { return s.pauseNodes(s.claimSome(s.cluster.Storage, 1+s.random.IntN(2))) }},
	{"pause-executor", func(s *suite) func() { return s.pauseNodes(s.claimSome(s.cluster.Executors, 1)) }},
	{"isolate-leader", func(s *suite) func() { return s.isolateNodes(s.findLeader(), s.cluster.Storage) }},
	{"isolate-zone", func(s *suite) func() { return s.isolateNodes(s.chooseZone(), s.cluster.ListNodes()) }},
	{"partition", func(s *suite) func() {
		return s.isolateNodes(s.chooseSome(s.cluster.ListNodes(), 1+s.random.IntN(4)), s.cluster.ListNodes())
	}},
	{"one-way-partition", (*suite).blockOneWay},
	{"drop-replies", (*suite).dropReplies},
	{"empty-storage-disk", func(s *suite) func() { return s.replaceStorageDisk(false) }},
	{"old-storage-disk", func(s *suite) func() { return s.replaceStorageDisk(true) }},
	{"empty-executor-disk", func(s *suite) func() { return s.replaceExecutorDisk(false) }},
	{"old-executor-disk", func(s *suite) func() { return s.replaceExecutorDisk(true) }},
	{"damage-packs", (*suite).damagePacks},
	{"damage-cache", (*suite).damageCache},
	{"full-disk", (*suite).fillDisk},
	{"power-loss", func(s *suite) func() { return s.cutPower(s.claimSome(s.cluster.ListNodes(), 1+s.random.IntN(3))) }},
	{"power-loss-cluster", func(s *suite) func() { return s.cutPower(s.claimAll(s.cluster.ListNodes())) }},
	{"clock-step", (*suite).stepClock},
	{"executor-partition", (*suite).blockExecutorLinks},
	{"drop-large-packets", func(s *suite) func() {
		s.targets = s.findLeader()
		return s.network.dropLargePackets(s.targets, s.cluster.ListNodes())
	}},
	{"kill-device-server", (*suite).killDeviceServer},
}

// chooseSome returns up to count random nodes.
func (s *suite) chooseSome(nodes []*node, count int) []*node {
	nodes = slices.Clone(nodes)
	s.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return nodes[:min(count, len(nodes))]
}

func (s *suite) chooseZone() []*node {
	zone := s.chooseSome(s.cluster.Storage, 1)[0].Zone
	return slices.DeleteFunc(s.cluster.ListNodes(), func(n *node) bool { return n.Zone != zone })
}

// findLeader returns the leader of a random cell if it is known, and else a random storage node.
func (s *suite) findLeader() []*node {
	fallback := s.chooseSome(s.cluster.Storage, 1)
	if leader := s.cluster.FindCellLeader(s.t.Context(), *fallback[0].Cell); leader != nil {
		return []*node{leader}
	}
	return fallback
}

// claimAll reserves nodes for one fault until the round ends. It returns nil if another fault has one of them.
func (s *suite) claimAll(nodes []*node) []*node {
	if len(nodes) == 0 || slices.ContainsFunc(nodes, s.isClaimed) {
		return nil
	}
	s.claimed, s.targets = append(s.claimed, nodes...), nodes
	return nodes
}

func (s *suite) isClaimed(n *node) bool { return slices.Contains(s.claimed, n) }

func (s *suite) claimSome(nodes []*node, count int) []*node {
	return s.claimAll(s.chooseSome(slices.DeleteFunc(slices.Clone(nodes), s.isClaimed), count))
}

func (s *suite) claimLeader() []*node { return s.claimAll(s.findLeader()) }

// forEach returns a function that calls action on each node, or nil if there are none.
func forEach(nodes []*node, action func(*node)) func() {
	if len(nodes) == 0 {
		return nil
	}
	return func() {
		for _, n := range nodes {
			action(n)
		}
	}
}

// killTogether stops all nodes before it waits for any.
func (s *suite) killTogether(nodes []*node) {
	for _, n := range nodes {
		require.NoError(s.t, n.Signal(syscall.SIGSTOP))
	}
	for _, n := range nodes {
		n.Kill()
	}
}

// killNodes also saves a copy of a node's disk now and then, for the old-disk faults.
func (s *suite) killNodes(nodes []*node) func() {
	s.killTogether(nodes)
	for _, n := range nodes {
		if s.backupTimes[n].IsZero() || s.random.IntN(4) == 0 {
			if executor := s.executors[n]; executor != nil {
				// Runs go on writing to their upper directories without the executor.
				if !executor.TryExclusively(func() { n.SaveDisk(getBackupPath(n)) }) {
					continue
				}
			} else {
				n.SaveDisk(getBackupPath(n))
			}
			s.backupTimes[n] = time.Now()
		}
	}
	return forEach(nodes, (*node).Start)
}

func getBackupPath(n *node) string { return filepath.Join(filepath.Dir(n.LogFile), "backup") }

func (s *suite) killDeviceServer() (heal func()) {
	for _, n := range s.claimSome(slices.DeleteFunc(slices.Clone(s.cluster.Executors), func(n *node) bool { return n.FindDeviceServer() == 0 }), 1) {
		heal = s.executors[n].ToggleDeviceServerLoss
		s.executors[n].ToggleDeviceServerLoss()
		n.KillDeviceServer()
	}
	return heal
}

func (s *suite) stopNode() func() {
	nodes := s.claimSome(s.cluster.ListNodes(), 1)
	for _, n := range nodes {
		n.Stop()
	}
	return forEach(nodes, (*node).Start)
}

func (s *suite) pauseNodes(nodes []*node) func() {
	for _, n := range nodes {
		n.Pause()
	}
	return forEach(nodes, (*node).Resume)
}

func (s *suite) isolateNodes(nodes, from []*node) func() {
	s.targets = nodes
	return s.network.partition(nodes, slices.DeleteFunc(slices.Clone(from), func(n *node) bool { return slices.Contains(nodes, n) }))
}

func (s *suite) blockOneWay() func() {
	s.targets = s.chooseSome(s.cluster.ListNodes(), 1+s.random.IntN(2))
	if s.random.IntN(2) == 0 {
		s.targets = s.findLeader()
	}
	others := s.chooseSome(s.cluster.ListNodes(), 3+s.random.IntN(8))
	if s.random.IntN(2) == 0 {
		return s.network.blockLinks(s.targets, others)
	}
	return s.network.blockLinks(others, s.targets)
}

// blockExecutorLinks cuts some executors off from the leader and perhaps another storage node, in one direction or both.
func (s *suite) blockExecutorLinks() func() {
	executors := s.chooseSome(s.cluster.Executors, 1+s.random.IntN(3))
	storage := append(s.findLeader(), s.chooseSome(s.cluster.Storage, s.random.IntN(2))...)
	s.targets = slices.Concat(executors, storage)
	switch s.random.IntN(3) {
	case 0:
		return s.network.blockLinks(executors, storage)
	case 1:
		return s.network.blockLinks(storage, executors)
	}
	return s.network.partition(executors, storage)
}

func (s *suite) dropReplies() func() {
	s.targets = append(s.findLeader(), s.chooseSome(s.cluster.ListNodes(), 1)...)
	healLeader, healOther := s.network.dropReplies(s.targets[0]), s.network.dropReplies(s.targets[1])
	return func() { healLeader(); healOther() }
}

// claimForDataLoss claims one of nodes, unless more than a minority would then lack data. The promises assume that.
func (s *suite) claimForDataLoss(nodes []*node) *node {
	isExhausted := len(s.lossyNodes) >= (len(s.cluster.Storage)/len(s.cluster.Dev.ListCells())-1)/2
	claimed := s.claimSome(slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return isExhausted && !s.lossyNodes[n] }), 1)
	if claimed == nil {
		return nil
	}
	s.lossyNodes[claimed[0]] = true
	return claimed[0]
}

func (s *suite) listCandidates(nodes []*node, needsBackup bool, minAge time.Duration) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool {
		return needsBackup && (s.backupTimes[n].IsZero() || time.Since(s.backupTimes[n]) < minAge)
	})
}

func (s *suite) replaceDisk(n *node, isOld bool) {
	if n.Wipe(); isOld {
		n.RestoreDisk(getBackupPath(n))
	}
	s.syncRestoredFiles(n)
}

func (s *suite) replaceStorageDisk(isOld bool) func() {
	n := s.claimForDataLoss(s.listCandidates(s.cluster.Storage, isOld, 0))
	if n == nil {
		return nil
	}
	s.replaceDisk(n, isOld)
	return n.Start
}

func (s *suite) replaceExecutorDisk(isOld bool) func() {
	nodes := s.claimSome(s.listCandidates(s.cluster.Executors, isOld, minBackupAge), 1)
	for _, n := range nodes {
		n.Kill()
		s.executors[n].LoseMounts(n.KillDeviceServer, func() { s.replaceDisk(n, isOld) })
	}
	return forEach(nodes, (*node).Start)
}

// damagePacks keeps to one node, which then counts as lacking data for good: the suite cannot see when the scrubber is done.
func (s *suite) damagePacks() func() {
	n := s.claimForDataLoss(s.cluster.Storage[:1])
	if n == nil {
		return nil
	}
	if damageFiles(s.random, filepath.Join(n.DataDirectory, "packs"), 5, false) == 0 {
		return nil
	}
	s.nodeWithDamage = n
	return func() {}
}

// damageCache changes cache files while the executor runs, or while it is down.
func (s *suite) damageCache() (heal func()) {
	for _, n := range s.claimSome(s.cluster.Executors, 1) {
		s.isDeferred = !s.executors[n].TryDamageCache(func() {
			if s.random.IntN(2) == 0 {
				n.Kill()
			}
			damageFiles(s.random, filepath.Join(n.DataDirectory, "cache"), 3, true)
			heal = n.Start
		})
	}
	return heal
}

func (s *suite) fillDisk() func() {
	nodes := s.claimSome(s.cluster.ListNodes(), 1)
	if nodes == nil || s.disks[nodes[0]] == nil {
		return nil
	}
	n := nodes[0]
	if executor := s.executors[n]; executor != nil {
		executor.ToggleFullDisk()
		heal := s.disks[n].fillUp()
		return func() { heal(); executor.ToggleFullDisk() }
	}
	return s.disks[n].fillUp()
}

func (s *suite) cutPower(nodes []*node) func() {
	if len(s.disks) == 0 {
		return nil
	}
	s.killTogether(nodes)
	for _, n := range nodes {
		if executor := s.executors[n]; executor != nil {
			executor.CutPower(n.KillDeviceServer, s.disks[n].cutPower)
		} else {
			s.disks[n].cutPower()
		}
	}
	return forEach(nodes, func(n *node) {
		s.disks[n].restorePower()
		n.Start()
	})
}

func getClockPath(n *node) string { return filepath.Join(filepath.Dir(n.LogFile), "clock") }

func (s *suite) stepClock() func() {
	if !s.hasClockSteps {
		return nil
	}
	nodes := s.claimAll(append(s.findLeader(), s.chooseSome(s.cluster.ListNodes(), 2)...))
	setOffset := func(n *node, offset time.Duration) {
		require.NoError(s.t, os.WriteFile(getClockPath(n), fmt.Append(nil, int64(offset.Seconds())), 0o644))
	}
	offsets := []time.Duration{-48 * time.Hour, -30 * time.Minute, time.Hour, 400 * 24 * time.Hour}
	for _, n := range nodes {
		setOffset(n, offsets[s.random.IntN(len(offsets))])
	}
	return forEach(nodes, func(n *node) { setOffset(n, 0) })
}

// syncRestoredFiles keeps a later power loss from truncating the test's own copy, which would be one more lost disk than the test declares.
func (s *suite) syncRestoredFiles(n *node) {
	if d := s.disks[n]; d != nil {
		d.syncFiles()
	}
}
