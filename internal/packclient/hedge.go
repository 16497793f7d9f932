package packclient

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// maxUnhedgedTime is how long a read waits for a node that trickles bytes, whatever the hedge budget.
const maxUnhedgedTime = 10 * time.Second

// hedgedRequest needs requiredCount successful attempts on distinct candidates. A failure
// starts the next candidate at once, and a slow attempt starts it after a delay.
type hedgedRequest struct {
	// candidates are in order of preference. A nil element is an alternative that uses no single node.
	candidates    []*pb.Member
	requiredCount int
	// isPartialUseful lets the running attempts finish, for one delay, when too many others have failed.
	isPartialUseful bool
	attempt         func(ctx context.Context, candidateIndex int) error
	// getDelay returns the time from the latest start or success to the next hedge.
	// firstLatency is that of the first successful attempt, or 0.
	getDelay func(firstLatency time.Duration) time.Duration
	// hedgeBytes, if set, is what a hedge reads. A node that is slow but sending looks the same as a
	// saturated link, where a hedge does harm. Such a hedge comes later, and from the hedge budget.
	hedgeBytes int
	// slots, if set, has room for the requests that may hedge against silence at once.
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
		busyIndexes   []int
		isExhausted   bool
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
	isWaitingForSilentNode := func() bool {
		for index := range running {
			if request.hedgeBytes == 0 || c.health.isSilent(request.candidates[index], request.getDelay(firstLatency)) {
				return true
			}
		}
		return false
	}
	for len(succeeded) < request.requiredCount {
		for len(succeeded)+len(running) < request.requiredCount {
			if parent.Err() != nil {
				return succeeded, parent.Err()
			}
			if isExhausted = !startNext(); isExhausted && request.isPartialUseful && len(running) > 0 {
				break
			} else if isExhausted {
				return succeeded, combineFailures(failures, len(request.candidates), request.requiredCount)
			}
			timer.Reset(request.getDelay(firstLatency))
		}
		select {
		case result := <-results:
			delete(running, result.candidateIndex)
			member := request.candidates[result.candidateIndex]
			if result.err != nil {
				if failures = append(failures, result.err); apierror.HasCode(result.err, apierror.Busy) {
					busyIndexes = append(busyIndexes, result.candidateIndex)
				}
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
			if isExhausted {
				return succeeded, combineFailures(failures, len(request.candidates), request.requiredCount)
			}
			// A node that was busy is a better prospect than waiting for a silent one.
			if len(busyIndexes) > 0 && !slices.ContainsFunc(startTimes, time.Time.IsZero) {
				startTimes[busyIndexes[0]], busyIndexes = time.Time{}, busyIndexes[1:]
			}
			delay, elapsed := request.getDelay(firstLatency), time.Since(slices.MaxFunc(startTimes, time.Time.Compare))
			switch isSilent := isWaitingForSilentNode(); {
			case !slices.ContainsFunc(startTimes, time.Time.IsZero):
			case isSilent && !hasSlot:
				requestedSlot = request.slots
			case isSilent, elapsed > maxUnhedgedTime, elapsed > 2*delay && c.health.takeHedgeBudget(request.hedgeBytes):
				startHedge()
			default:
				timer.Reset(delay)
			}
		case requestedSlot <- struct{}{}:
			if requestedSlot, hasSlot = nil, isWaitingForSilentNode(); hasSlot {
				defer func() { <-request.slots }()
				startHedge()
			} else {
				<-request.slots
				timer.Reset(request.getDelay(firstLatency))
			}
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
