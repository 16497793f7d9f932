package writeback

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func (r *run) requireReadTracking(expected string) {
	r.t.Helper()
	mounts, err := r.client.ListMounts(r.t.Context())
	require.NoError(r.t, err)
	for _, mount := range mounts {
		if mount.Path == r.Path {
			require.Equal(r.t, expected, mount.ReadTracking)
			return
		}
	}
	require.Fail(r.t, "the mount is not listed")
}

// The executor reads the events only when a call needs them, so every name that the run has used is gone by then.
func TestReadIsTrackedUnderEveryName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	cluster.Executors[0].BlockAt("reads.before-batch")
	const mapScript = `python3 -c 'import mmap, os; print(mmap.mmap(os.open("policy/a", os.O_RDWR), 0)[0])'`
	for _, test := range []struct{ script, change, stalePath string }{
		{mapScript, "echo 2 > policy/a", "policy/a"},
		{"cat policy/a; mv policy/a moved", "rm policy/a", "policy/a"},
		{"mv policy/a moved; cat moved; mv moved policy/a", "echo 2 > policy/a", "policy/a"},
		{"ln policy/a linked; cat linked; rm linked", "echo 2 > policy/a", "policy/a"},
		{"mv policy moved; cat moved/a; mv moved policy", "echo 2 > policy/a", "policy/a"},
		{"mv policy moved; ls moved; mv moved policy", "touch policy/new", "policy/new"},
		{`unshare -m sh -ec 'mount --bind policy versions; cat versions/a'`, "echo 2 > policy/a", "policy/a"},
		{"cat policy/current", "echo 2 > versions/1", "versions/1"},
		{"cat policy/current", "ln -sfn 2 versions/latest", "versions/latest"},
		{"cat policy/current", "echo 2 | tee versions/2 policy/a", ""},
	} {
		t.Log(test)
		w := newWorkspace(t, cluster, `mkdir policy versions; echo 1 | tee policy/a versions/1 versions/2
			ln -s 1 versions/latest; ln -s ../versions/latest policy/current`)
		r := w.mountTracked(test.script, "policy/")
		w.change(test.change)
		if test.stalePath != "" {
			r.requireStale(test.stalePath)
		} else {
			r.commit(plain)
		}
		r.requireReadTracking("exact")
	}
}

func TestReadIsTrackedAfterItsMoveIsCommitted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	for _, test := range []struct{ move, change, read, stalePath string }{
		{"mv a moved", "echo 2 > moved", "cat moved", "moved"},
		{"ln a linked", "echo 2 > linked", "cat linked", "linked"},
		{"mv d moved", "echo 2 > moved/a", "cat moved/a", "moved/a"},
		{"mv d moved", "touch moved/new", "ls moved", "moved/new"},
		{"mkdir created; chmod 600 a; chmod 700 d", "echo 2 | tee a created/new d/new", "true", ""},
	} {
		t.Log(test)
		w := newWorkspace(t, cluster, "mkdir d; echo 1 | tee a d/a")
		r := w.mountTracked(test.move, "**")
		r.commit(plain)
		w.change(test.change)
		if r.execute(test.read); test.stalePath != "" {
			r.requireStale(test.stalePath)
		} else {
			r.commit(plain)
		}
		r.requireReadTracking("exact")
	}
}

// The count of files is prime, so the listener's readers cannot divide the batch evenly.
func TestLargeBatchOfReadsIsExact(t *testing.T) {
	t.Parallel()
	const fileCount = 601
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	cluster.Executors[0].BlockAt("reads.before-batch")
	var paths []string
	for index := range fileCount {
		paths = append(paths, fmt.Sprintf("d/%03d", index))
	}
	pathList := strings.Join(paths, " ")
	w := newWorkspace(t, cluster, "mkdir d; echo 1 | tee d/unread "+pathList)
	r := w.mountTracked("cat "+pathList, "d/")
	w.change("echo 2 | tee d/unread " + pathList)
	r.requireStale(paths...)
	r.requireReadTracking("exact")
}

func TestEveryMatchCountsAsReadAfterTheQueueOverflows(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	cluster.Executors[0].SetOverrides(map[string]int64{"reads.max-queued-events": 8})
	cluster.Executors[0].Restart()
	cluster.Executors[0].BlockAt("reads.before-batch")
	w := newWorkspace(t, cluster, "mkdir d; for name in $(seq 20) unread; do echo 1 > d/$name; done")
	r := w.mountTracked("cat d/[0-9]*", "d/")
	w.change("echo 2 | tee d/20 d/unread untracked")
	r.requireStale("d/20", "d/unread")
	r.requireReadTracking("all")

	later := w.mountTracked("cat d/1", "d/")
	w.change("echo 3 | tee d/1 d/2")
	later.requireStale("d/1")
}

