// Package hedge has the one loop that sends a request to several storage nodes: to the next when one fails, and to another when one is slow.
package hedge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/health"
	"github.com/quillfern/snapws/proto/pb"
)

// maxUnhedgedTime is how long a read waits for a node that trickles bytes, whatever the hedge budget.
const maxUnhedgedTime = 10 * time.Second

// progressCheckInterval is the time between calls of Request.IsProgressing, once a hedge is due.
const progressCheckInterval = 250 * time.Millisecond

// Request needs RequiredCount successful attempts on distinct candidates. A failure
// starts the next candidate at once, and a slow attempt starts it after a delay.
type Request struct {
	// Candidates are in order of preference. A nil element is an alternative that uses no single node.
	Candidates    []*pb.Member
	RequiredCount int
	// IsPartialUseful lets the running attempts finish, for one delay, when too many others have failed.
	IsPartialUseful bool
	Attempt         func(ctx context.Context, candidateIndex int) error
	// GetDelay returns the time from the latest start or success to the next hedge.
	// firstLatency is that of the first successful attempt, or 0.
	GetDelay func(firstLatency time.Duration) time.Duration
	// HedgeBytes, if set, is what a hedge reads. A node that is slow but sending looks the same as a
	// saturated link, where a hedge does harm. Such a hedge comes later, and from the hedge budget.
	HedgeBytes int
	// Slots, if set, has room for the requests that may hedge against silence at once.
	Slots chan struct{}
	// IsProgressing, if set, reports that a running attempt is neither to be hedged nor to be cancelled for being slow.
	IsProgressing func(candidateIndex int, firstLatency time.Duration) bool
	// FinalTimeout, if set, ends the request that long after its last candidate started, unless an attempt is progressing.
	FinalTimeout time.Duration
	// A node is a suspect for FailurePeriod after it was unavailable, and for LostHedgePeriod after a later attempt won. Both default to health.DefaultPeriod.
	FailurePeriod, LostHedgePeriod time.Duration
	// Hedges, if set, counts the attempts that were started because another one was slow.
	Hedges prometheus.Counter
}

func (r Request) countProgressing(running map[int]bool, firstLatency time.Duration) (count int) {
	for index := range running {
		if r.IsProgressing != nil && r.IsProgressing(index, firstLatency) {
			count++
		}
	}
	return count
}

type attemptResult struct {
	candidateIndex int
	err            error
}

