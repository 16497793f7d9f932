// Package fault runs a recorded workload on real processes while it injects faults, and checks the history.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/workload"
)

// callTimeouts includes some so short that a call is cut off at a random step.
var callTimeouts = append(slices.Repeat([]time.Duration{10 * time.Second, 10 * time.Second, time.Second}, 8),
	3*time.Millisecond, 10*time.Millisecond, 40*time.Millisecond)

type suiteConfig struct {
	seed               uint64
	binary             string
	workersPerExecutor int
	hasClockSteps      bool
	// storageCount is 5 by default.
	storageCount int
	// hasCells puts each workspace in a cell of its own, and each fork in a new namespace.
	hasCells bool
}

// suite is one cluster under load. Only the test's goroutine injects faults.
type suite struct {
	suiteConfig
	t         *testing.T
	random    *rand.Rand
	cluster   *testcluster.Cluster
	network   *network
	disks     map[*node]*disk
	executors map[*node]*workload.Executor
	history   *history.History
	// Runs append to the first of the workspaces, restores go to the second, and staged commits to the third.
	workspaces []string

	isStopping atomic.Bool
	workers    sync.WaitGroup
	// catchUpCount counts the generations that executors began to fetch without a mount.
	catchUpCount atomic.Int64

	// claimed holds the nodes that this round's faults act on, and targets those of the last fault.
	claimed, targets []*node
	backupTimes      map[*node]time.Time
	// lossyNodes holds the storage nodes that lost data and have not been seen ready since, and nodeWithDamage.
	lossyNodes     map[*node]bool
	nodeWithDamage *node
	faultCounts    map[string]int
	// isDeferred is set by a fault that must wait until the others of its round have healed.
	isDeferred bool
}

// startSuite starts five storage nodes that collect and re-encode all the time, and three executors under load.
func startSuite(t *testing.T, config suiteConfig) *suite {
	s := &suite{
		suiteConfig: config, t: t, random: rand.New(rand.NewPCG(config.seed, 0)), history: history.New(),
		disks: map[*node]*disk{}, executors: map[*node]*workload.Executor{},
		backupTimes: map[*node]time.Time{}, lossyNodes: map[*node]bool{}, faultCounts: map[string]int{},
	}
	s.workspaces = []string{"hot", "restored", "bulk"}
	cellCount := 1
	if config.hasCells {
		s.workspaces, cellCount = []string{"first/hot", "second/restored", "third/bulk"}, 3
	}
	s.cluster = testcluster.Init(t, testcluster.Config{
		StorageCount: cmp.Or(config.storageCount, 5), ExecutorCount: 3, Binary: config.binary, CellCount: cellCount,
		StorageFlags: []string{"--retention=3s", "--seal-age=2s", "--down-timeout=5s"}, ExecutorFlags: []string{"--cache-size=200MB"},
	})
	s.cluster.Executors[2].SetFlag("--backend", testcluster.Copy)
	s.network = newNetwork(t, s.cluster)
	for _, n := range s.cluster.ListNodes() {
		s.prepareNode(n)
	}
	// The suite's small workspaces mount incomplete, and their background downloads start up to 2 s late. Small commits cause a catch-up.
	for _, executor := range s.cluster.Executors {
		executor.EnableCatchUp()
		executor.SetOverrides(map[string]int64{"cache.min-planned-bytes": 8 << 10, "catch-up.min-bytes": 1})
		executor.HandleAt("catch-up.pinned", func(context.Context, string) error {
			s.catchUpCount.Add(1)
			return nil
		})
		executor.HandleAt("fetch.before-completion", func(ctx context.Context, _ string) error {
			testcluster.Sleep(ctx, time.Duration(rand.IntN(3))*time.Second)
			return nil
		})
	}
	s.cluster.Executors[1].SetOverrides(map[string]int64{"overlay.loop-devices": 1})
	s.cluster.StartAll()
	for _, workspace := range s.workspaces {
		source := s.cluster.NewDirectory()
		require.NoError(t, tree.Generate(filepath.Join(source, "_static"), tree.NewSpec(s.random.Uint64(), 10, 1_500_000)))
		require.NoError(t, workload.GenerateTree(s.random, source, 40))
		listing, err := tree.Scan(source)
		require.NoError(t, err)
		s.history.AddWorkspace(workspace, listing)
		s.cluster.Create(workspace, source)
	}
	t.Cleanup(s.saveHistory)
	t.Cleanup(s.stopWorkers)
	s.startWorkers()
	return s
}

// prepareNode gives a node that has not started its clock file and, with privilege, its own disk.
func (s *suite) prepareNode(n *node) {
	n.Environment = append(n.Environment, clockVariable+"="+getClockPath(n))
	if testcluster.HasPrivilege() {
		s.disks[n] = attachDisk(s.t, n)
	} else { // A fault can copy the data directory before the node has created it.
		require.NoError(s.t, os.MkdirAll(n.DataDirectory, 0o700))
	}
	if n.Client != nil {
		s.executors[n] = &workload.Executor{Name: n.Name, Client: n.Client}
	}
}

