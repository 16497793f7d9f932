// Package simulator runs the real consensus core and the real state machine in virtual time, over a
// simulated network and simulated disks. A schedule is a function of its seed alone.
package simulator

import (
	"container/heap"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

// Statistics counts what schedules exercised, by name.
type Statistics map[string]int

// Runner runs schedules, one at a time.
type Runner struct {
	Statistics Statistics
	// Trace, if set, receives the faults and the replicas' logs.
	Trace slog.Handler
	// database stays empty. A node's state is an indexed batch over it that is never committed,
	// which is far cheaper to create, copy and roll back than a database.
	database *pebble.DB
}

// NewRunner returns a Runner, which the caller must close.
func NewRunner() (*Runner, error) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest, Logger: silentLogger{pebble.DefaultLogger}})
	return &Runner{Statistics: Statistics{}, database: database}, err
}

// Close releases the Runner.
func (r *Runner) Close() error { return r.database.Close() }

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// violation is the panic value that ends a schedule.
type violation string

// simulation is one schedule.
type simulation struct {
	*Runner
	random *rand.Rand
	now    time.Duration
	events eventHeap
	// eventCount orders simultaneous events.
	eventCount uint64

	nodes   []*node // node i has ID i+1
	network network
	// Each disk operation takes up to diskLatency, and each batch of applies up to applyLatency.
	diskLatency, applyLatency time.Duration
	limits                    replica.Limits
	checkpointEntryCount      int
	// These apply from a node's next boot. demotionTicks 0 disables demotions.
	demotionTicks uint64
	maxStaleDisks *uint32

	history  history
	workload workload
}

// run founds a cluster of nodeCount stopped nodes and returns the first violation in script.
func (r *Runner) run(seed uint64, nodeCount int, script func(*simulation)) (err error) {
	s := &simulation{
		Runner: r, random: rand.New(rand.NewPCG(seed, uint64(nodeCount))),
		network: network{latency: time.Millisecond}, diskLatency: time.Millisecond, applyLatency: 100 * time.Microsecond,
		limits:               replica.Limits{MessageBytes: 4096, InflightBytes: 16384, ApplyBytes: 16384, CacheBytes: 2048, UnsyncedBytes: 16384},
		checkpointEntryCount: 1000,
	}
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("violation with seed %d and %d nodes at %s: %s", seed, nodeCount, s.now, failure)
		default:
			err = fmt.Errorf("violation with seed %d and %d nodes at %s: panic: %v\n%s", seed, nodeCount, s.now, failure, debug.Stack())
		}
		for _, n := range s.nodes {
			n.crash()
		}
		r.Statistics["events"] += int(s.eventCount)
	}()
	membership := &pb.Membership{ClusterId: "simulated"}
	for range nodeCount {
		membership.Members = append(membership.Members, s.createNode().member)
	}
	genesis, err := replica.NewGenesis(membership)
	s.checkError(err)
	for _, n := range s.nodes {
		n.disk.state.applied, n.identity = genesis, &pb.KnownConfiguration{Configuration: genesis.GetConfiguration()}
	}
	s.history, s.workload = newHistory(genesis), newWorkload(s)
	script(s)
	return nil
}

func (s *simulation) failf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (s *simulation) checkError(err error) {
	if err != nil {
		s.failf("%v", err)
	}
}

// record counts an occurrence and traces it.
func (s *simulation) record(name string, attributes ...any) {
	s.Statistics[name]++
	if s.Trace != nil {
		s.newLogger().Info(name, attributes...)
	}
}

func (s *simulation) newLogger() *slog.Logger {
	if s.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(clockHandler{s.Trace, s})
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

func (s *simulation) schedule(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, action})
}

// runUntil runs events until isDone or timeout, and reports whether isDone held.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for !isDone() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.action()
	}
	return true
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// waitUntil reports a stall unless isDone holds within a minute.
func (s *simulation) waitUntil(description string, isDone func() bool) {
	if !s.runUntil(time.Minute, isDone) {
		s.failf("stalled waiting until %s\n%s", description, s.describeNodes())
	}
}

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventHeap []*event

func (h eventHeap) Len() int { return len(h) }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
