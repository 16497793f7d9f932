package fault

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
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
	"github.com/quillfern/snapws/test/testcluster"
)

// appendLoad appends unique lines to one file. An override loses commits by design, so package history cannot judge it.
type appendLoad struct {
	t       *testing.T
	cluster *testcluster.Cluster
	// isOverridden is set while no storage node runs, so it separates the calls of the two histories.
	isOverridden, isStopping atomic.Bool
	workers                  sync.WaitGroup
	commitCount              atomic.Int64

	mutex sync.Mutex
	// laterLines were acknowledged for commits that began after the override.
	laterLines []string
}

// commitLine fails the test if a mount from before the override commits after it, unless it has shown the very generation that its commit replaces.
// It updates mount.GenerationID.
func (l *appendLoad) commitLine(executor *client.Client, mount *client.Mount, isMountEarlier bool) error {
	path, line := filepath.Join(mount.Path, "lines"), rand.Text()
	content, err := os.ReadFile(path)
	assert.NoError(l.t, err)
	assert.NoError(l.t, os.WriteFile(path, append(content, line+"\n"...), 0o644))
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
	defer cancel()
	isCommitLater := l.isOverridden.Load()
	result, err := executor.Commit(ctx, mount.Path, client.CommitOptions{})
	if err != nil {
		return err
	}
	if isMountEarlier && isCommitLater {
		replaced, err := executor.ListFiles(ctx, "ws", "", client.ListOptions{Generation: result.Generation - 1})
		assert.NoError(l.t, err)
		assert.Equal(l.t, mount.GenerationID, replaced.GenerationID, "a mount from before the override committed onto another history")
	}
	mount.GenerationID = result.GenerationID
	if l.commitCount.Add(1); isCommitLater {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.laterLines = append(l.laterLines, line)
	}
	return nil
}

func (l *appendLoad) runWorker(executor *client.Client) {
	for !l.isStopping.Load() {
		ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
		if mount, err := executor.Mount(ctx, "ws", l.cluster.NewPath(), client.MountOptions{}); err == nil {
			for isEarlier := !l.isOverridden.Load(); !l.isStopping.Load() && l.commitLine(executor, &mount, isEarlier) == nil; {
				time.Sleep(20 * time.Millisecond)
			}
			_ = executor.Unmount(ctx, mount.Path, client.UnmountOptions{Discard: true}) // The cluster's clean-up removes it otherwise.
		}
		cancel()
	}
}

func (l *appendLoad) waitForCommits() {
	count := l.commitCount.Load() + 10
	testcluster.WaitUntil(l.t, "ten commits are accepted", func() bool { return l.commitCount.Load() >= count })
}

func (l *appendLoad) stop() {
	l.isStopping.Store(true)
	l.workers.Wait()
}

func (l *appendLoad) listLaterLines() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.laterLines)
}

func checkLines(t *testing.T, cluster *testcluster.Cluster, expected []string) {
	content, err := os.ReadFile(filepath.Join(cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{}).Path, "lines"))
	require.NoError(t, err)
	require.Subset(t, strings.Fields(string(content)), expected)
}

// Three of five nodes are lost under load. Both survivors return with old copies of their disks, and one has rotten packs.
func TestOverrideUnderLoadLosesNoLaterCommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 5})
	source, survivors := cluster.NewDirectory(), cluster.Storage[:2]
	require.NoError(t, os.WriteFile(filepath.Join(source, "lines"), nil, 0o644))
	cluster.Create("ws", source)
	require.NoError(t, tree.Generate(filepath.Join(source, "large"), tree.NewSpec(*seed, 10, 3_000_000)))
	cluster.Create("coded", source)
	_, err := cluster.Executors[0].Client.Collect(t.Context(), "coded")
	require.NoError(t, err)
	idle := cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{})
	load := &appendLoad{t: t, cluster: cluster}
	t.Cleanup(load.stop)
	for _, executor := range slices.Repeat(cluster.Executors, 2) {
		load.workers.Go(func() { load.runWorker(executor.Client) })
	}
	for _, n := range survivors {
		load.waitForCommits()
		n.Restart() // It has caught up.
		n.SaveDisk(n.DataDirectory + ".copy")
		n.Restart()
	}
	load.waitForCommits()
	ofLostGeneration := cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{})

	for _, n := range cluster.Storage {
		n.Kill()
	}
	load.isOverridden.Store(true)
	for _, n := range survivors {
		n.RestoreDisk(n.DataDirectory + ".copy")
	}
	require.NotZero(t, damageFiles(mathrand.New(mathrand.NewPCG(*seed, 0)), filepath.Join(survivors[1].DataDirectory, "packs"), 3, false))
	testcluster.RunTool(t, cluster.Binary, "cluster", "declare-lost", "--accept-data-loss", "--identity-dir", survivors[0].IdentityDirectory,
		cluster.Storage[2].Name, cluster.Storage[3].Name, cluster.Storage[4].Name)
	for _, n := range survivors {
		n.Start()
	}
	load.waitForCommits()
	require.ErrorIs(t, load.commitLine(cluster.Executors[0].Client, &idle, true), client.ErrConflict)
	require.ErrorIs(t, load.commitLine(cluster.Executors[0].Client, &ofLostGeneration, true), client.ErrHistoryLost)

	expected := load.listLaterLines()
	loop := startBackupLoop(t, cluster, true, func() map[string]uint64 { return nil })
	process, err := cluster.Dev.CreateJoiningNode()
	require.NoError(t, err)
	joiner := cluster.AddNode(process)
	joiner.Start()
	testcluster.RunTool(t, cluster.Binary, "cluster", "--identity-dir", joiner.IdentityDirectory, "add")
	load.waitForCommits()
	restored, taken := loop.finish(t)
	require.NotEmpty(t, taken.LostPacks)
	checkLines(t, restored, expected)
	load.stop()
	checkLines(t, cluster, load.listLaterLines())
}
