package state_test

import (
	"bytes"
	"cmp"
	"flag"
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
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// The model gives each commit a unique token, and knows which workspace introduced it. A fork stores it under another chunk hash too.

// A modelWorkspace has what no loss changes.
type modelWorkspace struct {
	id, rootID       []byte
	parent           *modelWorkspace
	parentGeneration uint64
	ownTokens        []string
	lastName         string
	isLegacy         bool
}

// A modelHistory has what a loss takes back.
type modelHistory struct {
	name   string
	isLive bool
	// generations has the tokens of each, from generation 1 on.
	generations [][]string
}

type modelCacheEntry struct {
	workspace  *modelWorkspace
	generation *pb.CachedGeneration
	tokens     []string
	// name is the one under which the executor has mounted the workspace.
	name string
}

type modelExecutor struct {
	name    string
	isDown  bool
	counter *pb.PurgeCounter
	cache   []modelCacheEntry
}

type purgeModel struct {
	*statetest.Cluster
	t          *testing.T
	random     *rand.Rand
	workspaces []*modelWorkspace
	histories  map[*modelWorkspace]modelHistory
	executors  []*modelExecutor
	// A loss returns to savedRecords and savedHistories.
	savedRecords                     map[string]string
	savedHistories                   map[*modelWorkspace]modelHistory
	isUpgraded, hasLoss, hasDeclared bool
	nameCount, checkedTokenCount     int
}

func (m *purgeModel) newName(prefix string) string {
	m.nameCount++
	return fmt.Sprintf("%s%04d", prefix, m.nameCount)
}

// pickWorkspace returns nil if it picks one that storage has lost or whose liveness differs. It prefers recent ones, which makes chains long.
func (m *purgeModel) pickWorkspace(isLive bool) (*modelWorkspace, modelHistory) {
	count := len(m.workspaces)
	workspace := m.workspaces[max(m.random.IntN(count), m.random.IntN(count), m.random.IntN(count))]
	if history, isKnown := m.histories[workspace]; isKnown && history.isLive == isLive {
		return workspace, history
	}
	return nil, modelHistory{}
}

func (m *purgeModel) addWorkspace(result *pb.Result, parent *modelWorkspace, parentGeneration uint64, tokens []string) {
	info := result.Workspace
	workspace := &modelWorkspace{
		id: info.Id, rootID: info.RootId, parent: parent, parentGeneration: parentGeneration, lastName: info.Name, isLegacy: !m.isUpgraded,
	}
	m.workspaces, m.histories[workspace] = append(m.workspaces, workspace), modelHistory{info.Name, true, [][]string{tokens}}
}

func getTokenPath(token string) string { return strings.TrimPrefix(token, "token") }

func (m *purgeModel) createWorkspace() {
	m.addWorkspace(m.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: m.newName("w"), WorkspaceId: statetest.NewID()})), nil, 0, nil)
}

func (m *purgeModel) commitToken() {
	workspace, history := m.pickWorkspace(true)
	if workspace == nil {
		return
	}
	token := m.newName("token")
	tokens, texts := []string{token}, []string{getTokenPath(token) + "=" + token}
	for _, inherited := range history.generations[len(history.generations)-1] {
		if m.random.IntN(3) == 0 {
			texts = append(texts, "-"+getTokenPath(inherited))
		} else if tokens = append(tokens, inherited); m.random.IntN(3) == 0 {
			texts = append(texts, fmt.Sprintf("%s=%s, edited at %d", getTokenPath(inherited), inherited, m.nameCount))
		}
	}
	m.Commit(history.name, statetest.NewDelta(texts...))
	history.generations = append(slices.Clip(history.generations), tokens)
	workspace.ownTokens, m.histories[workspace] = append(workspace.ownTokens, token), history
}

func (m *purgeModel) forkWorkspace() {
	if source, history := m.pickWorkspace(true); source != nil {
		result := m.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: history.name, Name: m.newName("w"), WorkspaceId: statetest.NewID()}))
		m.addWorkspace(result, source, uint64(len(history.generations)), history.generations[len(history.generations)-1])
	}
}

