package state_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
)

const maxFamilySize = 4

// A modelFamily is a set of live workspaces that descend from one root. Each is judged as if it were an independent copy.
type modelFamily struct {
	// template has the fields that all members share.
	template model
	members  []*model
	// deletedIDs are the workspaces that may still be bases.
	deletedIDs [][]byte
	// pendingSteps are the remaining log entries of a commit to a fork.
	pendingSteps []func()
	collectDepth int
}

func (f *modelFamily) addMember(result *pb.Result, tree manifest.Tree) {
	m, first := f.template, &modelGeneration{tree: tree, supersededClock: -1}
	for entry := range tree.All() {
		first.changed = append(first.changed, entry.Path)
	}
	m.name, m.workspaceID, m.history = result.Workspace.Name, result.Workspace.Id, []*modelGeneration{{}, first}
	m.checkInfo(result.Generation, 1, tree)
	m.checkReads()
	f.members = append(f.members, &m)
}

func (f *modelFamily) deleteMember(m *model) {
	for _, mount := range m.mounts {
		if mount.pending != nil {
			m.Accept(statetest.NewCommand(&pb.AbortStage{StageId: mount.pending.command.GetCommit().Payload.StageId}))
		}
		m.Close(mount.Mount)
	}
	m.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: m.name}))
	f.members, f.deletedIDs = slices.DeleteFunc(f.members, func(other *model) bool { return other == m }), append(f.deletedIDs, m.workspaceID)
}

// startCommitToFork stages edits of a generation of m as a new workspace. Other steps run between its log entries.
func (f *modelFamily) startCommitToFork(m *model, generation uint64) {
	base := m.history[generation].tree
	tree, stageID, workspaceID := m.editTree(m.editTree(base)), statetest.NewID(), statetest.NewID()
	digest := base.ComputeKeyedDigest(statetest.DigestKey)
	m.Accept(statetest.NewCommand(&pb.StageDelta{
		StageId: stageID, WorkspaceId: workspaceID, ParentId: m.workspaceID, ParentGeneration: generation, ParentKeyedDigest: digest[:],
	}))
	payload := &pb.Payload{StageId: stageID, BatchCount: 1}
	for changes := range slices.Chunk(manifest.ListChanges(base, tree), 2) {
		mount, batchIndex := &modelMount{Mount: statetest.Mount{Generation: generation}}, payload.BatchCount
		f.pendingSteps = append(f.pendingSteps, func() {
			m.Accept(statetest.NewCommand(&pb.StageDelta{StageId: stageID, BatchIndex: batchIndex, WorkspaceId: workspaceID, Delta: m.buildDelta(mount, changes)}))
		})
		payload.BatchCount++
	}
	f.pendingSteps = append(f.pendingSteps, func() {
		if m.random.IntN(5) == 0 {
			m.Accept(statetest.NewCommand(&pb.AbortStage{StageId: stageID}))
			return
		}
		f.addMember(m.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: fmt.Sprint("c", m.GetIndex()), WorkspaceId: workspaceID, Payload: payload})), tree)
		m.outcomes["commit to fork"]++
	})
}

// restore commits the difference from the head to generation, as the executor does.
func (m *model) restore(generation uint64) {
	previous, next := m.history[m.getHead()], &modelGeneration{tree: m.history[generation].tree, changed: []string{""}, supersededClock: -1}
	mount := statetest.Mount{ID: statetest.NewID(), WorkspaceID: m.workspaceID}
	m.Accept(statetest.NewCommand(&pb.OpenMount{MountId: mount.ID, Workspace: m.name, SourceGeneration: generation}))
	changes, _, err := m.ReadChanges(m.workspaceID, m.getHead(), generation)
	require.NoError(m.T, err)
	delta := &pb.Delta{}
	for _, entry := range changes {
		delta.Changes = append(delta.Changes, &pb.Change{
			Entry: entry.ToProto(), Role: pb.ChangeRole_CHANGE_ROLE_RESTORED, Sources: []*pb.Source{{Generation: generation, Path: []byte(entry.Path)}},
		})
		if entry.HasSameContent(previous.tree.Get(entry.Path)) {
			next.touched = append(next.touched, entry.Path)
		} else {
			next.changed = append(next.changed, entry.Path)
		}
	}
	result := m.Accept(mount.NewCommit(delta))
	previous.supersededClock, m.history = m.GetClock(), append(m.history, next)
	m.checkInfo(result.Generation, m.getHead(), next.tree)
	m.Close(mount)
	m.outcomes["restore"]++
}

