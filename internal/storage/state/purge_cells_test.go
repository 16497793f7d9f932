package state_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// The model gives each commit a unique token. Its workspaces are forked and merged within and across three cells, each of which can lose its history.

type cellWorkspace struct {
	id, sourceID []byte
	source       string
	isLive       bool
	// generations has the tokens of each, from generation 1 on.
	generations [][]string
}

type modelCell struct {
	*statetest.Cluster
	index      int
	workspaces map[string]cellWorkspace
	stageIDs   [][]byte
	// A loss returns to savedRecords and savedWorkspaces, and adds to lostNames.
	savedRecords    map[string]string
	savedWorkspaces map[string]cellWorkspace
	lostNames       []string
}

type cellsModel struct {
	t      *testing.T
	random *rand.Rand
	cells  []*modelCell
	// ownTokens has the tokens that the workspaces of each name have introduced.
	ownTokens                    map[string][]string
	nameCount, checkedTokenCount int
}

func (c *modelCell) getPrefix() string { return []string{"", "one/", "two/"}[c.index] }

func (m *cellsModel) pickCell() *modelCell { return m.cells[m.random.IntN(len(m.cells))] }

// pickLive returns an empty name if the cell that it picks has no live workspace. It prefers recent ones.
func (m *cellsModel) pickLive() (*modelCell, string, cellWorkspace) {
	c := m.pickCell()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(c.workspaces)), func(name string) bool { return !c.workspaces[name].isLive })
	if len(names) == 0 {
		return c, "", cellWorkspace{}
	}
	name := names[max(m.random.IntN(len(names)), m.random.IntN(len(names)))]
	return c, name, c.workspaces[name]
}

func (m *cellsModel) newName(prefix string) string {
	m.nameCount++
	return fmt.Sprintf("%s%04d", prefix, m.nameCount)
}

func (w cellWorkspace) getHead() []string { return w.generations[len(w.generations)-1] }

func newTokenDelta(tokens []string) *pb.Delta {
	var texts []string
	for _, token := range tokens {
		texts = append(texts, getTokenPath(token)+"="+token)
	}
	return statetest.NewDelta(texts...)
}

// createWorkspace reuses the name of a lost workspace, if there is one.
func (m *cellsModel) createWorkspace() {
	c := m.pickCell()
	name := m.newName(c.getPrefix() + "w")
	if count := len(c.lostNames); count > 0 {
		name, c.lostNames = c.lostNames[count-1], c.lostNames[:count-1]
	}
	create := &pb.CreateWorkspace{Name: name, WorkspaceId: id.NewWorkspace(c.index).Bytes(), Source: &pb.CreationSource{}}
	c.Accept(statetest.NewCommand(create))
	c.workspaces[name] = cellWorkspace{id: create.WorkspaceId, isLive: true, generations: [][]string{nil}}
}

func (m *cellsModel) commitToken() {
	c, name, workspace := m.pickLive()
	if name == "" {
		return
	}
	token := m.newName("token")
	tokens, texts := []string{token}, []string{getTokenPath(token) + "=" + token}
	for _, inherited := range workspace.getHead() {
		if m.random.IntN(3) == 0 {
			texts = append(texts, "-"+getTokenPath(inherited))
		} else {
			tokens = append(tokens, inherited)
		}
	}
	c.Commit(name, statetest.NewDelta(texts...))
	workspace.generations = append(slices.Clip(workspace.generations), tokens)
	c.workspaces[name], m.ownTokens[name] = workspace, append(m.ownTokens[name], token)
}

