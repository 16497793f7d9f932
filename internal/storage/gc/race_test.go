package gc_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
)

var (
	oldTexts  = []string{"deleted=old in a pack", "inline=old inline", "kept=kept in a pack"}
	headTexts = []string{"inline=new inline", "kept=kept in a pack"}
)

// A fixture has workspace "w", whose generations 1 and 2 are past the retention.
// Generation 2 has oldTexts, so a pass has rows, inline chunks and a sparse pack to remove.
type fixture struct {
	*statetest.Cluster
	workspaceID []byte
}

func newFixture(t *testing.T) fixture {
	c := statetest.New(t)
	c.Configure(time.Second, 24*time.Hour)
	f := fixture{c, c.Create("w", oldTexts[0], oldTexts[2])}
	c.Commit("w", statetest.NewDelta(oldTexts[1]))
	c.Commit("w", statetest.NewDelta("-deleted", headTexts[0]))
	c.Advance(time.Minute)
	return f
}

func newCollector(c *statetest.Cluster) *gc.Collector { return gc.New(1, c, c, c) }

func collectAll(c *statetest.Cluster) int64 {
	freedBytes, err := newCollector(c).Collect(c.T.Context(), "")
	require.NoError(c.T, err)
	return freedBytes
}

func requireContent(c *statetest.Cluster, workspaceID []byte, generation uint64, expected ...string) {
	c.T.Helper()
	actual, err := c.ReadTexts(workspaceID, 0, generation)
	require.NoError(c.T, err)
	require.Equal(c.T, expected, actual)
}

var passSteps = []string{
	"ReadState", "ExpireGenerations", "ReadState", "PruneRecords", "CompactWorkspace", "ReadChunks", "Upload", "CompactWorkspace", "FinishCollection",
}

// runAtEachStep runs one pass per step, with interfere called before that step or, last, after the pass.
// interfere returns an error for the step, and a check that runs after that pass and after a second one.
func runAtEachStep(t *testing.T, interfere func(f fixture, isExpired bool) (check func(), err error)) {
	for position := range len(passSteps) + 1 {
		t.Run(fmt.Sprint(position, slices.Concat(passSteps, []string{"End"})[position]), func(t *testing.T) {
			f := newFixture(t)
			var steps []string
			var check func()
			f.Intercept = func(step string) (err error) {
				if steps = append(steps, step); len(steps) == position+1 {
					check, err = interfere(f, position > slices.Index(passSteps, "ExpireGenerations"))
				}
				return err
			}
			_, err := newCollector(f.Cluster).CollectWorkspace(t.Context(), id.Workspace(f.workspaceID))
			require.Equal(t, passSteps[:position], steps[:position])
			require.True(t, err == nil || errors.Is(err, errCrash) || apierror.HasCode(err, apierror.Busy) || apierror.HasCode(err, apierror.NotFound), err)
			if f.Intercept = nil; check == nil {
				check, _ = interfere(f, true)
			}
			check()
			collectAll(f.Cluster)
			check()
		})
	}
}

var errCrash = errors.New("injected crash")

func TestNewRootIsKeptOrRefused(t *testing.T) {
	for name, addRoot := range map[string]*pb.Command{
		"tag":              statetest.NewCommand(&pb.SetTag{Workspace: "w", Name: "t", Generation: 2}),
		"historical mount": statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "w", Generation: 2}),
		"restore":          statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "w", SourceGeneration: 2}),
		"fork":             statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Generation: 2, Name: "f", WorkspaceId: statetest.NewID()}),
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachStep(t, func(f fixture, isExpired bool) (func(), error) {
				result := f.Apply(addRoot)
				if isExpired {
					require.Equal(f.T, string(apierror.NotFound), result.Error.GetCode())
					return func() { requireContent(f.Cluster, f.workspaceID, 0, headTexts...) }, nil
				}
				require.Nil(f.T, result.Error)
				generation := uint64(2)
				switch name {
				case "fork":
					generation = 1
				case "restore":
					delta := statetest.NewDelta(oldTexts[:2]...)
					for _, change := range delta.Changes {
						change.Sources, delta.InlineChunks = []*pb.Source{{Generation: 2, Path: change.Entry.Path}}, nil
					}
					mount := statetest.Mount{ID: addRoot.GetOpenMount().MountId, WorkspaceID: f.workspaceID}
					generation = f.Accept(mount.NewCommit(delta)).Generation.Generation
					f.Close(mount)
				}
				return func() { requireContent(f.Cluster, result.Workspace.Id, generation, oldTexts...) }, nil
			})
		})
	}
}