// commitToFork saves a cached generation, which storage may have collected or lost, as a current or an earlier executor does.
func (m *purgeModel) commitToFork() {
	executor := m.executors[m.random.IntN(len(m.executors))]
	if executor.isDown || len(executor.cache) == 0 {
		return
	}
	entry := executor.cache[m.random.IntN(len(executor.cache))]
	var texts []string
	for _, token := range entry.tokens {
		texts = append(texts, getTokenPath(token)+"="+token)
	}
	create := &pb.CreateWorkspace{Name: m.newName("w"), WorkspaceId: statetest.NewID(), Payload: &pb.Payload{Delta: statetest.NewDelta(texts...)}}
	if source := entry.workspace; m.random.IntN(4) > 0 {
		create.Source = &pb.CreationSource{WorkspaceId: source.id, Generation: entry.generation.Generation, Name: entry.name, RootId: source.rootID}
	}
	m.addWorkspace(m.Accept(statetest.NewCommand(create)), entry.workspace, entry.generation.Generation, entry.tokens)
	fork := m.workspaces[len(m.workspaces)-1]
	if fork.isLegacy = fork.isLegacy || create.Source == nil; m.hasLoss {
		fork.parentGeneration = 1
	}
}

func (m *purgeModel) getName(workspace *modelWorkspace) string {
	return cmp.Or(m.histories[workspace].name, workspace.lastName)
}

func (m *purgeModel) cacheHead() {
	workspace, history := m.pickWorkspace(true)
	executor := m.executors[m.random.IntN(len(m.executors))]
	if workspace == nil || executor.isDown {
		return
	}
	log, err := m.GetView().ReadLog(&pb.ReadLogRequest{Workspace: history.name, Limit: 1})
	require.NoError(m.t, err)
	head := &pb.CachedGeneration{WorkspaceId: workspace.id, Generation: log.Generations[0].Generation, Digest: log.Generations[0].Digest}
	executor.cache = append(executor.cache, modelCacheEntry{workspace, head, history.generations[head.Generation-1], history.name})
	m.renewSession(executor)
}

func (m *purgeModel) renewSession(executor *modelExecutor) {
	command := statetest.NewCommand(&pb.RenewSession{Erasure: &pb.ErasureProgress{Counter: executor.counter}})
	command.Session = executor.name
	m.Accept(command)
}

func (m *purgeModel) deleteWorkspace() {
	if workspace, history := m.pickWorkspace(true); workspace != nil {
		deleteWorkspace(m.Cluster, history.name)
		m.histories[workspace] = modelHistory{history.name, false, history.generations}
	}
}

func (m *purgeModel) renameWorkspace() {
	workspace, history := m.pickWorkspace(false)
	name := m.newName("w")
	if workspace != nil && m.Apply(statetest.NewCommand(&pb.UndeleteWorkspace{Workspace: history.name, NewName: name})).Error == nil {
		workspace.lastName, m.histories[workspace] = name, modelHistory{name, true, history.generations}
	}
}

func (m *purgeModel) advanceClock() {
	m.Advance([]time.Duration{time.Minute, 2 * time.Hour, 8 * 24 * time.Hour}[m.random.IntN(3)])
	_, err := gc.New(1, m.Cluster, m.Cluster, m.Cluster).Collect(m.t.Context(), "")
	require.NoError(m.t, err)
}

// loseHistory alternately saves the state, and returns to it as declare-lost does.
func (m *purgeModel) loseHistory() {
	if m.savedRecords == nil {
		m.savedRecords, m.savedHistories = m.ReadRecords(), maps.Clone(m.histories)
		return
	}
	require.NoError(m.t, m.DB.DeleteRange([]byte("s"), []byte("t"), pebble.NoSync))
	for key, value := range m.savedRecords {
		require.NoError(m.t, m.DB.Set([]byte(key), []byte(value), pebble.NoSync))
	}
	m.Restart()
	m.Advance(time.Second)
	batch := m.DB.NewIndexedBatch()
	defer batch.Close()
	require.NoError(m.t, m.Machine.FenceHoldings(batch, m.GetIndex(), m.random.Uint64()))
	require.NoError(m.t, batch.Commit(pebble.NoSync))
	m.savedRecords, m.histories, m.hasLoss = nil, m.savedHistories, true
}