// forkWorkspace leaves some forks into another cell unfinished.
func (m *cellsModel) forkWorkspace() {
	c, sourceName, source := m.pickLive()
	if sourceName == "" {
		return
	}
	target := m.pickCell()
	name := m.newName(target.getPrefix() + "w")
	fork := cellWorkspace{id: id.NewWorkspace(target.index).Bytes(), isLive: true, generations: [][]string{source.getHead()}}
	if target == c {
		c.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: sourceName, Name: name, WorkspaceId: fork.id}))
		fork.source, fork.sourceID = sourceName, source.id
		c.workspaces[name] = fork
		return
	}
	origin := &pb.CreationSource{
		WorkspaceId: source.id, Generation: uint64(len(source.generations)), Name: sourceName, ClusterEpoch: getPurgeCounter(m.t, c.Cluster).ClusterEpoch,
	}
	ancestors, err := c.GetView().ListAncestors(origin)
	require.NoError(m.t, err)
	origin.Ancestors = ancestors.Ancestors
	if delta := newTokenDelta(source.getHead()); m.random.IntN(4) == 0 {
		target.stageIDs = append(target.stageIDs, statetest.NewID())
		target.Accept(statetest.NewCommand(&pb.StageDelta{StageId: target.stageIDs[len(target.stageIDs)-1], WorkspaceId: fork.id, Delta: delta, Source: origin}))
	} else {
		target.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: name, WorkspaceId: fork.id, Payload: &pb.Payload{Delta: delta}, Source: origin, IsFork: true}))
		target.workspaces[name] = fork
	}
}

// failMerge stages a fork's content in its source, and publishes nothing.
func (m *cellsModel) failMerge() {
	c, _, fork := m.pickLive()
	if source := c.workspaces[fork.source]; !source.isLive || !slices.Equal(source.id, fork.sourceID) {
		return
	}
	mountID := statetest.NewID()
	c.Accept(statetest.NewCommand(&pb.OpenMount{MountId: mountID, Workspace: fork.source, MergedForkId: fork.id}))
	stage := &pb.StageDelta{StageId: statetest.NewID(), MountId: mountID, WorkspaceId: fork.sourceID, Delta: newTokenDelta(fork.getHead())}
	c.Accept(statetest.NewCommand(stage))
	c.Accept(statetest.NewCommand(&pb.AbortStage{StageId: stage.StageId}))
	c.Accept(statetest.NewCommand(&pb.CloseMounts{MountIds: [][]byte{mountID}}))
}

func (m *cellsModel) deleteWorkspace() {
	if c, name, workspace := m.pickLive(); name != "" {
		deleteWorkspace(c.Cluster, name)
		workspace.isLive = false
		c.workspaces[name] = workspace
	}
}

func (m *cellsModel) advanceClock() {
	c := m.pickCell()
	c.Advance([]time.Duration{time.Minute, 2 * time.Hour, 8 * 24 * time.Hour}[m.random.IntN(3)])
	_, err := gc.New(1, c, c, c).Collect(m.t.Context(), "")
	require.NoError(m.t, err)
}

func (m *cellsModel) loseHistory() { m.pickCell().saveOrLose(m.t) }

// saveOrLose alternately saves the state, and returns to it.
func (c *modelCell) saveOrLose(t *testing.T) {
	if c.savedRecords == nil {
		c.savedRecords, c.savedWorkspaces = c.ReadRecords(), maps.Clone(c.workspaces)
		return
	}
	require.NoError(t, c.DB.DeleteRange([]byte("s"), []byte("t"), pebble.NoSync))
	for key, value := range c.savedRecords {
		require.NoError(t, c.DB.Set([]byte(key), []byte(value), pebble.NoSync))
	}
	c.Restart()
	applyFence(t, c.Cluster)
	for _, name := range slices.Sorted(maps.Keys(c.workspaces)) {
		if _, isSaved := c.savedWorkspaces[name]; !isSaved {
			c.lostNames = append(c.lostNames, name)
		}
	}
	c.savedRecords, c.workspaces = nil, c.savedWorkspaces
}

func (c *modelCell) abortStages() {
	for _, stageID := range c.stageIDs {
		c.Accept(statetest.NewCommand(&pb.AbortStage{StageId: stageID}))
	}
}

// applyPlan ends the unfinished forks if one of them makes the purge busy.
func (c *modelCell) applyPlan(planPurge func() (*pb.PurgePlan, error)) *pb.PurgePlan {
	for attemptCount := 0; ; attemptCount++ {
		plan, err := planPurge()
		require.NoError(c.T, err)
		if plan.Operation == nil {
			return plan
		}
		refusal := c.Apply(statetest.NewCommand(plan.Operation)).Error
		if refusal == nil {
			return plan
		}
		require.Zero(c.T, attemptCount, refusal)
		require.Contains(c.T, refusal.Message, "is being forked")
		c.abortStages()
	}
}

