//go:build integration

package longrun

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/workload"
)

var (
	firstSeed = flag.Uint64("seed", 47, "first seed of the property test")
	seedCount = flag.Uint64("seeds", 1, "number of seeds of the property test")
)

// Two equal workspaces get the same random edits, commits and rebases, one of them live. Every verdict and all content must agree.
func TestLiveRebaseAgreesWithPlainRebase(t *testing.T) {
	t.Parallel()
	runOnEachBackend(t, testcluster.Config{ExecutorCount: 1}, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		for offset := range *seedCount {
			t.Run(fmt.Sprint(*firstSeed+offset), func(t *testing.T) { playMountPair(t, cluster, *firstSeed+offset) })
		}
	})
}

func playMountPair(t *testing.T, cluster *testcluster.Cluster, seed uint64) {
	const stepCount, live = 12, 1
	random, source, executor := rand.New(rand.NewPCG(seed, 0)), cluster.NewDirectory(), cluster.Executors[0]
	require.NoError(t, workload.GenerateTree(random, source, 40))
	var own [2]client.Mount
	for side := range own {
		workspace := fmt.Sprintf("seed-%d-%d", seed, side)
		cluster.Create(workspace, source)
		own[side] = cluster.Mount(executor, workspace, client.MountOptions{Cgroup: testcluster.NewCgroup(t, cgroup.AnyVersion).Path})
	}
	history := []string{fmt.Sprint("seed ", seed)}
	editBoth := func(mounts [2]client.Mount, label string, count int) {
		for range count {
			edit, err := workload.ChooseEdit(random, mounts[0].Path)
			require.NoError(t, err)
			if strings.HasPrefix(edit.Description, "link ") {
				continue // A live rebase keeps every hard link, and a plain one separates some.
			}
			history = append(history, label+": "+edit.Description)
			require.Equal(t, edit.Apply(mounts[0].Path) == nil, edit.Apply(mounts[live].Path) == nil, "%q", history)
		}
	}
	callBoth := func(label string, call func(side int) error) (isConflict bool) {
		plainErr, liveErr := call(0), call(live)
		history = append(history, fmt.Sprint(label, ": ", client.GetCode(plainErr)))
		require.Equal(t, client.GetCode(plainErr), client.GetCode(liveErr), "%q\nplain: %v\nlive: %v", history, plainErr, liveErr)
		require.Contains(t, []client.Code{"", client.ErrConflict}, client.GetCode(liveErr), "%v", liveErr)
		return liveErr != nil
	}
	rebaseBoth := func(options client.RebaseOptions) (isConflict bool) {
		return callBoth(fmt.Sprint("rebase ", options), func(side int) error {
			options.Live = side == live
			_, err := executor.Client.Rebase(t.Context(), own[side].Path, options)
			return err
		})
	}
	commitBoth := func(mounts [2]client.Mount, options client.CommitOptions) {
		callBoth(fmt.Sprint("commit ", options.Merge), func(side int) error {
			_, err := executor.Client.Commit(t.Context(), mounts[side].Path, options)
			return err
		})
	}
	compareBoth := func(mounts [2]client.Mount) {
		var listings [2]tree.Listing
		var changes [2][]client.Change
		for side, mount := range mounts {
			status, err := executor.Client.GetStatus(t.Context(), mount.Path)
			require.NoError(t, err)
			changes[side] = status.Changes
			listings[side], err = tree.Scan(mount.Path)
			require.NoError(t, err)
		}
		require.Empty(t, tree.FindDifferences(listings[0], listings[live], tree.Entry.HasSameContent), "%q", history)
		require.Equal(t, changes[0], changes[live], "%q", history)
	}
	for step := range stepCount {
		other := [2]client.Mount{
			cluster.Mount(executor, own[0].Workspace, client.MountOptions{}), cluster.Mount(executor, own[live].Workspace, client.MountOptions{}),
		}
		compareBoth(other)
		editBoth(other, "upstream", random.IntN(5))
		commitBoth(other, client.CommitOptions{})
		for _, mount := range other {
			require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}))
		}
		editBoth(own, "own", random.IntN(3))
		merge := []client.MergeMode{client.MergeNone, client.MergeUnion}[random.IntN(2)]
		if random.IntN(3) == 0 {
			commitBoth(own, client.CommitOptions{Merge: merge})
		}
		if rebaseBoth(client.RebaseOptions{Merge: merge}) {
			compareBoth(own)
			options := []client.RebaseOptions{{Ours: []string{"."}}, {Theirs: []string{"."}}}[random.IntN(2)]
			options.Deletions = []client.Deletions{client.DeletionsKeep, client.DeletionsRestore}[step%2]
			rebaseBoth(options)
		}
		if step == stepCount/2 {
			executor.Restart()
		}
		compareBoth(own)
	}
	for _, mount := range own {
		require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
	}
}
