package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/scrape"
)

// maxExecutionCount bounds a run's reruns.
const maxExecutionCount = 50

type player struct {
	traffic    Traffic
	target     Target
	scheduler  *scheduler
	start      time.Time
	costs      *plainCosts
	witness    *witness
	mountCount atomic.Int64
}

// PlayTrace plays the shard's runs, counting arrivals from start, or from when it is ready if start is zero.
// It is open-loop: a run starts on schedule however many earlier ones are still waiting.
func PlayTrace(ctx context.Context, traffic Traffic, target Target, shard Shard, start time.Time) (*Record, error) {
	if !start.IsZero() && time.Since(start) > 0 {
		return nil, fmt.Errorf("start time %s passed %v ago", start.Format(time.RFC3339), time.Since(start).Round(time.Millisecond))
	}
	err := target.checkCorpus(traffic)
	if err != nil {
		return nil, err
	}
	if count := len(target.ShardAddresses); count != 0 && count != shard.Count {
		return nil, fmt.Errorf("the trace has %d shards, and %d shard addresses were given", shard.Count, count)
	}
	if target.ScratchDirectory, err = os.MkdirTemp(target.ScratchDirectory, "mounts"); err != nil {
		return nil, err
	}
	defer os.Remove(target.ScratchDirectory)
	p := &player{traffic: traffic, target: target, scheduler: newScheduler(traffic, target.Executors, shard.Count)}
	if p.costs, err = measurePlainCosts(ctx, target); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if p.witness, err = startWitness(ctx, traffic, shard, target.ShardAddresses); err != nil {
		return nil, err
	}
	var plans []plan
	for _, run := range traffic.buildTrace(shard.Count) {
		if run.shardKey%shard.Count == shard.Index {
			plans = append(plans, run)
		}
	}
	// Keeping the monotonic reading makes later offsets independent of the wall clock.
	if p.start = time.Now(); !start.IsZero() {
		p.start = p.start.Add(start.Sub(p.start))
	}
	record := &Record{Version: recordVersion, Traffic: traffic, Shard: shard, Runs: make([]RunRecord, len(plans))}
	record.PlainReadTime = time.Duration(p.costs.sequential.nanosPerByte*1e9 + p.costs.sequential.nanosPerFile*1e9/meanFileBytes)
	endMetering := p.startMetering(ctx, record)
	var group sync.WaitGroup
	group.Go(func() { record.Samples = sampleNodes(ctx, traffic, target, p.start) })
	for index, run := range plans {
		if sleepUntil(ctx, p.start.Add(run.arrival)) != nil {
			break
		}
		group.Go(func() { record.Runs[index] = p.playRun(ctx, run) })
	}
	group.Wait()
	endMetering()
	return record, ctx.Err()
}