func (c *modelCell) purgeLocally(name string, before uint64) *pb.PurgePlan {
	if workspace := c.workspaces[name]; before == 0 {
		workspace.isLive = false
		c.workspaces[name] = workspace
	}
	return c.applyPlan(func() (*pb.PurgePlan, error) {
		return c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: name, BeforeGeneration: before, Delete: before == 0})
	})
}

// sendPurge does what an executor does for one call, and clears whatever that lists. It reports whether nothing remained.
func (m *cellsModel) sendPurge(home *modelCell, name string, before uint64) (isDone bool) {
	plan := home.purgeLocally(name, before)
	isDone = true
	for _, c := range m.cells {
		isDone = m.clearHolders(c, c == home, plan) && isDone
	}
	return isDone
}

func (m *cellsModel) clearHolders(c *modelCell, isHome bool, plan *pb.PurgePlan) (isDone bool) {
	if !isHome {
		c.applyPlan(func() (*pb.PurgePlan, error) { return c.GetView().PlanRemotePurge(plan.RemotePurge) })
	}
	holders, err := c.GetView().ListContentHolders(plan.WorkspaceId, plan.RemotePurge.ClusterEpoch)
	require.NoError(m.t, err)
	isDone = len(holders.Forks)+len(holders.UnknownOrigins) == 0 && !holders.HasLostHistory && holders.StorageIndex <= c.GetIndex()
	for _, name := range holders.Forks {
		if _, isKnown := c.workspaces[name]; isKnown {
			c.purgeLocally(name, 0)
		} else {
			c.abortStages()
		}
	}
	if holders.HasLostHistory {
		discardLostHistory(m.t, c.Cluster)
	}
	c.Advance(time.Second) // A Tick removes the aborted forks.
	finishErasures(m.t, c.Cluster)
	return isDone
}

func (m *cellsModel) purgeWorkspace() {
	c, name, workspace := m.pickLive()
	if name == "" {
		return
	}
	before, tokens := uint64(0), m.ownTokens[name]
	if m.random.IntN(2) == 0 {
		before = uint64(len(workspace.generations))
		tokens = slices.DeleteFunc(slices.Clone(tokens), func(token string) bool {
			return slices.Contains(workspace.getHead(), token) || !slices.Contains(slices.Concat(workspace.generations...), token)
		})
	}
	for repeatCount := 0; !m.sendPurge(c, name, before); repeatCount++ {
		require.Less(m.t, repeatCount, 20, "remaining is never empty")
		if !c.workspaces[name].isLive { // A fork can be its own holder.
			before = 0
		}
	}
	for _, cell := range m.cells {
		stored := strings.Join(slices.Collect(maps.Values(cell.ReadRecords())), " ")
		for _, token := range tokens {
			m.checkedTokenCount++
			require.False(m.t, strings.Contains(stored, token), "cell %d has %s of %s, before %d", cell.index, token, name, before)
		}
	}
}

func newCellsModel(t *testing.T, seed uint64) *cellsModel {
	m := &cellsModel{t: t, random: rand.New(rand.NewPCG(seed, 7)), ownTokens: map[string][]string{}}
	for index := range 3 {
		c := &modelCell{Cluster: statetest.NewInCell(t, index), index: index, workspaces: map[string]cellWorkspace{}}
		if c.Configure(time.Hour, 24*time.Hour); index > 0 {
			c.Accept(statetest.NewCommand(&pb.SetMapEpoch{}))
			c.Accept(statetest.NewCommand(&pb.ClaimNamespace{Name: strings.TrimSuffix(c.getPrefix(), "/")}))
		}
		m.cells = append(m.cells, c)
	}
	return m
}

