//go:build integration

package upgrade

import (
	"context"
	"errors"
	"fmt"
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
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/workload"
)

const (
	loadWorkspace = "load"
	journalName   = "journal.log"
)

// load makes runs on every executor, each of which appends a unique line to one file and adds a file of that name.
// It uses only behavior that both releases share.
type load struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	isStopping atomic.Bool
	workers    sync.WaitGroup

	mutex sync.Mutex
	// savedLines and savedCounts hold the acknowledged runs.
	savedLines  []string
	savedCounts map[*testcluster.Node]int
}

func startLoad(t *testing.T, cluster *testcluster.Cluster) *load {
	source := cluster.NewDirectory()
	require.NoError(t, os.WriteFile(filepath.Join(source, journalName), nil, 0o644))
	cluster.Create(loadWorkspace, source)
	l := &load{t: t, cluster: cluster, savedCounts: map[*testcluster.Node]int{}}
	t.Cleanup(l.stop)
	for _, executor := range slices.Repeat(cluster.Executors, 2) {
		l.workers.Go(func() {
			for !l.isStopping.Load() && assert.NoError(t, l.playRun(executor), executor.Name) {
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	return l
}

func (l *load) stop() {
	l.isStopping.Store(true)
	l.workers.Wait()
}

// buildContent makes every tenth file too large to travel in the log.
func buildContent(line string) string {
	var content strings.Builder
	for index := 0; index == 0 || strings.HasSuffix(line, "0") && index < 40_000; index++ {
		fmt.Fprintf(&content, "%s %x\n", line, uint64(index)*0x9e3779b97f4a7c15)
	}
	return content.String()
}

func (l *load) playRun(executor *testcluster.Node) (err error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), testcluster.WaitTimeout)
	defer cancel()
	path, expectedLines := l.cluster.NewPath(), l.listSavedLines()
	defer func() { err = errors.Join(err, workload.RemoveMount(ctx, executor.Client, path)) }()
	if _, err := executor.Client.Mount(ctx, loadWorkspace, path, client.MountOptions{}); err != nil {
		if (client.GetCode(err).IsRetryable() || errors.Is(err, client.ErrOutcomeUnknown)) && ctx.Err() == nil {
			return nil
		}
		return err
	}
	journal, err := os.ReadFile(filepath.Join(path, journalName))
	if err != nil {
		return err
	}
	for _, expected := range expectedLines {
		if !strings.Contains(string(journal), expected+"\n") {
			return fmt.Errorf("the mount lacks line %q, which was acknowledged before it began", expected)
		}
	}
	line := "run-" + filepath.Base(path)
	if err := errors.Join(
		os.WriteFile(filepath.Join(path, journalName), fmt.Appendln(journal, line), 0o644),
		os.WriteFile(filepath.Join(path, line), []byte(buildContent(line)), 0o644),
	); err != nil {
		return err
	}
	for {
		_, err := executor.Client.Commit(ctx, path, client.CommitOptions{Merge: client.MergeUnion, RequestID: line})
		if err == nil {
			break
		} else if !client.GetCode(err).IsRetryable() && !errors.Is(err, client.ErrOutcomeUnknown) || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.savedLines = append(l.savedLines, line)
	l.savedCounts[executor]++
	return nil
}

func (l *load) listSavedLines() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.savedLines)
}

func (l *load) countSaved(executor *testcluster.Node) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.savedCounts[executor]
}

// waitForRuns returns once each executor has saved runs that began after the call.
func (l *load) waitForRuns() {
	expectedCounts := map[*testcluster.Node]int{}
	for _, executor := range l.cluster.Executors {
		expectedCounts[executor] = l.countSaved(executor) + 4
	}
	for executor, expected := range expectedCounts {
		testcluster.WaitUntil(l.t, executor.Name+" saves runs", func() bool { return l.t.Failed() || l.countSaved(executor) >= expected })
	}
	require.False(l.t, l.t.Failed())
}

// checkResult stops the load, and requires that each acknowledged run was saved exactly once.
func (l *load) checkResult() {
	l.stop()
	mount := l.cluster.Mount(l.cluster.Executors[0], loadWorkspace, client.MountOptions{})
	journal, err := os.ReadFile(filepath.Join(mount.Path, journalName))
	require.NoError(l.t, err)
	require.ElementsMatch(l.t, l.savedLines, strings.Fields(string(journal)))
	require.EqualValues(l.t, 1+len(l.savedLines), mount.Generation)
	for _, line := range l.savedLines {
		content, err := os.ReadFile(filepath.Join(mount.Path, line))
		require.NoError(l.t, err)
		require.True(l.t, string(content) == buildContent(line), "the content of %q differs", line) //nolint:testifylint // A difference would print megabytes.
	}
	l.t.Logf("%d runs were saved", len(l.savedLines))
}