func TestSweptContentCanBeCommittedAgain(t *testing.T) {
	for _, isPacked := range []bool{false, true} {
		t.Run(fmt.Sprint("packed=", isPacked), func(t *testing.T) {
			runAtEachStep(t, func(f fixture, _ bool) (func(), error) {
				delta := statetest.NewDelta(oldTexts[:2]...)
				if isPacked {
					f.MoveToPack(delta)
				}
				f.Commit("w", delta)
				return func() { requireContent(f.Cluster, f.workspaceID, 0, oldTexts...) }, nil
			})
		})
	}
}

func TestStageSurvivesCollectionBetweenItsBatchesAndItsCommit(t *testing.T) {
	runAtEachStep(t, func(f fixture, _ bool) (func(), error) {
		mount, stageID := f.Open("w", 0), statetest.NewID()
		for batchIndex, delta := range []*pb.Delta{f.MoveToPack(statetest.NewDelta(oldTexts[0])), statetest.NewDelta(oldTexts[1])} {
			f.Accept(statetest.NewCommand(&pb.StageDelta{
				StageId: stageID, BatchIndex: uint32(batchIndex), MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Delta: delta,
			}))
		}
		commit := mount.NewCommit(nil)
		commit.GetCommit().Payload = &pb.Payload{StageId: stageID, BatchCount: 2}
		return func() {
			for f.Step(commit).InProgress {
				collectAll(f.Cluster)
			}
			requireContent(f.Cluster, f.workspaceID, 0, oldTexts...)
		}, nil
	})
}

func TestCollectionBetweenUploadAndCommit(t *testing.T) {
	f := newFixture(t)
	mount := f.Open("w", 0)
	timely, late := f.MoveToPack(statetest.NewDelta("timely=1")), f.MoveToPack(statetest.NewDelta("late=2"))
	// The horizon is all that lets a node delete a file that its catalog does not list.
	isDeletable := func(delta *pb.Delta) bool {
		horizon, err := f.GetView().GetUploadHorizon()
		require.NoError(t, err)
		return delta.Packs[0].Shards[0].StoredClock < horizon
	}
	f.Advance(state.UploadGrace)
	collectAll(f.Cluster)
	require.False(t, isDeletable(timely))
	f.Accept(mount.NewCommit(timely))
	f.Advance(1)
	require.True(t, isDeletable(late))
	require.Equal(t, string(apierror.UploadExpired), f.Apply(mount.NewCommit(late)).Error.GetCode())
	collectAll(f.Cluster)
	requireContent(f.Cluster, f.workspaceID, 0, append(headTexts, "timely=1")...)
}

func TestForkSurvivesTheDeletionOfItsParent(t *testing.T) {
	runAtEachStep(t, func(f fixture, _ bool) (func(), error) {
		forkID := statetest.NewID()
		f.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Name: "f", WorkspaceId: forkID}))
		f.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
		f.Advance(time.Minute)
		require.Equal(f.T, string(apierror.NotFound), f.Apply(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: "w"})).Error.GetCode())
		return func() { requireContent(f.Cluster, forkID, 0, headTexts...) }, nil
	})
}