// pollPurges does what an executor's eraser does.
func (m *purgeModel) pollPurges(executor *modelExecutor) {
	getCacheID := func(entry modelCacheEntry) []byte {
		return []byte(cmp.Or(string(entry.workspace.rootID), string(entry.workspace.id)))
	}
	request := &pb.ListCachePurgesRequest{Counter: getPurgeCounter(m.t, m.Cluster)}
	if bytes.Equal(request.Counter.ClusterEpoch, executor.counter.GetClusterEpoch()) {
		request.AfterIndex = executor.counter.GetPurgeIndex()
	}
	for _, entry := range executor.cache {
		request.CacheIds = append(request.CacheIds, getCacheID(entry))
	}
	response, err := m.GetView().ListCachePurges(request)
	require.NoError(m.t, err)
	for _, purge := range response.Purges {
		executor.cache = slices.DeleteFunc(executor.cache, func(entry modelCacheEntry) bool {
			isEntry := func(cacheID []byte) bool { return bytes.Equal(cacheID, getCacheID(entry)) }
			checked, err := m.GetView().CheckGenerations(&pb.CheckGenerationsRequest{Generations: []*pb.CachedGeneration{entry.generation}})
			require.NoError(m.t, err)
			return slices.ContainsFunc(slices.Concat(purge.CacheIds, response.UnknownCacheIds), isEntry) &&
				checked.Statuses[0] == pb.GenerationStatus_GENERATION_STATUS_DROPPED
		})
	}
	executor.counter = request.Counter
	m.renewSession(executor)
}

// declareTrueOrigins names, for each workspace whose source storage may not know, every ancestor that it can.
func (m *purgeModel) declareTrueOrigins() {
	records := m.ReadRecords()
	var origins []*pb.NamedOrigin
	isUncertain := map[*modelWorkspace]bool{}
	for _, workspace := range m.workspaces {
		isUncertain[workspace] = workspace.isLegacy || isUncertain[workspace.parent] || !m.histories[workspace].isLive
		if _, isRecorded := records["sF"+string(workspace.id)]; !isRecorded || !isUncertain[workspace] {
			continue
		}
		for child := workspace; child.parent != nil; child = child.parent {
			origin := &pb.NamedOrigin{Workspace: id.Workspace(workspace.id).String(), Source: m.getName(child.parent), Generation: child.parentGeneration}
			if records["sD"+origin.Source] != "" {
				origins = append(origins, origin)
			}
			if _, isRecorded := records["sF"+string(child.parent.id)]; isRecorded {
				origins = append(origins, &pb.NamedOrigin{Workspace: origin.Workspace, Source: id.Workspace(child.parent.id).String(), Generation: origin.Generation})
			}
		}
	}
	declareOrigins(m.t, m.Cluster, origins...)
	m.hasDeclared = true
}

// repeatPurge sends a purge once. If remaining is empty, it checks that nothing has the purged tokens, and returns nil.
func (m *purgeModel) repeatPurge(workspace *modelWorkspace, before uint64) *state.ContentHolders {
	history, isKnown := m.histories[workspace]
	plan, result := applyPurge(m.t, m.Cluster, m.getName(workspace), before)
	requireCode(m.t, "", result)
	if before == 0 && isKnown {
		m.histories[workspace] = modelHistory{history.name, false, history.generations}
	}
	if m.hasDeclared && !bytes.Equal(plan.WorkspaceId, workspace.id) {
		m.declareTrueOrigins() // The earlier declaration could not name this source.
	}
	holders, err := m.GetView().ListContentHolders(plan.WorkspaceId, nil)
	require.NoError(m.t, err)
	if len(slices.Concat(holders.Forks, holders.UnknownOrigins, holders.Executors, holders.Checkpoints)) > 0 ||
		holders.HasUnknownExecutors || holders.HasLostHistory || holders.StorageIndex > m.GetIndex() {
		return &holders
	}
	stored := strings.Join(slices.Collect(maps.Values(m.ReadRecords())), " ")
	for _, token := range workspace.ownTokens {
		if before > 0 && slices.Contains(slices.Concat(history.generations[before-1:]...), token) {
			continue
		}
		m.checkedTokenCount++
		require.False(m.t, strings.Contains(stored, token), "storage has %s of %s", token, m.getName(workspace))
		for _, executor := range m.executors {
			for _, entry := range executor.cache {
				require.NotContains(m.t, entry.tokens, token, "%s has cached it from %s in %s", executor.name, m.getName(workspace), m.getName(entry.workspace))
			}
		}
	}
	return nil
}