func TestReadsAreTrackedAcrossRebases(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Overlay})
	for _, isLive := range []bool{false, true} {
		t.Log("live:", isLive)
		w := newWorkspace(t, cluster, "mkdir d; echo 1 | tee limit unread d/a")
		options := client.MountOptions{TrackReads: []string{"**"}, Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path}
		r := w.mountWith(0, options).execute("cat limit; ls d; echo 1 > output")
		w.change("echo 2 | tee limit unread d/b; mkdir new; echo 2 > new/a")
		r.rebase(client.RebaseOptions{Live: isLive})
		r.requireStale("d", "limit")
		r.execute("ls d; : >> limit").requireStale("limit") // Opening it for writing shows the run nothing.
		w.change("echo 3 > unread")
		r.execute("cat limit").commit(plain)

		r.execute("mv new moved; cat moved/a; mv moved new")
		w.change("echo 3 > new/a")
		r.requireStale("new/a")
		r.rebase(client.RebaseOptions{Live: isLive})
		r.requireReadTracking("exact")
		cluster.Executors[0].Restart()
		r.requireStale("new/a")
		r.execute("cat new/a; echo 2 > output").commit(plain)
		r.requireReadTracking("all")
		r.unmount()
	}
}

func TestCrashDuringARebaseKeepsAReadStale(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Overlay})
	executor := cluster.Executors[0]
	for _, point := range []string{"overlay.before-move", "rebase.before-stale-reads"} {
		w := newWorkspace(t, cluster, "echo 500 > limit")
		r := w.mountTracked("cat limit; echo 400 > refund", "limit")
		w.change("echo 50 > limit")
		executor.CrashAt(point)
		_, err := r.client.Rebase(t.Context(), r.Path, client.RebaseOptions{})
		require.Error(t, err)
		executor.WaitForCrash()
		executor.Restart()
		r.failCommit(client.CommitOptions{}, client.ErrConflict) // It is not base_damaged, although the pool had no other overlay.
		r.commit(client.CommitOptions{AcceptStaleReads: true})
		r.unmount()
	}
}

// Another commit lands between each validation of the reads and its attempt.
func TestUnrelatedCommitsDoNotStarveATrackedCommit(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir d logs; echo 0 | tee notes d/notes; seq -f d/%g.toml 300 | xargs touch")
		other, changeCount := w.mount(1, ""), 0
		point := cluster.Executors[0].HandleAt("commit.reads-validated", func(ctx context.Context, _ string) error {
			changeCount++
			other.execute(fmt.Sprintf("echo %d | tee notes d/notes logs/%[1]d", changeCount))
			_, err := other.client.Commit(ctx, other.Path, plain)
			assert.NoError(t, err)
			return nil
		})
		r := w.mountTracked("ls . d; cat d/*.toml; echo 1 > output", "*.toml")
		require.LessOrEqual(t, r.commit(plain).Attempts, 2)
		if r.ReadTracking == "exact" {
			r = w.mountTracked("ls . d; cat d/*.toml; echo 2 > output", "**")
			require.LessOrEqual(t, r.commit(plain).Attempts, 2)
		}
		point.Disable()

		cluster.Executors[0].HandleAt("commit.reads-validated", func(ctx context.Context, _ string) error {
			_, err := other.client.Commit(ctx, other.execute("touch new.toml").Path, plain)
			return err
		})
		failure := w.mountTracked("ls; echo 3 > output", "**").failCommit(plain, client.ErrConflict)
		require.Equal(t, "new.toml", failure.Conflicts[0].Path)
	})
}

func TestReadThroughAnAbsoluteLinkIsTracked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Overlay)
	for _, test := range []struct{ glob, script, change, stalePath string }{
		{"**", "cat limit", "ln -sfn /proc/self/cwd/second limit", "limit"},
		{"limit", "cat limit", "echo 5 > first", "first"},
		{"first", "cat limit", "ln -sfn /proc/self/cwd/second limit", "limit"},
		{"current/", "cat current/a", "echo 2 > versions/a", "versions/a"},
		{"**", "cat outside", "ln -sfn /dev/zero outside", "outside"},
		{"limit", "cat limit second", "echo 5 > second; ln -sfn /dev/zero outside", ""},
		{"limit", "true", "echo 5 > first", ""},
	} {
		t.Log(test)
		w := newWorkspace(t, cluster, `echo 500 > first; echo 50 > second; mkdir versions; echo 1 > versions/a
			ln -s /proc/self/cwd/first limit; ln -s /proc/self/cwd/versions current; ln -s /dev/null outside`)
		r := w.mountTracked(test.script+" > refund", test.glob)
		if w.change(test.change); test.stalePath != "" {
			r.requireStale(test.stalePath)
		} else {
			r.commit(plain)
		}
	}
}