// checkReads checks every member, and a difference to it from another one.
func (f *modelFamily) checkReads() {
	for _, m := range f.members {
		m.checkReads()
		other := pick(m.random, f.members)
		from, to := pick(m.random, other.listRetained()), pick(m.random, m.listRetained())
		request := &pb.ReadManifestRequest{WorkspaceId: m.workspaceID, ToGeneration: to, FromWorkspaceId: other.workspaceID, FromGeneration: from}
		var changes []manifest.Entry
		require.NoError(m.T, m.GetView().ReadManifest(request, func(page *pb.ManifestPage) error {
			for _, message := range page.Entries {
				entry, err := manifest.FromProto(message)
				require.NoError(m.T, err)
				changes = append(changes, entry)
			}
			return nil
		}))
		require.Equal(m.T, manifest.ListChanges(other.history[from].tree, m.history[to].tree), changes)
	}
}

func (f *modelFamily) runStep() {
	random := f.template.random
	// The newest member is the most active one, so that chains get long.
	m := pick(random, []*model{f.members[len(f.members)-1], pick(random, f.members)})
	switch choice := random.IntN(100); {
	case choice < 30 && len(f.pendingSteps) > 0:
		step := f.pendingSteps[0]
		f.pendingSteps = f.pendingSteps[1:]
		step()
	case len(f.members) > maxFamilySize && len(f.pendingSteps) == 0:
		f.deleteMember(pick(random, f.members[:len(f.members)-1]))
	case choice < 3:
		generation := pick(random, []uint64{m.getHead(), pick(random, m.listRetained())})
		fork := &pb.ForkWorkspace{Source: m.name, Generation: generation, Name: fmt.Sprint("f", m.GetIndex()), WorkspaceId: statetest.NewID()}
		f.addMember(m.Accept(statetest.NewCommand(fork)), m.history[generation].tree)
		m.outcomes[fmt.Sprint("fork with ", m.CountBases(fork.WorkspaceId), " bases")]++
	case choice < 5:
		f.startCommitToFork(m, pick(random, m.listRetained()))
	case choice < 7 && len(m.queue) == 0:
		m.restore(pick(random, m.listRetained()))
	case choice < 9 && len(f.deletedIDs) > 0 && f.collectDepth < 2:
		deleted := f.template
		deleted.workspaceID = pick(random, f.deletedIDs)
		f.collectDepth++
		deleted.collect()
		f.collectDepth--
	case choice < 11 && f.collectDepth < 2:
		f.collectDepth++
		m.collect()
		f.collectDepth--
	default:
		m.runOwnStep()
	}
}

// checkNothingLeaks deletes the members one by one, with a collection of everything after each.
func (f *modelFamily) checkNothingLeaks() {
	c := f.template.Cluster
	for _, step := range f.pendingSteps {
		step()
	}
	for len(f.members) > 0 {
		f.deleteMember(pick(f.template.random, f.members))
		c.Advance(time.Minute)
		_, err := gc.New(1, c, c, c).Collect(c.T.Context(), "")
		require.NoError(c.T, err)
		f.checkReads()
	}
	for range 6 {
		c.Accept(statetest.NewCommand(&pb.RenewSession{ObservedIndex: c.GetIndex()}))
		c.Advance(time.Hour)
	}
	c.Advance(8 * 24 * time.Hour) // It ends the tombstones.
	require.Subset(c.T, []string{"G", "w", "E", "U", "S", "A"}, slices.Collect(maps.Keys(c.CountRecords())))
}

func TestRandomForkFamiliesMatchTheModel(t *testing.T) {
	integration.RequireTag(t)
	t.Parallel()
	outcomes := map[string]int{}
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			f, c := &modelFamily{}, statetest.New(t)
			f.template = model{Cluster: c, family: f, random: rand.New(rand.NewPCG(seed, 1)), contents: map[chunk.Hash][]byte{}, outcomes: outcomes}
			c.Configure(modelRetention, 24*time.Hour)
			delta, tree := statetest.NewDelta("a/", "a/b=1", "b=2"), manifest.Tree{}
			for _, change := range delta.Changes {
				entry, err := manifest.FromProto(change.Entry)
				require.NoError(t, err)
				tree = tree.Apply([]manifest.Entry{entry})
			}
			for _, content := range []string{"1", "2"} {
				f.template.contents[chunk.ComputeHash([]byte(content))] = []byte(content)
			}
			f.addMember(c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "w", WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: delta}})), tree)
			for range 700 {
				f.runStep()
			}
			if seed < prefetchedSeedCount {
				checkRandomBatches(c, seed)
			}
			f.checkNothingLeaks()
		})
	}
	t.Log(outcomes)
	for _, outcome := range []string{"fork with 1 bases", "fork with 4 bases", "commit to fork", "restore", "collection", "staged accepted", "direct conflict"} {
		require.Positive(t, outcomes[outcome], outcome)
	}
}

