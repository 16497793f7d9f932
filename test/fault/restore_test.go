package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/test/history"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
	"github.com/quillfern/snapws/test/workload"
)

// A backupLoop takes backups with --keep 2, and verifies the location after each attempt.
type backupLoop struct {
	location   string
	isStopping atomic.Bool
	runs       sync.WaitGroup
	// newest is the last backup that succeeded.
	newest       atomic.Pointer[takenBackup]
	successCount atomic.Int64
}

type takenBackup struct {
	backup.Summary
	// minGenerations has the newest generation of each workspace that was acknowledged before the backup began.
	minGenerations map[string]uint64
}

// startBackupLoop fails the test for a backup with a lost pack, unless hasDeclaredLoss is set.
func startBackupLoop(t *testing.T, cluster *testcluster.Cluster, hasDeclaredLoss bool, readGenerations func() map[string]uint64) *backupLoop {
	loop, identityDirectory := &backupLoop{location: t.TempDir()}, cluster.Storage[0].IdentityDirectory
	loop.runs.Go(func() {
		lostPacks := map[string][]string{}
		for ; !loop.isStopping.Load(); time.Sleep(200 * time.Millisecond) {
			taken := &takenBackup{minGenerations: readGenerations()}
			ctx, cancel := context.WithTimeout(context.Background(), testcluster.WaitTimeout)
			command := exec.CommandContext(ctx, cluster.Binary, "backup", "create", loop.location, "--keep=2", "--json", "--identity-dir", identityDirectory)
			output, err := testcommand.LogErrors(t, command).Output()
			if cancel(); err != nil {
				assert.Equal(t, 75, command.ProcessState.ExitCode(), "%s", output)
			} else if assert.NoError(t, json.Unmarshal(output, &taken.Summary)) {
				assert.True(t, hasDeclaredLoss || len(taken.LostPacks) == 0, "%s", output)
				lostPacks[taken.Name] = taken.LostPacks
				loop.newest.Store(taken)
				loop.successCount.Add(1)
			}
			if loop.newest.Load() != nil {
				verifyLocation(t, cluster, loop.location, lostPacks)
			}
		}
	})
	t.Cleanup(loop.stop)
	return loop
}

// verifyLocation requires one problem for each pack that lostPacks has under the name of a stored backup, and no other problem.
func verifyLocation(t *testing.T, cluster *testcluster.Cluster, location string, lostPacks map[string][]string) {
	command := exec.CommandContext(context.Background(), cluster.Binary, "backup", "verify", location, "--json")
	output, err := testcommand.LogErrors(t, command).Output()
	var report backup.Report
	if !assert.NoError(t, json.Unmarshal(output, &report), "%v: %s", err, output) {
		return
	}
	const problemFormat = "backup %q: the cluster had lost %s, so files that need its missing chunks are unreadable after a restore"
	var expected []string
	for _, name := range report.Backups {
		for _, pack := range lostPacks[name] {
			expected = append(expected, fmt.Sprintf(problemFormat, name, pack))
		}
	}
	assert.NotEmpty(t, report.Backups, "%s", output)
	assert.ElementsMatch(t, expected, report.Problems)
	assert.Equal(t, min(len(expected), 1), command.ProcessState.ExitCode(), "%s", output)
}

func (l *backupLoop) stop() {
	l.isStopping.Store(true)
	l.runs.Wait()
}

// finish waits for one more backup, and returns a cluster that was restored from the newest.
func (l *backupLoop) finish(t *testing.T) (*testcluster.Cluster, *takenBackup) {
	count := l.successCount.Load()
	testcluster.WaitUntil(t, "a backup succeeds", func() bool { return l.successCount.Load() > count })
	l.stop()
	taken := l.newest.Load()
	t.Logf("%d backups succeeded", l.successCount.Load())
	return testcluster.Start(t, testcluster.Config{ExecutorCount: 1, BackupLocation: l.location, BackupName: taken.Name}), taken
}

func (s *suite) readAcknowledgedGenerations() map[string]uint64 {
	generations := map[string]uint64{}
	for _, operation := range s.history.ListOperations() {
		if operation.Kind == history.Commit && operation.Outcome == history.Succeeded {
			generations[operation.Workspace] = max(generations[operation.Workspace], operation.Generation)
		}
	}
	return generations
}

// Backups run throughout, while a node joins and another leaves, packs rot, and data directories are replaced by old copies.
func TestBackupsRestoreUnderFaultsAndMembershipChanges(t *testing.T) {
	t.Parallel()
	s := startSuite(t, suiteConfig{seed: *seed, workersPerExecutor: 1})
	s.waitForRecovery()
	loop := startBackupLoop(t, s.cluster, false, s.readAcknowledgedGenerations)
	kinds := selectFaults(t, "damage-packs|old-storage-disk|kill-leader")
	s.injectFaults(kinds, 800*time.Millisecond, func() bool { return s.faultCounts["damage-packs"] > 0 && s.faultCounts["old-storage-disk"] > 0 })
	s.waitForRecovery()

	process, err := s.cluster.Dev.CreateJoiningNode()
	require.NoError(t, err)
	joiner := s.cluster.AddNode(process)
	s.network.addNode(joiner)
	s.prepareNode(joiner)
	joiner.Start()
	s.changeMembership("add")
	leaver := s.cluster.Storage[1] // The first node has the damaged packs, and stays.
	leaver.MetricsURL = joiner.MetricsURL
	s.changeMembership("remove", leaver.Name)
	leaver.Wipe()
	s.cluster.Storage = append(s.cluster.Storage[:1], s.cluster.Storage[2:]...)
	delete(s.lossyNodes, leaver)

	// The history judges the restored heads as mounts of those generations.
	restored, taken := loop.finish(t)
	executor := restored.Executors[0].Client
	driver := &workload.Driver{
		History: s.history, Executor: &workload.Executor{Name: "restored", Client: executor}, Random: rand.New(rand.NewPCG(*seed, 1)),
		NewPath: restored.NewPath, CallTimeouts: []time.Duration{testcluster.WaitTimeout},
	}
	for _, workspace := range s.workspaces {
		entries, err := executor.ReadLog(t.Context(), workspace, client.LogOptions{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, entries[0].Generation, taken.minGenerations[workspace])
		session := driver.OpenSession(t.Context(), workspace, client.MountOptions{Generation: entries[0].Generation, Lazy: true})
		require.NotNil(t, session, "mount of the restored %q", workspace)
		session.Close(t.Context())
	}
	problems, err := executor.Verify(t.Context(), "")
	require.NoError(t, errors.Join(err, s.checkHistory()))
	require.Empty(t, problems, fmt.Sprint("in backup ", taken.Name))
	s.checkStorage()
}