func TestReadThroughALinkToTheRootIsTracked(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, test := range []struct {
			target, script string
			isStale        bool
		}{
			{"$root", "cat policy/limit", true},
			{"../${root##*/}/", "cat policy/limit", true},
			{"${root%/*}", "cat policy/${root##*/}/limit", true},
			{"/proc/self/cwd", "cat policy/limit", true},
			{"$view", `unshare --mount sh -ec "mount --bind . $view; cat $view/policy/limit"`, true},
			{"$root/other", "cat limit policy", false},
			{"/dev/null", "cat limit policy", false},
		} {
			root := cluster.NewPath()
			variables := "root=" + root + "; view=" + cluster.NewDirectory() + "; "
			w := newWorkspace(t, cluster, variables+"echo 500 | tee limit other; ln -s "+test.target+" policy")
			mount, err := w.getClient(0).Mount(t.Context(), w.name, root, client.MountOptions{TrackReads: []string{"/policy"}})
			require.NoError(t, err)
			if test.target == "$view" && mount.ReadTracking != "exact" {
				continue // Only an event shows that path.
			}
			r := (&run{Mount: mount, t: t, client: w.getClient(0)}).execute(variables + test.script + " > refund")
			if w.change("echo 50 > limit"); test.isStale {
				r.requireStale("limit")
			} else {
				r.commit(plain)
			}
		}
	})
}

func TestBindMountOfARunMakesNoOtherLinkLeadToTheRoot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Overlay)
	view := cluster.NewDirectory()
	w := newWorkspace(t, cluster, "mkdir policy; echo 500 | tee limit policy/a; ln -s /dev/null policy/outside; ln -s "+view+" root")
	for glob, isStale := range map[string]bool{"/policy": false, "/root": true} {
		r := w.mountTracked("true", glob)
		// The bind mount lasts until a check has read its events.
		process := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", `mount --bind "$0" "$1"; cat "$1/root/limit"; exec cat`, r.Path, view)
		input, err := process.StdinPipe()
		require.NoError(t, err)
		output, err := process.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, process.Start())
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		_, err = r.client.Check(t.Context(), r.Path)
		require.NoError(t, errors.Join(err, input.Close(), process.Wait()))
		if w.change("echo 50 >> limit"); isStale {
			r.requireStale("limit")
		} else {
			r.commit(plain)
		}
	}
}

// The executor reads no event by itself, as if each run ended before its first batch.
func TestShortRunMakesNoOutwardLinkLeadToTheRoot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	cluster.Executors[0].BlockAt("reads.before-batch")
	for _, owner := range []string{"0:0", "54321:54321"} { // The second starts through the namespace helper.
		for glob, expectedErr := range map[string]error{"/python": nil, "/root": client.ErrConflict} {
			view := cluster.NewDirectory()
			w := newWorkspace(t, cluster, "echo 1 > notes; ln -s /usr/bin/python3 python; ln -s "+view+" root")
			output, exitCode := cluster.RunCLI(cluster.Executors[0], "run", w.name, "--json", "--propose", "--track-reads", glob, "--owner", owner,
				"--at", view, "--scratch-dir", cluster.NewDirectory(), "--", "cp", "notes", "copy")
			require.Zero(t, exitCode, output)
			proposals, err := w.getClient(0).ListCheckpoints(t.Context(), w.name)
			require.NoError(t, err)
			w.change("echo 2 > notes")
			_, err = w.mergeCheckpoint(proposals[0].ID, plain)
			require.ErrorIs(t, err, expectedErr, "owner %s, glob %s", owner, glob)
		}
	}
}

func TestRebaseMakesOnlyARetargetedAbsoluteLinkStale(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, testcluster.Overlay), "echo 500 > first; echo 50 > second; ln -s /proc/self/cwd/first limit")
	r := w.mountTracked("cat limit > refund", "**")
	w.change("ln -sfn /proc/self/cwd/second limit; ln -s /dev/null new")
	r.rebase(client.RebaseOptions{})
	r.requireStale("limit")
	r.execute("cat limit > refund").commit(plain)
}
