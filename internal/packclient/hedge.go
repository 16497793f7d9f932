package packclient

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	minHedgeDelay = 20 * time.Millisecond
	maxHedgeDelay = time.Second

	minSuspicionPeriod = 500 * time.Millisecond
	maxSuspicionPeriod = 16 * time.Second
)

// healthTracker remembers which nodes recently failed or lost to a hedge, so that
// only the first requests pay for a slow node. It affects the order of attempts only.
type healthTracker struct {
	mutex    sync.Mutex
	suspects map[uint64]suspicion
	// readLatency is a moving average over range reads.
	readLatency time.Duration
}

type suspicion struct {
	expiry time.Time
	period time.Duration
}

func (h *healthTracker) isSuspect(member *pb.Member) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Now().Before(h.suspects[member.GetId()].expiry)
}

// recordFailure doubles the period for a node that fails again after its last period ended.
func (h *healthTracker) recordFailure(member *pb.Member) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous, now := h.suspects[member.GetId()], time.Now(); member != nil && now.After(previous.expiry) {
		period := min(max(2*previous.period, minSuspicionPeriod), maxSuspicionPeriod)
		h.suspects[member.GetId()] = suspicion{expiry: now.Add(period), period: period}
	}
}

func (h *healthTracker) recordSuccess(member *pb.Member) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.suspects, member.GetId())
}

func (h *healthTracker) recordReadLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.readLatency += (latency - h.readLatency) / 8
}

func (h *healthTracker) getReadHedgeDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(minHedgeDelay+4*h.readLatency, maxHedgeDelay)
}

// hedgedRequest needs requiredCount successful attempts on distinct candidates. A failure
// starts the next candidate at once, and a slow attempt starts it after a delay.
type hedgedRequest struct {
	// candidates are in order of preference. A nil element is an alternative that uses no single node.
	candidates    []*pb.Member
	requiredCount int
	attempt       func(ctx context.Context, candidateIndex int) error
	// getDelay returns the time from the latest start or success to the next hedge.
	// firstLatency is that of the first successful attempt, or 0.
	getDelay func(firstLatency time.Duration) time.Duration
	// isProgressing, if set, can postpone a hedge by another delay.
	isProgressing func() bool
	// slots, if set, has room for the requests that may hedge at once.
	slots chan struct{}
}

type attemptResult struct {
	candidateIndex int
	err            error
}

// runHedged returns the indexes of the candidates that succeeded, also with an error. No attempt outlives it.
func (c *Client) runHedged(parent context.Context, request hedgedRequest) ([]int, error) {
	ctx, cancel := context.WithCancel(parent)
	results := make(chan attemptResult, len(request.candidates))
	startTimes := make([]time.Time, len(request.candidates))
	running := map[int]bool{}
	defer func() {
		cancel()
		for range running {
			<-results
		}
	}()
	startNext := func() bool {
		index := c.chooseCandidate(request.candidates, startTimes)
		if index >= 0 {
			startTimes[index], running[index] = time.Now(), true
			go func() { results <- attemptResult{index, request.attempt(ctx, index)} }()
		}
		return index >= 0
	}

	var (
		succeeded     []int
		failures      []error
		firstLatency  time.Duration
		requestedSlot chan struct{}
		hasSlot       = request.slots == nil
	)
	timer := time.NewTimer(request.getDelay(0))
	defer timer.Stop()
	startHedge := func() {
		if startNext() {
			hedgeCount.Inc()
			timer.Reset(request.getDelay(firstLatency))
		}
	}
	for len(succeeded) < request.requiredCount {
		for len(succeeded)+len(running) < request.requiredCount {
			if parent.Err() != nil {
				return succeeded, parent.Err()
			}
			if !startNext() {
				return succeeded, combineFailures(failures, len(request.candidates), request.requiredCount)
			}
			timer.Reset(request.getDelay(firstLatency))
		}
		select {
		case result := <-results:
			delete(running, result.candidateIndex)
			member := request.candidates[result.candidateIndex]
			if result.err != nil {
				failures = append(failures, result.err)
				if parent.Err() == nil && apierror.HasCode(result.err, apierror.Unavailable) {
					c.health.recordFailure(member)
				}
				continue
			}
			c.health.recordSuccess(member)
			if succeeded = append(succeeded, result.candidateIndex); firstLatency == 0 {
				firstLatency = time.Since(startTimes[result.candidateIndex])
			}
			timer.Reset(request.getDelay(firstLatency))
		case <-timer.C:
			switch {
			case request.isProgressing != nil && request.isProgressing():
				timer.Reset(request.getDelay(firstLatency))
			case hasSlot:
				startHedge()
			case slices.ContainsFunc(startTimes, time.Time.IsZero):
				requestedSlot = request.slots
			}
		case requestedSlot <- struct{}{}:
			defer func() { <-request.slots }()
			requestedSlot, hasSlot = nil, true
			startHedge()
		}
	}
	for index := range running {
		if startTimes[index].Before(startTimes[succeeded[len(succeeded)-1]]) {
			c.health.recordFailure(request.candidates[index])
		}
	}
	return succeeded, nil
}

// chooseCandidate returns the first candidate that has not started, suspects last, or -1.
func (c *Client) chooseCandidate(candidates []*pb.Member, startTimes []time.Time) int {
	for index, member := range candidates {
		if startTimes[index].IsZero() && !c.health.isSuspect(member) {
			return index
		}
	}
	return slices.IndexFunc(startTimes, time.Time.IsZero)
}

// combineFailures reports every failure, under the code that says best whether a retry helps.
func combineFailures(failures []error, candidateCount, requiredCount int) error {
	if candidateCount < requiredCount {
		return apierror.New(apierror.Unavailable, "%d storage nodes are required, and only %d are eligible", requiredCount, candidateCount)
	}
	code := apierror.Unavailable
	messages := make([]string, len(failures))
	for index, failure := range failures {
		messages[index] = failure.Error()
		if failureCode := apierror.From(failure).Code; failureCode == apierror.Busy || failureCode == apierror.NoSpace && code != apierror.Busy {
			code = failureCode
		}
	}
	return apierror.New(code, "%s", strings.Join(messages, "; "))
}