func (s *suite) newDriver(executor *node, timeouts []time.Duration) *workload.Driver {
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	return &workload.Driver{
		History: s.history, Executor: s.executors[executor], Random: random, NewPath: s.cluster.NewPath, CallTimeouts: timeouts,
		CreatesNamespaces: s.hasCells,
	}
}

func (s *suite) startWorker(driver *workload.Driver, play func(context.Context, *workload.Driver)) {
	for _, executor := range s.cluster.Executors {
		driver.Peers = append(driver.Peers, s.executors[executor])
	}
	s.workers.Go(func() {
		for !s.isStopping.Load() {
			ctx, cancel := context.WithTimeout(s.t.Context(), 2*testcluster.WaitTimeout)
			play(ctx, driver)
			cancel()
		}
	})
}

func (s *suite) startWorkers() {
	for _, executor := range s.cluster.Executors {
		for range s.workersPerExecutor {
			s.startWorker(s.newDriver(executor, callTimeouts), s.playRandomRun)
		}
		// The log attributes the commits whose executor lost its disk before it knew the result.
		s.startWorker(s.newDriver(executor, []time.Duration{time.Second}), func(ctx context.Context, driver *workload.Driver) {
			for _, workspace := range s.workspaces {
				driver.ReadLog(ctx, workspace, 200)
			}
			time.Sleep(500 * time.Millisecond)
		})
	}
}

func (s *suite) playRandomRun(ctx context.Context, driver *workload.Driver) {
	hotWorkspace, restoredWorkspace, bulkWorkspace := s.workspaces[0], s.workspaces[1], s.workspaces[2]
	switch choice := driver.Random.IntN(100); {
	case choice < 40:
		driver.PlayEditRun(ctx, hotWorkspace)
	case choice < 65:
		driver.PlayAppendRun(ctx, hotWorkspace)
	case choice < 82:
		driver.PlayEditRun(ctx, restoredWorkspace)
	case choice < 86:
		driver.PlayRestore(ctx, restoredWorkspace)
	case choice < 92:
		driver.PlayHistoricalRun(ctx, s.workspaces[choice%2])
	case choice < 95:
		driver.PlayFork(ctx, s.workspaces[choice%2])
	default:
		driver.PlayBulkRun(ctx, bulkWorkspace)
	}
}

func (s *suite) stopWorkers() {
	s.isStopping.Store(true)
	s.workers.Wait()
}

func (s *suite) saveHistory() {
	if s.t.Failed() {
		file, err := os.Create(filepath.Join(s.cluster.Directory, testcluster.HistoryFileName))
		require.NoError(s.t, err)
		require.NoError(s.t, errors.Join(s.history.WriteOperations(file), file.Close()))
	}
}

func (s *suite) logEvent(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%8.3f %s %s", s.history.GetTime().Seconds(), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (s *suite) sleepRandomly(minimum, maximum time.Duration) {
	time.Sleep(minimum + time.Duration(s.random.Int64N(int64(maximum-minimum))))
}

// injectFaults injects rounds of faults until isDone. It goes through shuffled copies of kinds, so that even a short run has most of them.
func (s *suite) injectFaults(kinds []fault, maxHoldTime time.Duration, isDone func() bool) {
	for queue := []fault(nil); !isDone() && !s.hasGivenUp(); {
		queue = s.injectRound(kinds, queue, maxHoldTime)
	}
}

// injectMissingFaults goes on until each of kinds has been injected.
func (s *suite) injectMissingFaults(kinds []fault, maxHoldTime time.Duration) {
	for missing := slices.Clone(kinds); !s.hasGivenUp(); {
		if missing = slices.DeleteFunc(missing, func(kind fault) bool { return s.faultCounts[kind.name] > 0 }); len(missing) == 0 {
			return
		}
		previousCount := s.countFaults()
		testcluster.WaitUntil(s.t, fmt.Sprintf("one of the %d missing faults has a target", len(missing)), func() bool {
			if s.injectRound(missing, nil, maxHoldTime); s.countFaults() == previousCount {
				s.waitForRecovery() // A node that lost data keeps others from being targets until it is seen ready.
			}
			return s.countFaults() > previousCount || s.hasGivenUp()
		})
	}
}

// injectRound injects up to three overlapping faults from queue, heals them, and returns the rest. It refills an empty queue from kinds.
func (s *suite) injectRound(kinds, queue []fault, maxHoldTime time.Duration) []fault {
	var heals []func()
	for range 1 + s.random.IntN(3) {
		if len(queue) == 0 {
			queue = slices.Clone(kinds)
			s.random.Shuffle(len(queue), func(left, right int) { queue[left], queue[right] = queue[right], queue[left] })
		}
		kind := queue[0]
		s.targets, s.isDeferred = nil, false
		heal := kind.inject(s)
		if s.isDeferred {
			s.logEvent("%s is deferred to the next round", kind.name)
			break
		}
		if queue = queue[1:]; heal == nil {
			s.logEvent("%s is skipped: it has no target", kind.name)
		} else {
			heals = append(heals, heal)
			s.faultCounts[kind.name]++
			s.logEvent("%s %s", kind.name, joinNames(s.targets))
			s.sleepRandomly(0, maxHoldTime/8)
		}
	}
	if s.claimed = nil; len(heals) == 0 {
		return queue
	}
	s.sleepRandomly(maxHoldTime/8, maxHoldTime)
	for _, index := range s.random.Perm(len(heals)) {
		heals[index]()
		s.sleepRandomly(0, maxHoldTime/16)
	}
	s.logEvent("healed")
	// In the other rounds, the next faults meet nodes that are still recovering.
	if s.random.IntN(4) != 0 {
		s.waitForRecovery()
	}
	return queue
}