func TestDeletedBaseShrinksToItsPinnedGenerationAndEndsWithItsLastFork(t *testing.T) {
	runAtEachStep(t, func(f fixture, _ bool) (func(), error) {
		forkID := f.Fork("w", 0, "f")
		f.Commit("w", f.MoveToPack(statetest.NewDelta("inline=later", "later=later")))
		f.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
		f.Advance(time.Minute)
		checkCount := 0
		return func() {
			requireContent(f.Cluster, forkID, 0, headTexts...)
			if checkCount++; checkCount < 2 {
				return
			}
			counts := f.CountRecords()
			// The third row is the pinned generation's own tombstone.
			require.Equal(f.T, []int{2, 3, 0}, []int{counts["g"], counts["r"], counts["i"]})
			for _, content := range []string{"later", "old in a pack"} {
				refs := []chunk.Ref{{Hash: chunk.ComputeHash([]byte(content)), Size: len(content)}}
				err := f.ReadChunks(f.T.Context(), id.Workspace(forkID), 0, refs, func(chunk.Hash, []byte) error { return nil })
				require.True(f.T, apierror.HasCode(err, apierror.NotFound), content)
			}
			f.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "f"}))
			f.Advance(time.Minute)
			f.Advance(time.Minute)
			counts = f.CountRecords()
			require.Zero(f.T, counts["W"]+counts["g"]+counts["r"]+counts["b"]+counts["P"]+counts["C"])
		}, nil
	})
}

// Every workspace of a chain deletes one file and is then deleted itself, while a pass over the root is at any step.
func TestFileThatAForkDeletedNeverReturns(t *testing.T) {
	runAtEachStep(t, func(f fixture, _ bool) (func(), error) {
		const length = 10
		var texts []string
		for index := range length {
			texts = append(texts, fmt.Sprintf("z%d=%d", index, index))
		}
		f.Commit("w", statetest.NewDelta(texts...))
		var leafIDs [][]byte
		for index, parent := 0, "w"; index < length; index++ {
			name := fmt.Sprint("chain", index)
			f.Fork(parent, 0, name)
			f.Commit(name, statetest.NewDelta(fmt.Sprint("-z", index)))
			f.Commit(name, nil)
			leafIDs = append(leafIDs, f.Fork(name, 0, fmt.Sprint("leaf", index)))
			f.Commit(fmt.Sprint("leaf", index), nil)
			f.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: parent}))
			parent = name
		}
		f.Advance(time.Minute)
		return func() {
			for index, leafID := range leafIDs {
				requireContent(f.Cluster, leafID, 0, slices.Concat(headTexts, texts[index+1:])...)
			}
		}, nil
	})
}

func TestForkSurvivesCollectionBetweenItsSteps(t *testing.T) {
	integration.RequireTag(t)
	t.Parallel()
	for index := range 12 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			// A fork copies everything before version 2, and since then the layers above the root of a full chain.
			c, collectedStep, isChain := statetest.NewAtVersion1(t), index/2, index%2 == 1
			if isChain {
				c.RaiseFormatVersion()
			}
			c.Configure(time.Second, 24*time.Hour)
			var texts []string
			if isChain {
				c.Create("0")
				for depth, name := range []string{"1", "2", "3", "w"} {
					texts = append(texts, fmt.Sprintf("+%d=layer %d", depth, depth))
					c.Commit(fmt.Sprint(depth), statetest.NewDelta(texts[depth]))
					c.Fork(fmt.Sprint(depth), 0, name)
				}
			} else {
				c.Create("w")
			}
			for i := range 3000 {
				texts = append(texts, fmt.Sprintf("%04d=%d", i, i))
			}
			// Half of the chunks are inline and half are in their own packs, so each phase of the fork takes two steps or more.
			for batch := range slices.Chunk(texts[len(texts)-3000:], 500) {
				delta := statetest.NewDelta(batch...)
				for _, inline := range delta.InlineChunks[250:] {
					delta.Packs = append(delta.Packs, c.MoveToPack(&pb.Delta{InlineChunks: []*pb.InlineChunk{inline}}).Packs...)
				}
				delta.InlineChunks = delta.InlineChunks[:250]
				c.Commit("w", delta)
			}
			fork := statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Name: "f", WorkspaceId: statetest.NewID()})
			for step := 0; step < collectedStep; step++ {
				require.True(t, c.Step(fork).InProgress)
			}
			if collectedStep > 0 {
				c.Commit("w", statetest.NewDelta("-0000", "-0499"))
			}
			c.Advance(time.Minute)
			collectAll(c)
			requireContent(c, c.Accept(fork).Workspace.Id, 1, texts...)
		})
	}
}