// RunRequest returns the indexes of the candidates that succeeded, also with an error. No attempt outlives it.
func RunRequest(parent context.Context, tracker *health.Tracker, request Request) ([]int, error) {
	ctx, cancel := context.WithCancel(parent)
	results := make(chan attemptResult, len(request.Candidates))
	startTimes := make([]time.Time, len(request.Candidates))
	running := map[int]bool{}
	defer func() {
		cancel()
		for range running {
			<-results
		}
	}()
	startNext := func() bool {
		index := chooseCandidate(tracker, request.Candidates, startTimes)
		if index >= 0 {
			startTimes[index], running[index] = time.Now(), true
			go func() { results <- attemptResult{index, request.Attempt(ctx, index)} }()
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
		hasSlot       = request.Slots == nil
	)
	timer := time.NewTimer(request.GetDelay(0))
	defer timer.Stop()
	startHedge := func() {
		if startNext() {
			if request.Hedges != nil {
				request.Hedges.Inc()
			}
			timer.Reset(request.GetDelay(firstLatency))
		}
	}
	isWaitingFor := func(matches func(*pb.Member) bool) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(running)), func(index int) bool { return matches(request.Candidates[index]) })
	}
	isWaitingForSilentNode := func() bool {
		return isWaitingFor(func(member *pb.Member) bool {
			return request.HedgeBytes == 0 || tracker.IsSilent(member, request.GetDelay(firstLatency))
		})
	}
	for len(succeeded) < request.RequiredCount {
		for len(succeeded)+len(running) < request.RequiredCount {
			if parent.Err() != nil {
				return succeeded, parent.Err()
			}
			if isExhausted = !startNext(); isExhausted && request.IsPartialUseful && len(running) > 0 {
				break
			} else if isExhausted {
				return succeeded, combineFailures(failures, len(request.Candidates), request.RequiredCount)
			}
			timer.Reset(request.GetDelay(firstLatency))
		}
		select {
		case result := <-results:
			delete(running, result.candidateIndex)
			member := request.Candidates[result.candidateIndex]
			if result.err != nil {
				if failures = append(failures, result.err); apierror.HasCode(result.err, apierror.Busy) {
					busyIndexes = append(busyIndexes, result.candidateIndex)
					if !slices.ContainsFunc(startTimes, time.Time.IsZero) {
						timer.Reset(request.GetDelay(firstLatency)) // It may have stopped for lack of a candidate.
					}
				}
				if parent.Err() == nil && apierror.HasCode(result.err, apierror.Unavailable) {
					tracker.RecordFailure(member, cmp.Or(request.FailurePeriod, health.DefaultPeriod))
				}
				continue
			}
			tracker.RecordSuccess(member)
			if succeeded = append(succeeded, result.candidateIndex); firstLatency == 0 {
				firstLatency = time.Since(startTimes[result.candidateIndex])
			}
			timer.Reset(request.GetDelay(firstLatency))
		case <-timer.C:
			if count := request.countProgressing(running, firstLatency); count > 0 && (isExhausted || len(succeeded)+count >= request.RequiredCount) {
				timer.Reset(progressCheckInterval)
				continue
			}
			if isExhausted {
				return succeeded, combineFailures(failures, len(request.Candidates), request.RequiredCount)
			}
			// A node that was busy is a better prospect than waiting for a silent one.
			if len(busyIndexes) > 0 && !slices.ContainsFunc(startTimes, time.Time.IsZero) {
				startTimes[busyIndexes[0]], busyIndexes = time.Time{}, busyIndexes[1:]
			}
			delay, elapsed := request.GetDelay(firstLatency), time.Since(slices.MaxFunc(startTimes, time.Time.Compare))
			switch isSilent := isWaitingForSilentNode(); {
			case !slices.ContainsFunc(startTimes, time.Time.IsZero):
				if request.FinalTimeout > 0 && elapsed >= request.FinalTimeout {
					return succeeded, apierror.New(apierror.Unavailable, "no storage node answered")
				} else if request.FinalTimeout > 0 {
					timer.Reset(request.FinalTimeout - elapsed)
				}
			case isSilent && !hasSlot && !isWaitingFor(tracker.IsReportedDown):
				requestedSlot = request.Slots
			case isSilent, elapsed > maxUnhedgedTime, elapsed > 2*delay && tracker.TakeHedgeBudget(request.HedgeBytes):
				startHedge()
			default:
				timer.Reset(delay)
			}
		case requestedSlot <- struct{}{}:
			if requestedSlot, hasSlot = nil, isWaitingForSilentNode(); hasSlot {
				defer func() { <-request.Slots }()
				startHedge()
			} else {
				<-request.Slots
				timer.Reset(request.GetDelay(firstLatency))
			}
		}
	}
	for index := range running {
		if startTimes[index].Before(startTimes[succeeded[len(succeeded)-1]]) {
			tracker.RecordFailure(request.Candidates[index], cmp.Or(request.LostHedgePeriod, health.DefaultPeriod))
		}
	}
	return succeeded, nil
}

// chooseCandidate returns the first candidate that has not started, suspects last, or -1.
func chooseCandidate(tracker *health.Tracker, candidates []*pb.Member, startTimes []time.Time) int {
	for index, member := range candidates {
		if startTimes[index].IsZero() && !tracker.IsSuspect(member) {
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
	code, unavailableCount := apierror.Unavailable, 0
	messages := make([]string, len(failures))
	for index, failure := range failures {
		messages[index] = failure.Error()
		if failureCode := apierror.From(failure).Code; failureCode == apierror.Busy || failureCode == apierror.NoSpace && code != apierror.Busy {
			code = failureCode
		} else if failureCode == apierror.Unavailable {
			unavailableCount++
		}
	}
	// A busy node means load and no outage only if enough nodes have answered.
	if code == apierror.Busy && candidateCount-unavailableCount < requiredCount {
		code = apierror.Unavailable
	}
	return apierror.New(code, "%s", strings.Join(messages, "; "))
}
