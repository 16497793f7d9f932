// Package admission bounds the mounts and commits that a leader has in its log and not yet applied.
//
// The others wait here, where they cost no processor time and can be reordered: commits go before mounts,
// and namespaces take turns. See journal/overload.md.
package admission

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

const (
	maxRunningCommits = 256
	maxRunningMounts  = 128
	// minRunningMounts replaces maxRunningMounts while commits wait. It is above 0, so that no namespace's commits stop another's mounts.
	minRunningMounts = 16
	// backloggedRunningMounts replaces both while requests wait in their sockets, among which are commits. A mount that waits here costs
	// little, so those sockets drain.
	backloggedRunningMounts = 2
	// MaxWaitingCount bounds the waiting mounts, and the waiting commits.
	MaxWaitingCount = 2048
	// maxWait is below the timeout of a client's attempt, so that an overload shows as busy.
	maxWait = 2 * time.Second
)

var (
	waitingMountCount = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "snapws_storage_waiting_mounts", Help: "Mounts that wait for admission by the leader.",
	})
	waitingCommitCount = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "snapws_storage_waiting_commits", Help: "Commits that wait for admission by the leader.",
	})
)

// Controller is safe for concurrent use.
type Controller struct {
	mutex           sync.Mutex
	commits, mounts fairQueue
	hasReadBacklog  func() bool
}

// NewController returns a Controller with no command in progress. It calls hasReadBacklog whenever a mount arrives or a command ends.
func NewController(hasReadBacklog func() bool) *Controller {
	return &Controller{commits: newFairQueue(waitingCommitCount), mounts: newFairQueue(waitingMountCount), hasReadBacklog: hasReadBacklog}
}

// AdmitMount waits until a mount may be proposed, or fails with busy. The caller calls finish once the command has been applied.
// getNamespace is called only if the command has to wait.
func (c *Controller) AdmitMount(ctx context.Context, getNamespace func() string) (finish func(), err error) {
	return c.admit(ctx, &c.mounts, getNamespace)
}

// AdmitCommit is AdmitMount for a commit.
func (c *Controller) AdmitCommit(ctx context.Context, getNamespace func() string) (finish func(), err error) {
	return c.admit(ctx, &c.commits, getNamespace)
}

// hasFreeSlot requires the mutex.
func (c *Controller) hasFreeSlot(queue *fairQueue) bool {
	switch {
	case queue == &c.commits:
		return queue.runningCount < maxRunningCommits
	case c.hasReadBacklog():
		return queue.runningCount < backloggedRunningMounts
	case c.commits.waitingCount > 0:
		return queue.runningCount < minRunningMounts
	}
	return queue.runningCount < maxRunningMounts
}

// updateQueues calls change with the mutex, and then admits the waiters that fit.
func (c *Controller) updateQueues(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	for _, queue := range []*fairQueue{&c.commits, &c.mounts} {
		for queue.waitingCount > 0 && c.hasFreeSlot(queue) {
			queue.admitNext()
		}
	}
}

func (c *Controller) admit(ctx context.Context, queue *fairQueue, getNamespace func() string) (finish func(), err error) {
	finish = func() { c.updateQueues(func() { queue.runningCount-- }) }
	isAdmitted := false
	c.updateQueues(func() {
		if isAdmitted = c.hasFreeSlot(queue); isAdmitted {
			queue.runningCount++
		}
	})
	if isAdmitted {
		return finish, nil
	}
	namespace, added := getNamespace(), &waiter{removed: make(chan struct{})}
	c.updateQueues(func() { queue.add(namespace, added) })
	timeout := time.NewTimer(maxWait)
	defer timeout.Stop()
	select {
	case <-added.removed:
	case <-timeout.C:
	case <-ctx.Done():
	}
	if c.updateQueues(func() { queue.remove(added) }); !added.isAdmitted {
		return nil, apierror.New(apierror.Busy, "the leader is overloaded")
	}
	return finish, nil
}

// A fairQueue admits one waiter of each namespace in turn, and those of one namespace in their order.
type fairQueue struct {
	runningCount, waitingCount int
	gauge                      prometheus.Gauge
	// byNamespace and turns have the namespaces with a waiter.
	byNamespace map[string]*namespaceQueue
	turns       *list.List // of *namespaceQueue
}

type namespaceQueue struct {
	name    string
	waiters list.List // of *waiter
	turn    *list.Element
}

type waiter struct {
	// namespace is nil once removed is closed.
	namespace  *namespaceQueue
	element    *list.Element
	removed    chan struct{}
	isAdmitted bool
}

func newFairQueue(gauge prometheus.Gauge) fairQueue {
	return fairQueue{gauge: gauge, byNamespace: map[string]*namespaceQueue{}, turns: list.New()}
}

// add rejects the newest waiter of the namespace that has the most, if the queue is full.
func (q *fairQueue) add(name string, added *waiter) {
	namespace := q.byNamespace[name]
	if namespace == nil {
		namespace = &namespaceQueue{name: name}
		q.byNamespace[name], namespace.turn = namespace, q.turns.PushBack(namespace)
	}
	added.namespace, added.element = namespace, namespace.waiters.PushBack(added)
	q.gauge.Inc()
	if q.waitingCount++; q.waitingCount <= MaxWaitingCount {
		return
	}
	for turn := q.turns.Front(); turn != nil; turn = turn.Next() {
		if other := turn.Value.(*namespaceQueue); other.waiters.Len() > namespace.waiters.Len() {
			namespace = other
		}
	}
	q.remove(namespace.waiters.Back().Value.(*waiter))
}

// remove ignores a waiter that has left the queue.
func (q *fairQueue) remove(removed *waiter) {
	namespace := removed.namespace
	if namespace == nil {
		return
	}
	if namespace.waiters.Remove(removed.element); namespace.waiters.Len() == 0 {
		delete(q.byNamespace, namespace.name)
		q.turns.Remove(namespace.turn)
	}
	removed.namespace = nil
	q.waitingCount--
	q.gauge.Dec()
	close(removed.removed)
}

func (q *fairQueue) admitNext() {
	namespace := q.turns.Front().Value.(*namespaceQueue)
	q.turns.MoveToBack(namespace.turn)
	next := namespace.waiters.Front().Value.(*waiter)
	next.isAdmitted = true
	q.runningCount++
	q.remove(next)
}
