package writeback

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestResumedRepeatKeepsCheckpointedChanges(t *testing.T) {
	step := client.CommitOptions{RequestID: "step"}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, script := range map[string]string{"files": "echo 2 >> log", "directories": "mkdir inbox; rmdir report"} {
			for _, rebasedMount := range []string{"original", "resumed"} {
				t.Run(name+"/rebase of "+rebasedMount, func(t *testing.T) {
					w := newWorkspace(t, cluster, "mkdir report")
					original := w.mount(0, "echo 1 > log")
					original.commit(step)
					if rebasedMount == "original" {
						original.rebase(client.RebaseOptions{})
						w.change("echo 1 > other")
						original.rebase(client.RebaseOptions{})
					}
					resumed := w.resume(1, original.execute(script).checkpoint())
					if rebasedMount == "resumed" {
						resumed.rebase(client.RebaseOptions{})
					}
					require.True(t, resumed.commit(step).Replayed)
					result := resumed.commit(skipReplayed)
					require.Empty(t, result.Skipped)
					require.True(t, result.Changed)
					require.Equal(t, resumed.readFiles(), w.readHead())
				})
			}
			t.Run(name+"/key of another mount", func(t *testing.T) {
				w := newWorkspace(t, cluster, "mkdir report")
				resumed := w.resume(1, w.mount(0, script).checkpoint())
				w.mount(0, "echo 1 > other").commit(step)
				require.True(t, resumed.commit(step).Replayed)
				resumed.failCommit(skipReplayed, client.ErrAlreadyExists)
				require.True(t, resumed.commit(saveReplayed).Changed)
			})
		}
	})
}

func TestResumedRepeatCommitsNoPartOfAReplay(t *testing.T) {
	const moveIntoDirectory = "mv report old; mkdir report; mv old report/v1"
	step := client.CommitOptions{RequestID: "step"}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, c := range map[string]struct {
			checkpointedScript, resumedScript string
			isRebased, isRefused              bool
		}{
			"file to directory":                  {"true", moveIntoDirectory, true, false},
			"file to directory without a rebase": {"true", moveIntoDirectory, false, false},
			"new directory":                      {"true", "mkdir result; echo 1 > result/file", true, false},
			"deleted directory":                  {"true", "rm -r job", true, false},
			"checkpointed deletion":              {"mv report old", "tr a-z A-Z < old > new; rm old", true, true},
		} {
			t.Run(name, func(t *testing.T) {
				w := newWorkspace(t, cluster, "mkdir job report; echo 0 > job/input; echo 0 > report/v1")
				original := w.mount(0, "rm -r report; echo confirmed > report")
				original.commit(step)
				if c.isRebased {
					original.rebase(client.RebaseOptions{})
				}
				resumed := w.resume(1, original.execute(c.checkpointedScript).checkpoint())
				require.True(t, resumed.execute(c.resumedScript).commit(step).Replayed)
				if c.isRefused {
					resumed.failCommit(skipReplayed, client.ErrAlreadyExists)
				} else {
					require.False(t, resumed.commit(skipReplayed).Changed)
				}
				require.Equal(t, "confirmed\n", w.readHead()["report"])
			})
		}
	})
}

func TestCheckpointedDirectoryChangeIsSkippedIfTheHeadHasIt(t *testing.T) {
	const stepScript = "echo 1 > step1"
	step := client.CommitOptions{RequestID: "step"}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, script := range map[string]string{
			"created": "mkdir -p out/nested", "deleted": "rm -r report", "mode": "chmod 700 report", "replaced": "rm -r report; echo 1 > report",
		} {
			t.Run(name, func(t *testing.T) {
				w := newWorkspace(t, cluster, "mkdir -p report/nested")
				original := w.mount(0, script)
				resumed := w.resume(1, original.checkpoint())
				original.execute(stepScript).commit(step)
				require.True(t, resumed.execute(stepScript).commit(step).Replayed)
				resumed.execute("echo 2 > step2").failCommit(skipReplayed, client.ErrSuperseded)
				require.True(t, resumed.commit(client.CommitOptions{ReplayedChanges: client.ReplayedSkip, AcceptSuperseded: true}).Changed)
				require.Equal(t, resumed.readFiles(), w.readHead())
				require.Empty(t, resumed.listChanges())
			})
		}
	})
}