// hasGivenUp lets a long run go on after a few violations, so that it can find others.
func (s *suite) hasGivenUp() bool { return s.t.Failed() || s.history.CountViolations() >= 8 }

func joinNames(nodes []*node) string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return strings.Join(names, " ")
}

func (s *suite) countFaults() (count int) {
	for _, kindCount := range s.faultCounts {
		count += kindCount
	}
	return count
}

// waitForRecovery detects a stall: every node must become ready, and every executor must then have a commit accepted.
func (s *suite) waitForRecovery() {
	start := s.history.GetTime()
	for _, n := range s.cluster.ListNodes() {
		testcluster.WaitUntil(s.t, n.Name+" is ready", func() bool {
			for _, other := range s.cluster.ListNodes() {
				other.CheckAlive()
			}
			return s.t.Failed() || n.CheckReady(s.t.Context()) == nil
		})
	}
	maps.DeleteFunc(s.lossyNodes, func(n *node, _ bool) bool { return n != s.nodeWithDamage })
	readyTime := s.history.GetTime()
	s.waitForCommits()
	s.logEvent("ready after %.1f s, committing after %.1f s", (readyTime - start).Seconds(), (s.history.GetTime() - start).Seconds())
}

// waitForCommits waits until every executor has had a commit accepted that began after the call.
func (s *suite) waitForCommits() {
	seenCount, startEvent := len(s.history.ListOperations()), s.history.CountEvent()
	for _, executor := range s.cluster.Executors {
		testcluster.WaitUntil(s.t, executor.Name+" commits", func() bool {
			return s.hasGivenUp() || slices.ContainsFunc(s.history.ListOperations()[seenCount:], func(o *history.Operation) bool {
				return o.Executor == executor.Name && o.Kind == history.Commit && o.Outcome == history.Succeeded && o.Calls[0].Start > startEvent && len(o.Edits) > 0
			})
		})
	}
}

// checkHistory stops the load, reads each workspace from storage alone, and returns the violations.
func (s *suite) checkHistory() error {
	s.waitForRecovery()
	s.stopWorkers()
	s.logEvent("%d faults: %v", s.countFaults(), s.faultCounts)
	s.logEvent("operations: %v", s.history.CountOutcomes())
	s.logEvent("%d catch-ups", s.catchUpCount.Load())
	for _, executor := range s.cluster.Executors {
		s.logEvent("%s had %d incomplete mounts", executor.Name, s.executors[executor].IncompleteMountCount.Load())
	}
	if s.hasGivenUp() {
		return s.history.Check()
	}
	for _, executor := range s.cluster.Executors {
		s.removeOrphanedMounts(executor)
		executor.Wipe()
	}
	s.logEvent("removed the remaining mounts")
	s.cluster.StartAll()
	driver := s.newDriver(s.cluster.Executors[0], []time.Duration{testcluster.WaitTimeout})
	for _, workspace := range s.workspaces {
		driver.ReadLog(s.t.Context(), workspace, 0)
		if session := driver.OpenSession(s.t.Context(), workspace, client.MountOptions{Lazy: true}); assert.NotNil(s.t, session, "final mount of %q", workspace) {
			session.Close(s.t.Context())
		}
	}
	s.logEvent("read the final mounts")
	return s.history.Check()
}

// removeOrphanedMounts removes the mounts that an old disk brought back, or whose reply was lost.
func (s *suite) removeOrphanedMounts(executor *node) {
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	mounts, err := executor.Client.ListMounts(ctx)
	require.NoError(s.t, err)
	for _, mount := range mounts {
		assert.NoError(s.t, workload.RemoveMount(ctx, executor.Client, mount.Path), "%+v", mount)
	}
}

// checkStorage collects, and waits until verify finds every retained generation intact and fully redundant.
func (s *suite) checkStorage() {
	executor := s.cluster.Executors[0].Client
	s.logEvent("checked the history")
	_, err := executor.Collect(s.t.Context(), "")
	require.NoError(s.t, err)
	s.logEvent("collected")
	testcluster.WaitUntil(s.t, "verify is clean", func() bool {
		problems, err := executor.Verify(s.t.Context(), "")
		s.logEvent("verify: %d problems %q, error %v", len(problems), problems[:min(len(problems), 3)], err)
		if err != nil || len(problems) > 0 {
			time.Sleep(2 * time.Second)
		}
		return err == nil && len(problems) == 0
	})
}