func TestReaderFindsEveryChunkAtEachStep(t *testing.T) {
	runAtEachStep(t, func(f fixture, _ bool) (func(), error) {
		check := func() { requireContent(f.Cluster, f.workspaceID, 0, headTexts...) }
		check()
		return check, nil
	})
}

func requireOnlyTheHead(f fixture) {
	collectAll(f.Cluster)
	requireContent(f.Cluster, f.workspaceID, 0, headTexts...)
	counts := f.CountRecords()
	// The third row is the head's own tombstone.
	require.Equal(f.T, []int{1, 3, 0, 1, 0}, []int{counts["g"], counts["r"], counts["i"], counts["P"], counts["C"]})
}

func TestCrashAtEachStepLosesAndLeaksNothing(t *testing.T) {
	runAtEachStep(t, func(f fixture, _ bool) (func(), error) {
		f.Restart()
		return func() { requireOnlyTheHead(f) }, errCrash
	})
}

// After a leader change another node can run a whole pass while the first one is paused.
func TestTwoCollectorsAtOnce(t *testing.T) {
	runAtEachStep(t, func(f fixture, _ bool) (func(), error) {
		f.Restart()
		collectAll(f.Cluster)
		return func() { requireOnlyTheHead(f) }, nil
	})
}

func TestTwoCollectorsCannotRemoveBothCopiesOfAChunk(t *testing.T) {
	c := statetest.New(t)
	c.Configure(time.Second, 24*time.Hour)
	workspaceID := c.Create("w", "a=twice")
	c.Commit("w", c.MoveToPack(statetest.NewDelta("b=twice")))
	inventory, err := c.GetView().ReadInventory(id.Workspace(workspaceID))
	require.NoError(t, err)
	for i, expectedCode := range []apierror.Code{"", apierror.Busy} {
		result := c.Apply(statetest.NewCommand(&pb.CompactWorkspace{
			WorkspaceId: workspaceID, CompactionEpoch: inventory.CompactionEpoch, SweepIndex: inventory.SweepIndex, RemovedPackIds: [][]byte{inventory.Packs[i].Pack.Id},
		}))
		require.Equal(t, string(expectedCode), result.Error.GetCode())
	}
	requireContent(c, workspaceID, 0, "a=twice", "b=twice")
}

func TestEditFromAnOldTagConflictsWithAnOldTombstone(t *testing.T) {
	f := newFixture(t)
	f.Accept(statetest.NewCommand(&pb.SetTag{Workspace: "w", Name: "old", Generation: 1}))
	f.Commit("w", statetest.NewDelta("-inline"))
	f.Commit("w", statetest.NewDelta("later=1"))
	f.Advance(time.Hour)
	collectAll(f.Cluster)
	require.Equal(t, 2, f.CountRecords()["g"])
	// The tag has the first path, and never had the second.
	conflicts := f.Apply(f.Open("w", 1).NewCommit(statetest.NewDelta("deleted=edited", "inline=created"))).Error.GetConflicts()
	require.Len(t, conflicts, 2)
	require.Equal(t, []uint64{3, 4}, []uint64{conflicts[0].Generation, conflicts[1].Generation})
}
