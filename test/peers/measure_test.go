//go:build integration

// Package peers_test times snapws beside git, rsync, Subversion and etcd, in one run on the same
// cores, and checks every result. snapws has its defaults: five storage nodes, fsync, TLS and verification.
//
//	go test -tags integration ./test/peers -run '^$' -bench . -benchtime 1x -timeout 3h
package peers_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

var (
	seed        = flag.Uint64("seed", uint64(time.Now().Unix()), "seed of the trees and the trace")
	repeatCount = flag.Int("repeat", 3, "measurements of each step")
)

// printFigure prints a median and then every value, in the order of measurement.
func printFigure(b *testing.B, name, unit string, values ...float64) {
	fmt.Printf("%-44s %-24s %10.2f %-4s %.2f\n", strings.TrimPrefix(b.Name(), "Benchmark"), name, getQuantile(values, 0.5), unit, values)
}

func getQuantile(values []float64, quantile float64) float64 {
	return slices.Sorted(slices.Values(values))[int(float64(len(values))*quantile)]
}

func getMillisecondsSince(start time.Time) float64 { return time.Since(start).Seconds() * 1000 }

// timeStep first writes out dirty pages, so that a step does not pay for the previous one.
func timeStep(b *testing.B, step func() error) (milliseconds float64) {
	syscall.Sync()
	start := time.Now()
	require.NoError(b, step())
	return getMillisecondsSince(start)
}

// runConcurrently calls work for each index, all at once.
func runConcurrently(count int, work func(index int) error) error {
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return work(index) })
	}
	return group.Wait()
}

// measureRate has writerCount writers repeat write, and returns the writes a second and each writer's count.
func measureRate(b *testing.B, writerCount int, write func(writer, step int) error) (float64, []int) {
	const duration = 5 * time.Second
	counts, total, mutex := make([]int, writerCount), 0, sync.Mutex{}
	milliseconds := timeStep(b, func() error {
		start := time.Now()
		return runConcurrently(writerCount, func(writer int) error {
			for ; time.Since(start) < duration; counts[writer]++ {
				if err := write(writer, counts[writer]); err != nil {
					return err
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			total += counts[writer]
			return nil
		})
	})
	return float64(total) / milliseconds * 1000, counts
}

// runCommand returns the trimmed standard output of a program.
func runCommand(ctx context.Context, directory string, arguments ...string) (string, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%q: %w: %.500s", arguments, err, stderr.Bytes())
	}
	return strings.TrimSpace(string(output)), nil
}

// runCommands runs programs in order, until one fails.
func runCommands(ctx context.Context, directory string, commands ...[]string) error {
	for _, arguments := range commands {
		if _, err := runCommand(ctx, directory, arguments...); err != nil {
			return err
		}
	}
	return nil
}

func findFreePort(b *testing.B) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
}

// startServer runs a peer's server until the benchmark ends. A peer that is not installed skips it.
func startServer(b *testing.B, port string, arguments ...string) {
	if _, err := exec.LookPath(arguments[0]); err != nil {
		b.Skip(err)
	}
	server := exec.Command(arguments[0], arguments[1:]...)
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(b, testcommand.LogErrors(b, server).Start())
	b.Cleanup(func() {
		_ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL)
		_ = server.Wait()
	})
	testcluster.WaitUntil(b, arguments[0], func() bool {
		connection, err := net.Dial("tcp", "127.0.0.1:"+port)
		return err == nil && connection.Close() == nil
	})
}
