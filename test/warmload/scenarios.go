package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/client"
)

const warmupRunCount, exitCodeRetryable = 3, 75

// A worker makes one run after another on its own workspace.
type worker struct {
	workspace, lastPath, lastContent string
	fileCount                        int
	latencies                        []time.Duration
}

func (w *worker) runOnce(run runFunction) error {
	path, content, start := getFilePath(mathrand.IntN(w.fileCount)), strings.Repeat(rand.Text(), 32), time.Now()
	err := run(w.workspace, w.lastPath, w.lastContent, path, content)
	w.lastPath, w.lastContent, w.latencies = path, content, append(w.latencies, time.Since(start))
	return err
}

// runInParallel calls function with each index below count at once, and returns the first error.
func runInParallel(count int, function func(index int) error) error {
	var group sync.WaitGroup
	errs := make([]error, count)
	for index := range count {
		group.Go(func() { errs[index] = function(index) })
	}
	group.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) measureRuns(label string, fileCount, workerCount int) error {
	_, err := c.measureRunsDuring(label, fileCount, workerCount, func() error { time.Sleep(*duration); return nil })
	return err
}

// measureRunsDuring makes runs until activity returns, and returns their rate.
func (c *cluster) measureRunsDuring(label string, fileCount, workerCount int, activity func() error) (runsPerSecond float64, _ error) {
	workers := make([]worker, workerCount)
	for index := range workers {
		workspace, err := c.createWorkspace(fileCount)
		workers[index] = worker{workspace: workspace, lastPath: getFilePath(0), fileCount: fileCount}
		for count := 1; count < warmupRunCount && err == nil; count++ {
			err = workers[index].runOnce(c.run)
		}
		if err != nil {
			return 0, err
		}
	}
	// Concurrent runs start the interpreters that the measurement needs.
	if err := runInParallel(workerCount, func(index int) error { return workers[index].runOnce(c.run) }); err != nil {
		return 0, err
	}
	executorStart, storageStart, start := c.readProcessorMilliseconds("executor"), c.readProcessorMilliseconds("storage"), time.Now()
	clear(c.phaseMilliseconds)
	var hasEnded atomic.Bool
	err := runInParallel(workerCount+1, func(index int) error {
		if index == workerCount {
			defer hasEnded.Store(true)
			return activity()
		}
		err := workers[index].runOnce(c.run)
		for err == nil && !hasEnded.Load() {
			err = workers[index].runOnce(c.run)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	elapsed := time.Since(start)
	var latencies []time.Duration
	for _, w := range workers {
		latencies = append(latencies, w.latencies[warmupRunCount:]...)
	}
	slices.Sort(latencies)
	runCount := float64(len(latencies))
	fmt.Printf("%-11s runs/s=%.0f p50=%.1f p99=%.1f executor_cpu=%.1f storage_cpu=%.1f ms", label, runCount/elapsed.Seconds(),
		latencies[len(latencies)/2].Seconds()*1e3, latencies[len(latencies)*99/100].Seconds()*1e3,
		(c.readProcessorMilliseconds("executor")-executorStart)/runCount, (c.readProcessorMilliseconds("storage")-storageStart)/runCount)
	for _, phase := range []string{"mount", "command", "commit", "unmount"} {
		if milliseconds, isKnown := c.phaseMilliseconds[phase]; isKnown {
			fmt.Printf(" %s=%.1f", phase, milliseconds/runCount)
		}
	}
	fmt.Println()
	return runCount / elapsed.Seconds(), nil
}

// measureCrowded makes mountCount mounts at once, starts a process in each, and measures runs beside them.
func (c *cluster) measureCrowded() (err error) {
	workspace, err := c.createWorkspace(2000)
	if err == nil {
		err = c.runWithClient(workspace, getFilePath(0), "", getFilePath(0), "")
	}
	if err != nil {
		return err
	}
	getDirectory := func(index int) string { return filepath.Join(c.directory, "mount"+strconv.Itoa(index)) }
	defer func() {
		err = errors.Join(err, runInParallel(*mountCount, func(index int) error {
			return c.client.Unmount(context.Background(), getDirectory(index), client.UnmountOptions{})
		}))
	}()
	residentStart, start := c.readExecutorResidentBytes(), time.Now()
	err = runInParallel(*mountCount, func(index int) error {
		_, err := c.client.Mount(context.Background(), workspace, getDirectory(index), client.MountOptions{})
		return err
	})
	if err != nil {
		return err
	}
	fmt.Printf("mounts=%d seconds=%.2f resident_kb_each=%.0f\n", *mountCount, time.Since(start).Seconds(),
		(c.readExecutorResidentBytes()-residentStart)/1e3/float64(*mountCount))
	ctx, cancel := context.WithCancel(context.Background())
	var processes sync.WaitGroup
	defer processes.Wait()
	defer cancel()
	for index := range *mountCount {
		process := exec.CommandContext(ctx, "sleep", "3600")
		process.Dir = getDirectory(index)
		if err := process.Start(); err != nil {
			return err
		}
		processes.Go(func() { _ = process.Wait() }) // cancel kills it.
	}
	return c.measureRuns("crowded", 2000, 1)
}

// measureNeighbor measures runs while another run writes and commits 1 GB.
func (c *cluster) measureNeighbor() error {
	workspace, err := c.createWorkspace(2000)
	if err != nil {
		return err
	}
	_, err = c.measureRunsDuring("neighbor", 2000, 1, func() error {
		_, err := c.client.Run(context.Background(), workspace, client.RunOptions{}, func(_ context.Context, mount client.Mount) error {
			file, err := os.Create(filepath.Join(mount.Path, "large"))
			if err != nil {
				return err
			}
			_, err = io.CopyN(file, mathrand.NewChaCha8([32]byte{}), 1e9)
			return errors.Join(err, file.Close())
		})
		return err
	})
	return err
}

// measureOverload starts runs at twice the rate that parallel workers reach, whether or not the earlier ones have ended.
func (c *cluster) measureOverload() error {
	const overloadDuration = 10 * time.Second
	capacity, err := c.measureRunsDuring("capacity", 2000, *workerCount, func() error { time.Sleep(*duration); return nil })
	workspaces := make([]string, *workerCount)
	for index := 0; index < len(workspaces) && err == nil; index++ {
		if workspaces[index], err = c.createWorkspace(2000); err == nil {
			err = c.runWithClient(workspaces[index], getFilePath(0), "", getFilePath(0), "")
		}
	}
	if err != nil {
		return err
	}
	var refusedCount atomic.Int64
	start, runCount := time.Now(), int(2*capacity*overloadDuration.Seconds())
	err = runInParallel(runCount, func(index int) error {
		time.Sleep(time.Until(start.Add(overloadDuration * time.Duration(index) / time.Duration(runCount))))
		path := getFilePath(1 + index/len(workspaces)%1999)
		err := c.run(workspaces[index%len(workspaces)], getFilePath(0), "", path, strings.Repeat(rand.Text(), 32))
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() == exitCodeRetryable || client.GetCode(err).IsRetryable() {
			refusedCount.Add(1)
			return nil
		}
		return err
	})
	elapsed := time.Since(start).Seconds()
	fmt.Printf("overload    runs/s=%.0f refused=%d/%d seconds=%.1f\n", float64(int64(runCount)-refusedCount.Load())/elapsed,
		refusedCount.Load(), runCount, elapsed)
	return err
}

// measureStale times a run that starts a few seconds after another executor has committed 200 MB in 5,000 files.
func (c *cluster) measureStale() error {
	const roundCount, fileCount, fileBytes, pause = 3, 5000, 40_000, 3 * time.Second
	other := client.New(filepath.Join(c.directory, "cluster", "executor-1", "socket"))
	defer other.Close()
	workspace, err := c.createWorkspace(20000)
	w := worker{workspace: workspace, lastPath: getFilePath(0), fileCount: 20000}
	for count := 0; count < warmupRunCount && err == nil; count++ {
		err = w.runOnce(c.run)
	}
	random, content := mathrand.NewChaCha8([32]byte{1}), make([]byte, fileBytes)
	for round := 0; round < roundCount && err == nil; round++ {
		_, err = other.Run(context.Background(), workspace, client.RunOptions{}, func(_ context.Context, mount client.Mount) (err error) {
			for index := 0; index < fileCount && err == nil; index++ {
				_, _ = random.Read(content) // It never fails.
				err = os.WriteFile(filepath.Join(mount.Path, fmt.Sprintf("package%02d/added%d-%d", index%40, round, index)), content, 0o644)
			}
			return err
		})
		time.Sleep(pause)
		err = errors.Join(err, w.runOnce(c.run))
	}
	if err == nil {
		fmt.Println("stale      ", w.latencies[warmupRunCount:])
	}
	return err
}