func TestForkWritesTheSameRecordsWhateverTheSizeOfItsSource(t *testing.T) {
	t.Parallel()
	var counts [2][2]int
	for index, fileCount := range []int{20, 20_000} {
		c := statetest.New(t)
		c.Create("w", listFiles(fileCount, 10)...)
		var result *pb.Result
		counts[index], result = countAccesses(c, statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Name: "f", WorkspaceId: statetest.NewID()}))
		require.EqualValues(t, 1, result.Generation.GetGeneration())
	}
	require.Equal(t, counts[0], counts[1])
}

func TestInheritedDirectoryIsRemovedOnlyWithAllItsChildren(t *testing.T) {
	t.Parallel()
	c := statetest.New(t)
	texts, deletions := []string{"d/"}, []string{}
	for index := range 20_000 {
		texts, deletions = append(texts, fmt.Sprintf("d/%05d=", index)), append(deletions, fmt.Sprintf("-d/%05d", index))
	}
	c.Create("w", texts...)
	forkID := c.Fork("w", 0, "f")
	c.Commit("w", statetest.NewDelta(deletions[0], "d/later1=", "d/later2="))
	for batch := range slices.Chunk(deletions[1:], manifest.MaxBatchChanges) {
		c.Commit("f", statetest.NewDelta(batch...))
	}
	mount := c.Open("f", 0)
	requireCode(t, apierror.InvalidArgument, c.Apply(mount.NewCommit(statetest.NewDelta("-d"))))
	_, err := gc.New(1, c, c, c).CollectWorkspace(t.Context(), id.Workspace(forkID))
	require.NoError(t, err)
	for command, isInProgress := mount.NewCommit(statetest.NewDelta("-d", deletions[0])), true; isInProgress; {
		counts, result := countAccesses(c, command)
		require.Nil(t, result.Error)
		require.Less(t, counts[0], len(texts)/2, "the work of one entry")
		isInProgress = result.InProgress
	}
	actual, err := c.ReadTexts(forkID, 0, 0)
	require.NoError(t, err)
	require.Empty(t, actual)
}

func TestCommitToForkIsValidatedAgainstItsParent(t *testing.T) {
	for name, texts := range map[string][]string{"child left": {"-d"}, "no parent": {"e/x=1"}, "parent is a file": {"a/x=1"}, "unknown chunk": {"b=2"}} {
		t.Run(name, func(t *testing.T) {
			c := statetest.New(t)
			parentID, stageID, workspaceID, delta := c.Create("w", "a=1", "d/", "d/x=1"), statetest.NewID(), statetest.NewID(), statetest.NewDelta(texts...)
			if name == "unknown chunk" {
				delta.InlineChunks = nil
			}
			first := &pb.StageDelta{StageId: stageID, WorkspaceId: workspaceID, ParentId: parentID, ParentGeneration: 1, ParentKeyedDigest: make([]byte, 32)}
			requireCode(t, apierror.NotFound, c.Apply(statetest.NewCommand(first)))
			log, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "w"})
			require.NoError(t, err)
			first.ParentKeyedDigest = log.Generations[0].KeyedDigest
			c.Accept(statetest.NewCommand(first))
			result := c.Apply(statetest.NewCommand(&pb.StageDelta{StageId: stageID, BatchIndex: 1, WorkspaceId: workspaceID, Delta: delta}))
			if result.Error == nil {
				result = c.Apply(statetest.NewCommand(&pb.CreateWorkspace{Name: "f", WorkspaceId: workspaceID, Payload: &pb.Payload{StageId: stageID, BatchCount: 2}}))
			}
			requireCode(t, apierror.InvalidArgument, result)
			c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "w"}))
			c.Advance(time.Second)
			require.Zero(t, c.CountRecords()["b"])
		})
	}
}

func TestGlobPreconditionCoversAnInheritedDirectory(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a/", "a/x=1", "b/", "b/x=1")
	c.Fork("w", 0, "f")
	mount := c.Open("f", 0)
	c.Commit("w", statetest.NewDelta("b/x=2"))
	c.Commit("f", statetest.NewDelta("a/x=2"))
	for _, test := range []struct {
		glob     string
		expected apierror.Code
	}{{"a*", apierror.Conflict}, {"b*", ""}} {
		command := mount.NewCommit(statetest.NewDelta("c=1"))
		command.GetCommit().Preconditions = []*pb.Precondition{{Glob: test.glob}}
		requireCode(t, test.expected, c.Apply(command))
	}
}