func TestMergeConflictWithAnAppliedKeyIsReplayed(t *testing.T) {
	step := client.CommitOptions{RequestID: "step", Merge: client.MergeText}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, isCheckpointed := range []bool{false, true} {
			t.Run(fmt.Sprint("isCheckpointed=", isCheckpointed), func(t *testing.T) {
				w := newWorkspace(t, cluster, "seq 9 > state")
				first, second := w.mount(0, "sed -i 1s/$/a/ state"), w.mount(1, "sed -i 3s/$/b/ state")
				w.change("sed -i 5s/$/c/ state")
				first.commit(text)
				second.commit(text)
				if first.execute("sed -i 9s/$/d/ state"); isCheckpointed {
					second = w.resume(1, first.checkpoint())
				} else {
					second.execute("sed -i 9s/$/d/ state")
				}
				generation := first.commit(step).Generation
				if !isCheckpointed { // A copy would be fenced.
					second.failCommit(client.CommitOptions{RequestID: "unused", Merge: client.MergeText}, client.ErrConflict)
				}
				result := second.commit(step)
				require.True(t, result.Replayed)
				require.Equal(t, generation, result.Generation)
				second.failCommit(text, client.ErrAlreadyExists)
			})
		}
	})
}

func TestRebaseDoesNotMergeAReplayedChange(t *testing.T) {
	const appendCharge = "echo charge >> log"
	step := client.CommitOptions{RequestID: "step"}
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range []struct{ isLive, isSkipped bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprintf("isLive=%t,isSkipped=%t", c.isLive, c.isSkipped), func(t *testing.T) {
				var options client.MountOptions
				if c.isLive {
					options.Cgroup = testcluster.NewCgroup(t, cgroup.AnyVersion).Path
				}
				w := newWorkspace(t, cluster, "echo base > log")
				r := w.mountWith(0, options).execute(appendCharge)
				w.mount(1, appendCharge).commit(step)
				require.True(t, r.commit(step).Replayed)
				if c.isSkipped {
					r.commit(skipReplayed)
				}
				require.Equal(t, []string{"log"}, listConflictPaths(r.failRebase(client.RebaseOptions{Merge: client.MergeUnion, Live: c.isLive})))
				require.Equal(t, files{"log": "base\ncharge\n"}, r.readFiles())
				r.execute("echo 1 > output").commit(skipReplayed)
				require.Equal(t, files{"log": "base\ncharge\n", "output": "1\n"}, w.readHead())
				require.Empty(t, r.listChanges())
				r.execute("echo fee >> log").failCommit(skipReplayed, client.ErrAlreadyExists)
			})
		}
	})
}

func TestSkippedReplayIsSavedWholeAfterARefusedRebase(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, step := newWorkspace(t, cluster, "echo confirmed > inbox; echo base > archive"), client.CommitOptions{RequestID: "step"}
		r := w.mount(0, "cat inbox >> archive; rm inbox")
		w.mount(1, "echo 1 >> archive").commit(step)
		require.True(t, r.commit(step).Replayed)
		r.commit(skipReplayed)
		r.failRebase(client.RebaseOptions{Merge: client.MergeUnion})
		r.commit(client.CommitOptions{ReplayedChanges: client.ReplayedSave, Merge: client.MergeUnion})
		require.Equal(t, files{"archive": "base\n1\nconfirmed\n"}, w.readHead())
	})
}

func TestResumedRepeatKeepsACheckpointedChangeAfterALiveMerge(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w, step := newWorkspace(t, cluster, "echo 0 > log"), client.CommitOptions{RequestID: "step"}
		original := w.mount(0, "echo 1 >> log")
		original.commit(step)
		checkpointID := original.execute("echo 2 >> log").checkpoint()
		resumed := w.mountWith(1, client.MountOptions{Checkpoint: checkpointID, Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path})
		defer resumed.discard()
		w.change("echo upstream >> log")
		resumed.rebase(client.RebaseOptions{Live: true, Merge: client.MergeUnion})
		require.True(t, resumed.commit(step).Replayed)
		resumed.commit(skipReplayed)
		require.Equal(t, files{"log": "0\n1\nupstream\n2\n"}, w.readHead())
	})
}
