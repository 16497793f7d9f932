//go:build integration

package longrun

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

var saveCount = flag.Int("saves", 5, "number of saves of each busy database")

// databaseWriter commits 100 transactions a second, keeps the last 1,000 events, and makes the size of the file argv[2] their number.
const databaseWriter = `
import itertools, os, sqlite3, sys, time
connection = sqlite3.connect("data.db", isolation_level=None)
connection.executescript(f"""pragma journal_mode={sys.argv[1]}; pragma wal_autocheckpoint=64; pragma synchronous=off;
	create table events(id integer primary key, payload blob); create index by_payload on events(payload);
	create table total(count); insert into total values(0)""")
start = time.monotonic()
for count in itertools.count(1):
	connection.executescript(f"""begin; insert into events values({count}, randomblob(500));
		delete from events where id = {count - 1000}; update total set count = count + 1; commit""")
	os.truncate(sys.argv[2], count)
	time.sleep(max(start + count / 100 - time.monotonic(), 0))
`

// retryFreeze repeats a call whose run was not scheduled in time to stop, as on a loaded machine. It returns the number of repeats.
func retryFreeze(t testing.TB, call func() error) (repeatCount int) {
	t.Helper()
	for ; ; repeatCount++ {
		if err := call(); !errors.Is(err, client.ErrBusy) || !strings.Contains(err.Error(), "was not frozen") {
			require.NoError(t, err)
			return repeatCount
		}
	}
}

func getSize(t testing.TB, path string) int64 {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Size()
}

// readFrozenSeconds returns the kernel's count of the time for which a version 2 cgroup was frozen, or 0 before Linux 6.18.
func readFrozenSeconds(group *testcluster.Cgroup) (seconds float64) {
	text, _ := os.ReadFile(filepath.Join(group.Path, "cgroup.stat.local"))
	_, _ = fmt.Sscanf(string(text), "frozen_usec %f", &seconds)
	return seconds / 1e6
}

func describeDurations(durations []time.Duration) string {
	slices.Sort(durations)
	getQuantile := func(share float64) time.Duration {
		return durations[int(share*float64(len(durations)-1))].Round(10 * time.Microsecond)
	}
	return fmt.Sprintf("median %v, p99 %v, max %v of %d", getQuantile(0.5), getQuantile(0.99), getQuantile(1), len(durations))
}

func saveBusyDatabase(t *testing.T, cluster *testcluster.Cluster, cgroupVersion int, journalMode string) {
	group, executor, workspace, counter := testcluster.NewCgroup(t, cgroupVersion), cluster.Executors[0], fmt.Sprint(journalMode, cgroupVersion), cluster.NewPath()
	cluster.Create(workspace, "")
	mount := cluster.Mount(executor, workspace, client.MountOptions{Cgroup: group.Path})
	require.NoError(t, os.WriteFile(counter, nil, 0o644))
	writer := exec.Command("python3", "-c", databaseWriter, journalMode, counter)
	writer.Dir, writer.Stderr = mount.Path, os.Stderr
	group.StartProcess(writer)
	var committedCount int64
	var frozen []time.Duration
	repeatCount := 0
	for range *saveCount {
		testcluster.WaitUntil(t, "the run has written again", func() bool { return getSize(t, counter) > committedCount })
		committedCount = getSize(t, counter)
		var result client.CommitResult
		frozenBefore := readFrozenSeconds(group)
		repeatCount += retryFreeze(t, func() (err error) {
			result, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{AllowOpenFiles: true})
			return err
		})
		require.False(t, group.IsFrozen())
		frozen = append(frozen, time.Duration((readFrozenSeconds(group)-frozenBefore)*float64(time.Second)))
		saved := cluster.Mount(cluster.Executors[1], workspace, client.MountOptions{Generation: result.Generation})
		query := fmt.Sprintf(`sqlite3 data.db 'pragma integrity_check;
			select count >= %d, max(id) = count, count(*) = min(count, 1000) from total, events'`, committedCount)
		require.Equal(t, "ok\n1|1|1\n", runShell(t, saved.Path, query))
		require.NoError(t, cluster.Executors[1].Client.Unmount(t.Context(), saved.Path, client.UnmountOptions{Discard: true}))
	}
	t.Logf("%d transactions, %d bytes, %d repeated saves; frozen by the kernel's count: %s",
		committedCount, getSize(t, filepath.Join(mount.Path, "data.db")), repeatCount, describeDurations(frozen))
}