// startMetering waits for the start of the trace. The function that it returns waits for Target.SettleTime, and sets record.Usage and record.FetchBytes.
func (p *player) startMetering(ctx context.Context, record *Record) (endMetering func()) {
	if p.target.Meter == nil {
		return func() {}
	}
	previous := make([]scrape.Metrics, len(p.target.ExecutorMetricsURLs))
	readFetchIncrease := func() (byteCount int64) {
		for index, url := range p.target.ExecutorMetricsURLs {
			sample := sampleNode(ctx, url, false, &previous[index])
			byteCount += sample.StorageFetchBytes + sample.PeerFetchBytes
		}
		return byteCount
	}
	readFetchIncrease()
	_ = sleepUntil(ctx, p.start) // PlayTrace returns the error of ctx.
	endInterval := p.target.Meter.startInterval(&record.Usage)
	return func() {
		_ = sleepUntil(ctx, p.start.Add(p.traffic.Warmup+p.traffic.Duration+p.target.SettleTime))
		endInterval()
		record.FetchBytes = readFetchIncrease()
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return ctx.Err()
}

// activeRun is the state of one run in progress.
type activeRun struct {
	*player
	plan
	RunRecord
	workspace   string
	files       workload
	executor    Executor
	commitStart time.Duration
	// directories holds every path at which a mount may exist.
	directories []string
}

func (p *player) playRun(ctx context.Context, run plan) RunRecord {
	r := &activeRun{player: p, plan: run, workspace: p.traffic.GetWorkspaceName(run.workspace), files: p.traffic.getWorkload(p.target.Corpus, run.workspace)}
	r.Index, r.WorkspaceBytes, r.Timings = run.index, r.files.getTotalBytes(), client.Timings{}
	executor, release := p.scheduler.placeRun(ctx, r.workspace, run.seed)
	defer release()
	r.executor = executor
	err := r.executeOnce(ctx)
	for errors.Is(err, client.ErrConflict) && len(r.Executions) < maxExecutionCount {
		err = r.executeOnce(ctx)
	}
	if err != nil {
		r.Error = err.Error()
	}
	unmountStart, endInterval := time.Now(), p.target.Meter.startInterval(&r.Usage)
	for _, directory := range r.directories {
		if err := removeMount(ctx, p.target, executor, directory); err != nil {
			r.UnmountError = err.Error()
		}
	}
	r.Unmount = time.Since(unmountStart)
	endInterval()
	return r.RunRecord
}

// executeOnce mounts, reads, writes and commits. A rerun repeats all of that but the run's idle time.
func (r *activeRun) executeOnce(ctx context.Context) error {
	isFirst := len(r.Executions) == 0
	var execution Execution
	endInterval := r.target.Meter.startInterval(&r.Usage)
	mount, err := retryCall(ctx, r.target.RetryTimeout, &r.RetryCount, func() (client.Mount, error) {
		directory := filepath.Join(r.target.ScratchDirectory, fmt.Sprint(r.mountCount.Add(1)))
		execution.MountStart, execution.KnownGeneration = time.Since(r.start), r.witness.generations[r.plan.workspace].Load()
		mount, err := r.executor.Mount(ctx, r.workspace, directory, client.MountOptions{Lazy: r.traffic.Lazy})
		if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
			r.directories = append(r.directories, directory)
		}
		return mount, err
	})
	if err != nil {
		return fmt.Errorf("mount: %w", err)
	}
	mountEnd := time.Now()
	readDigest, readOverhead, err := r.files.readFiles(ctx, r.plan, mount.Path, r.costs)
	if err != nil {
		return err
	}
	endInterval()
	r.addTimings("mount", mount.Timings)
	execution.BaseGeneration, execution.ReadDigest = mount.Generation, readDigest
	defer func() { r.Executions = append(r.Executions, execution) }()
	if isFirst {
		r.Mount, r.Read, r.IsCold = mountEnd.Sub(r.start)-r.arrival, readOverhead, mount.MissingBytes > r.files.getTotalBytes()/2
		r.MissingBytes = mount.MissingBytes
		if err := sleepUntil(ctx, mountEnd.Add(r.runTime)); err != nil {
			return err
		}
	}
	if err := r.applyWrites(r.files, directoryEditor(mount.Path)); err != nil {
		return err
	}
	defer r.target.Meter.startInterval(&r.Usage)()
	if isFirst {
		r.commitStart = time.Since(r.start)
	}
	return r.commitMount(ctx, mount.Path, &execution)
}

func getCommitMessage(runIndex, executionIndex int) string {
	return fmt.Sprintf("run %d execution %d", runIndex, executionIndex)
}

func (r *activeRun) commitMount(ctx context.Context, directory string, execution *Execution) error {
	options := client.CommitOptions{Message: getCommitMessage(r.index, len(r.Executions))}
	if r.kind == writeAppend {
		options.Merge = client.MergeUnion
	}
	result, err := retryCall(ctx, r.target.RetryTimeout, &r.RetryCount, func() (client.CommitResult, error) {
		result, err := r.executor.Commit(ctx, directory, options)
		execution.IsUnknown = execution.IsUnknown || errors.Is(err, client.ErrOutcomeUnknown)
		return result, err
	})
	execution.CommitEnd, execution.IsConflict = time.Since(r.start), errors.Is(err, client.ErrConflict)
	execution.IsUnknown = execution.IsUnknown && err != nil && !execution.IsConflict
	execution.Generation, execution.Attempts = result.Generation, result.Attempts
	r.addTimings("commit", result.Timings)
	r.Commit = execution.CommitEnd - r.commitStart
	if err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	if execution.hasNewGeneration() {
		r.witness.announceCommit(r.plan.workspace, result.Generation)
	}
	return nil
}

// removeMount discards the mount at directory, if there is one, also after ctx has ended.
func removeMount(ctx context.Context, target Target, executor Executor, directory string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), target.RetryTimeout)
	defer cancel()
	_, err := retryCall(ctx, target.RetryTimeout, nil, func() (any, error) {
		return nil, executor.Unmount(ctx, directory, client.UnmountOptions{Discard: true})
	})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("unmount: %w", err)
	}
	_ = os.Remove(directory) // The executor may have removed it.
	return nil
}