func TestPurgeAfterALossListsOnlyTheEarlierForksInAnotherCell(t *testing.T) {
	m := newCellsModel(t, 0)
	home, other := m.cells[0], m.cells[1]
	sourceID := home.Create("source", "a=secret")
	forkHead := func(name string) {
		origin := &pb.CreationSource{WorkspaceId: sourceID, Generation: 2, Name: "source", ClusterEpoch: getPurgeCounter(t, home.Cluster).ClusterEpoch}
		other.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: name, WorkspaceId: id.NewWorkspace(1).Bytes(), Source: origin, IsFork: true}))
	}
	listForks := func(before uint64) []string {
		plan := home.purgeLocally("source", before)
		other.applyPlan(func() (*pb.PurgePlan, error) { return other.GetView().PlanRemotePurge(plan.RemotePurge) })
		finishErasures(t, other.Cluster)
		holders, err := other.GetView().ListContentHolders(sourceID, plan.RemotePurge.ClusterEpoch)
		require.NoError(t, err)
		require.LessOrEqual(t, holders.StorageIndex, other.GetIndex(), "the erasure is finished")
		return holders.Forks
	}
	home.saveOrLose(t)
	home.Commit("source", statetest.NewDelta("b=1"))
	forkHead("one/previous")
	require.Empty(t, listForks(2))
	home.saveOrLose(t)
	home.Commit("source", statetest.NewDelta("-a"))
	forkHead("one/later")
	require.Equal(t, []string{"one/previous"}, listForks(2))

	// The other cell remembers a purge that the source's cell loses.
	home.saveOrLose(t)
	require.Len(t, listForks(0), 2)
	other.purgeLocally("one/previous", 0)
	other.purgeLocally("one/later", 0)
	finishErasures(t, other.Cluster)
	home.saveOrLose(t)
	require.Empty(t, listForks(1))
}

func TestEmptyRemainingMeansThatNoCellHasTheContent(t *testing.T) {
	for seed := range uint64(*purgeSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newCellsModel(t, seed)
			steps := slices.Concat(slices.Repeat([]func(){m.commitToken, m.commitToken, m.forkWorkspace}, 3), []func(){
				m.createWorkspace, m.createWorkspace, m.failMerge, m.failMerge, m.deleteWorkspace, m.advanceClock, m.loseHistory, m.loseHistory, m.purgeWorkspace,
			})
			for step := 0; step < 200 || m.checkedTokenCount == 0; step++ {
				steps[m.random.IntN(len(steps))]()
			}
		})
	}
}

func TestRepeatAtVersion5ErasesTheFailedMergeOfAPurgedFork(t *testing.T) {
	c := &modelCell{Cluster: statetest.NewAtVersion(t, format.StateVersion4), workspaces: map[string]cellWorkspace{}}
	sourceID := c.Create("source", "a=1")
	c.Fork("source", 1, "fork")
	plan := c.purgeLocally("fork", 0)
	require.Empty(t, plan.Operation.Copies)
	c.Advance(time.Second)
	finishErasures(t, c.Cluster)
	require.Nil(t, c.purgeLocally("fork", 0).Operation)

	c.RaiseFormatVersion()
	copies := c.purgeLocally("fork", 0).Operation.GetCopies()
	require.Len(t, copies, 1)
	require.Equal(t, sourceID, copies[0].WorkspaceId)
}

func TestTagOfADeletedWorkspaceCanBeDeletedForItsPurge(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a=1")
	require.NoError(t, applyOperation(c, &pb.SetTag{Workspace: "w", Name: "first"}))
	deleteWorkspace(c, "w")
	plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", Delete: true})
	require.NoError(t, err)
	require.ErrorContains(t, applyOperation(c, plan.Operation), `tag "first" holds`)
	require.ErrorContains(t, applyOperation(c, &pb.SetTag{Workspace: "w", Name: "second"}), "was deleted")
	require.ErrorContains(t, applyOperation(c, &pb.SetTag{Workspace: "w", Name: "second", Delete: true}), "was deleted")
	require.NoError(t, applyOperation(c, &pb.SetTag{Workspace: "w", Name: "first", Delete: true}))
	require.NoError(t, applyOperation(c, plan.Operation))
}