var freezerScripts = map[string]string{
	"FrozenRunStaysFrozen": `
		snapws create $WS; snapws mount $WS m --cgroup $CGROUP
		start_run 'exec 3>log; echo 1 >&3; ready'
		if [ -e $CGROUP/cgroup.freeze ]; then set cgroup.freeze 1 0; else set freezer.state FROZEN THAWED; fi
		upstream 'echo 1 >a'
		echo $2 >$CGROUP/$1
		snapws commit m --allow-open-files; snapws rebase m --live
		state=$(cat $CGROUP/$1); echo $3 >$CGROUP/$1
		equals "$state $(ls m | xargs)" "$2 a log"
		stop_run`,

	"ProcessOfADescendantCounts": `
		snapws create $WS; upstream 'echo 1 >a'; snapws mount $WS m --cgroup $CGROUP
		mkdir $CGROUP/inner; CGROUP=$CGROUP/inner
		start_run 'exec 3<a; ready'
		upstream 'echo 2 >a'
		fails busy snapws rebase m --live; grep -q "process $run" error
		stop_run`,

	"RemovedCgroupHasNoProcess": `
		mkdir $CGROUP/inner; snapws create $WS; snapws mount $WS m --cgroup $CGROUP/inner; rmdir $CGROUP/inner
		upstream 'echo 1 >a'; echo 1 >m/b
		snapws rebase m --live; snapws commit m --allow-open-files
		equals "$(ls m | xargs)" "a b"`,

	"CallerNeedsPermissionToFreeze": `
		[ $(id -u) = 0 ] || exit 0
		snapws create $WS
		fails permission_denied setpriv --reuid 54321 --regid 54321 --clear-groups snapws mount $WS m --cgroup $CGROUP
		grep -q "cannot use cgroup" error`,
}

func TestFreezer(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StorageFlags: []string{"--retention=10s"}} // Each save has a new copy of its database.
	if os.Geteuid() == 0 {
		config.ExecutorFlags = []string{"--socket-group", "54321"}
	}
	runOnEachBackend(t, config, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		for _, version := range []int{1, 2} {
			for _, journalMode := range []string{"wal", "delete"} {
				t.Run(fmt.Sprintf("v%d/SavesBusyDatabase/%s", version, journalMode), func(t *testing.T) {
					t.Parallel()
					saveBusyDatabase(t, cluster, version, journalMode)
				})
			}
			for name, script := range freezerScripts {
				t.Run(fmt.Sprintf("v%d/%s", version, name), func(t *testing.T) {
					t.Parallel()
					runScript(t, cluster, version, script)
				})
			}
		}
	})
}

func TestExecutorNeverFreezesItself(t *testing.T) {
	t.Parallel()
	group := testcluster.NewCgroup(t, cgroup.AnyVersion)
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor := cluster.Executors[0]
	cluster.Create("ws", "")
	mount := cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path})
	runShell(t, group.Path, fmt.Sprintf("echo %d >cgroup.procs", getProcessID(t, executor)))
	_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{AllowOpenFiles: true})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = executor.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{Cgroup: group.Path})
	require.ErrorContains(t, err, "the executor itself")
	require.Empty(t, cluster.Mount(executor, "ws", client.MountOptions{Cgroup: group.Path, IsCgroupOptional: true}).Cgroup)
}