// purgeWorkspace takes one random step of those that docs/purge.md asks for after each repeat. It gives up early unless mustFinish is set.
func (m *purgeModel) purgeWorkspace(mustFinish bool) {
	workspace, before := m.workspaces[m.random.IntN(len(m.workspaces))], uint64(0)
	if history := m.histories[workspace]; history.isLive && len(history.generations) > 1 && m.random.IntN(3) > 0 {
		before = uint64(len(history.generations))
	}
	for repeatCount := 0; mustFinish || repeatCount < 4; repeatCount++ {
		if !m.histories[workspace].isLive { // A fork can be its own holder.
			before = 0
		}
		holders := m.repeatPurge(workspace, before)
		if holders == nil {
			return
		}
		require.Less(m.t, repeatCount, 500, "remaining stays %+v", holders)
		switch step := m.random.IntN(8); {
		case step == 0 && len(holders.UnknownOrigins) > 0:
			m.declareTrueOrigins()
		case step == 1 && holders.HasLostHistory:
			discardLostHistory(m.t, m.Cluster)
		case step == 2 && holders.HasUnknownExecutors:
			m.Accept(statetest.NewCommand(&pb.ConfirmExecutors{Names: []string{"executor-0", "executor-1", "executor-2"}}))
		case step == 3 && len(holders.Forks) > 0:
			m.removeHolder(holders.Forks[0])
		case step < 6:
			finishErasures(m.t, m.Cluster)
		default:
			for _, executor := range m.executors {
				if slices.Contains(holders.Executors, executor.name) {
					m.pollPurges(executor)
				}
			}
		}
	}
}

func (m *purgeModel) removeHolder(name string) {
	workspace := m.workspaces[slices.IndexFunc(m.workspaces, func(workspace *modelWorkspace) bool { return m.histories[workspace].name == name })]
	history := m.histories[workspace]
	if m.random.IntN(2) == 0 {
		m.repeatPurge(workspace, 0)
		return
	}
	if history.isLive {
		deleteWorkspace(m.Cluster, name)
		m.histories[workspace] = modelHistory{name, false, history.generations}
	}
	m.advanceClock()
}

func TestEmptyRemainingMeansThatNoDescendantOrCacheHasTheContent(t *testing.T) {
	for seed := range uint64(*purgeSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &purgeModel{t: t, random: rand.New(rand.NewPCG(seed, 6)), histories: map[*modelWorkspace]modelHistory{}}
			upgradeStep := 0
			if seed%4 == 0 {
				m.Cluster, upgradeStep = statetest.NewAtVersion(t, format.StateVersion3), 80
			} else {
				m.Cluster = statetest.New(t)
			}
			m.executors = []*modelExecutor{{name: "executor-0"}, {name: "executor-1"}, {name: "executor-2", isDown: true}}
			m.Configure(time.Hour, 24*time.Hour)
			m.createWorkspace()
			steps := slices.Concat(slices.Repeat([]func(){m.commitToken, m.commitToken, m.cacheHead, m.cacheHead, m.forkWorkspace}, 3), []func(){
				m.createWorkspace, m.commitToFork, m.commitToFork, m.deleteWorkspace, m.deleteWorkspace, m.renameWorkspace, m.advanceClock, m.advanceClock,
			})
			for step := range 200 {
				if step == upgradeStep {
					m.RaiseFormatVersion()
					m.isUpgraded, steps = true, append(steps, m.loseHistory, func() { m.purgeWorkspace(false) }, func() { m.purgeWorkspace(true) },
						func() { m.executors[2].isDown = !m.executors[2].isDown })
				}
				steps[m.random.IntN(len(steps))]()
			}
			for attemptCount := 0; attemptCount < 5 || m.checkedTokenCount == 0; attemptCount++ {
				m.purgeWorkspace(true)
			}
		})
	}
}

var purgeSeedCount = flag.Int("purge-seeds", 24, "the number of histories of the purge model")
