package state_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
)

var seedCount = flag.Uint64("seeds", 30, "number of random histories in TestRandomHistoriesMatchTheModel")

const modelRetention = 5 * time.Second

// The model keeps every generation whole, and judges a commit by reading all of the history after its base.
type modelGeneration struct {
	tree manifest.Tree
	// changed has the paths whose content changed, and touched those whose time alone did.
	changed, touched []string
	// outputTime is the newest time of the regenerable files that it saved, or 0.
	outputTime int64
	writer     *modelMount
	// supersededClock is -1 for the head.
	supersededClock int64
	isTagged        bool
}

type modelMount struct {
	statetest.Mount
	isClosed bool
	tree     manifest.Tree
	bases    map[string]uint64
	// isShared has the directories that it created after another commit, whose creation it has not seen.
	isShared map[string]bool
	pending  *modelCommit
}

// getParentBase returns the base of the directory to which entry is added, or 0 if that is new or entry is no addition.
func (m *modelMount) getParentBase(entry manifest.Entry) uint64 {
	parent, _ := manifest.SplitPath(entry.Path)
	if parent == "" || m.tree.Get(entry.Path).Exists() || m.tree.Get(parent).Kind != manifest.Directory {
		return 0
	}
	return cmp.Or(m.bases[parent], m.Generation)
}

type modelCommit struct {
	mount   *modelMount
	changes []manifest.Entry
	// isTimeOnly has the paths of the changes that leave the mount's content as it was.
	isTimeOnly map[string]bool
	command    *pb.Command
	// batches are the StageDelta commands that are not sent yet.
	batches []*pb.Command
	// wasRefusable means that the model refused the commit at some time after it joined the queue.
	wasRefusable bool
	// stepClock is the time of its last step in the queue.
	stepClock int64
}

type model struct {
	*statetest.Cluster
	random      *rand.Rand
	name        string
	workspaceID []byte
	// family is nil for a workspace that is tested alone.
	family *modelFamily
	// history is indexed by generation.
	history      []*modelGeneration
	mounts       []*modelMount
	queue        []*modelCommit
	contents     map[chunk.Hash][]byte
	outcomes     map[string]int
	collectDepth int
}

func (m *model) getHead() uint64 { return uint64(len(m.history) - 1) }

func (m *model) findChange(base uint64, isMatch func(path string, writer *modelMount) bool) bool {
	return slices.ContainsFunc(m.history[base+1:], func(generation *modelGeneration) bool {
		return slices.ContainsFunc(generation.changed, func(path string) bool { return isMatch(path, generation.writer) })
	})
}

// judge returns the changes that take effect, the paths that break rule 1, and whether the commit is accepted.
func (m *model) judge(commit *modelCommit) (effective []manifest.Entry, stalePaths []string, isAccepted bool) {
	head, mount := m.history[m.getHead()].tree, commit.mount
	for _, change := range commit.changes {
		base, old := cmp.Or(mount.bases[change.Path], mount.Generation), head.Get(change.Path)
		isChanged := m.findChange(base, func(path string, _ *modelMount) bool { return path == change.Path })
		isMergedCreation := isChanged && change.Kind == manifest.Directory && !m.history[base].tree.Get(change.Path).Exists() && old.HasSameContent(change)
		switch {
		case m.isOmitted(commit, change):
		case commit.isTimeOnly[change.Path]:
			if entry := m.judgeTime(mount, change, base, isChanged); !entry.Equal(old) {
				effective = append(effective, entry)
			}
		case isMergedCreation:
			effective = append(effective, m.judgeTime(mount, change, base, isChanged))
		case isChanged, mount.isShared[change.Path]:
			stalePaths = append(stalePaths, change.Path)
		default:
			effective = append(effective, m.adjustTime(mount, old, change))
		}
	}
	for _, change := range effective {
		parent, _ := manifest.SplitPath(change.Path)
		base := mount.getParentBase(change)
		isDeleted := func(g *modelGeneration) bool { return g.tree.Get(parent).Kind != manifest.Directory }
		if base != 0 && head.Get(parent).Kind == manifest.Directory && slices.ContainsFunc(m.history[base:], isDeleted) {
			stalePaths = append(stalePaths, parent)
			m.outcomes["recreated parent"]++
		}
	}
	for _, precondition := range commit.command.GetCommit().Preconditions {
		if m.findChange(mount.Generation, func(path string, writer *modelMount) bool {
			return writer != mount && manifest.IsWithin(path, string(precondition.Path))
		}) {
			stalePaths = append(stalePaths, string(precondition.Path))
		}
	}
	return effective, stalePaths, len(stalePaths) == 0 && head.Apply(effective).ValidateSince(head) == nil
}

func (m *model) checkResult(commit *modelCommit, result *pb.Result) {
	effective, stalePaths, isAccepted := m.judge(commit)
	kind := "direct"
	if commit.command.GetCommit().Payload.StageId != nil {
		kind = "staged"
	}
	commit.mount.pending = nil
	if result.Error.GetCode() == string(apierror.UploadExpired) {
		require.True(m.T, kind == "staged" && slices.ContainsFunc(commit.changes, func(change manifest.Entry) bool { return m.isOmitted(commit, change) }))
		m.outcomes["stale stage"]++
		return
	}
	if result.Error != nil {
		require.Equal(m.T, string(apierror.Conflict), result.Error.Code, result.Error.Message)
		require.True(m.T, !isAccepted || commit.wasRefusable, "false conflict: %v", result.Error)
		var reported []string
		for _, conflict := range result.Error.Conflicts {
			reported = append(reported, string(conflict.Path))
			require.Greater(m.T, conflict.Generation, commit.mount.Generation)
			require.True(m.T, slices.ContainsFunc(m.history[conflict.Generation].changed, func(path string) bool {
				return manifest.IsWithin(path, string(conflict.Path))
			}))
		}
		if kind == "direct" {
			require.Subset(m.T, reported, stalePaths)
		}
		m.outcomes[kind+" conflict"]++
		return
	}
	require.True(m.T, isAccepted, "missed a conflict on %q among %v", stalePaths, commit.changes)
	previous := m.history[m.getHead()]
	next := &modelGeneration{tree: previous.tree.Apply(effective), writer: commit.mount, supersededClock: -1}
	saved := slices.DeleteFunc(slices.Clone(commit.changes), func(change manifest.Entry) bool { return m.isOmitted(commit, change) })
	require.Equal(m.T, len(saved) < len(commit.changes), result.Omissions.GetOmitsRegenerable())
	commit.mount.tree = commit.mount.tree.Apply(saved)
	if result.Omissions.GetIsComplete() {
		require.Empty(m.T, effective)
		m.checkInfo(result.Generation, m.getHead(), previous.tree)
		m.outcomes[kind+" omitted"]++
		return
	}
	for _, change := range effective {
		if commit.isTimeOnly[change.Path] {
			next.touched = append(next.touched, change.Path)
			m.outcomes[kind+" time"]++
		} else {
			next.changed = append(next.changed, change.Path)
		}
		if getModelRole(change) == pb.ChangeRole_CHANGE_ROLE_REGENERABLE {
			next.outputTime = max(next.outputTime, change.ModifiedNanos)
		}
	}
	if len(commit.changes) == 0 {
		next.changed = []string{""}
	}
	previous.supersededClock, m.history = m.GetClock(), append(m.history, next)
	m.checkInfo(result.Generation, m.getHead(), next.tree)
	for _, change := range saved {
		if !commit.isTimeOnly[change.Path] {
			commit.mount.bases[change.Path] = m.getHead()
			if commit.mount.isShared[change.Path] = change.HasSameContent(previous.tree.Get(change.Path)); commit.mount.isShared[change.Path] {
				m.outcomes[kind+" merged directory"]++
			}
		}
	}
	m.outcomes[kind+" accepted"]++
	for _, queued := range m.queue {
		_, _, isAccepted := m.judge(queued)
		queued.wasRefusable = queued.wasRefusable || !isAccepted
	}
}

func (m *model) checkInfo(info *pb.GenerationInfo, generation uint64, tree manifest.Tree) {
	require.NoError(m.T, tree.ValidateSince(manifest.Tree{}))
	require.Equal(m.T, []any{generation, tree.PlainDigest(), int64(tree.Len()), tree.TotalBytes()}, []any{
		info.Generation, manifest.Digest(info.Digest), info.EntryCount, info.TotalBytes,
	})
	require.Equal(m.T, tree.ComputeKeyedDigest(statetest.DigestKey), manifest.Digest(info.KeyedDigest))
}

func pick[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// pickPath uses names that sort between a directory and its descendants.
func (m *model) pickPath(tree manifest.Tree) string {
	directories := []string{""}
	for entry := range tree.All() {
		if entry.Kind == manifest.Directory && len(entry.Path) < 6 {
			directories = append(directories, entry.Path)
		}
	}
	return manifest.JoinPath(pick(m.random, directories), pick(m.random, []string{"a", "a.b", "a0", "b", "c", "\xff"}))
}

func (m *model) editTree(tree manifest.Tree) manifest.Tree {
	for range 1 + m.random.IntN(4) {
		path := m.pickPath(tree)
		text := pick(m.random, []string{
			"-" + path, path + "/", path + "/", path + "/", path + "/:700", fmt.Sprintf("%s=%d", path, m.random.IntN(6)), fmt.Sprintf("%s=%d", path, m.random.Int()),
		})
		if m.random.IntN(8) == 0 {
			parent, _ := manifest.SplitPath(path)
			path = manifest.JoinPath(parent, modelOutputName)
			text = fmt.Sprintf("%s=%d", path, m.random.IntN(6))
		}
		entry, content := statetest.ParseEntry(text)
		if content != nil {
			m.contents[entry.Chunks[0]] = content
		}
		if old := tree.Get(path); old.Exists() && m.random.IntN(3) == 0 {
			entry = old
		}
		if entry.Exists() {
			entry.ModifiedNanos = int64(time.Second) * (1 + m.random.Int64N(6))
		}
		tree = replaceEntry(tree, entry)
	}
	return tree
}

// replaceEntry also deletes the descendants of an entry that is no directory.
func replaceEntry(tree manifest.Tree, entry manifest.Entry) manifest.Tree {
	changes := []manifest.Entry{entry}
	if entry.Kind != manifest.Directory {
		for descendant := range tree.Descendants(entry.Path) {
			changes = append(changes, manifest.Entry{Path: descendant.Path})
		}
	}
	return tree.Apply(changes)
}

// buildDelta reuses the chunks of the mount's generation where it can, and sends the others inline or in a pack.
func (m *model) buildDelta(mount *modelMount, changes []manifest.Entry) *pb.Delta {
	delta := &pb.Delta{}
	for _, entry := range changes {
		change := &pb.Change{Entry: entry.ToProto(), BaseGeneration: mount.bases[entry.Path], Role: getModelRole(entry)}
		change.IsTimeOnly, change.ParentBaseGeneration = entry.HasSameContent(mount.tree.Get(entry.Path)), mount.getParentBase(entry)
		delta.Changes = append(delta.Changes, change)
		if entry.Kind != manifest.File {
			continue
		}
		for old := range m.history[mount.Generation].tree.All() {
			if slices.Equal(old.Chunks, entry.Chunks) {
				change.Sources = []*pb.Source{{Generation: mount.Generation, Path: []byte(old.Path)}}
			}
		}
		if change.Sources == nil {
			delta.InlineChunks = append(delta.InlineChunks, &pb.InlineChunk{Hash: entry.Chunks[0][:], Data: chunk.Encode(nil, m.contents[entry.Chunks[0]])})
		}
	}
	if m.random.IntN(2) == 0 {
		return m.MoveToPack(delta)
	}
	return delta
}

func newModelCommit(mount *modelMount, tree manifest.Tree) *modelCommit {
	commit := &modelCommit{mount: mount, changes: manifest.ListChanges(mount.tree, tree), command: mount.NewCommit(nil), isTimeOnly: map[string]bool{}}
	for _, change := range commit.changes {
		commit.isTimeOnly[change.Path] = change.HasSameContent(mount.tree.Get(change.Path))
	}
	return commit
}

func (m *model) startCommit(mount *modelMount) {
	commit := newModelCommit(mount, m.editTree(mount.tree))
	if m.random.IntN(5) == 0 {
		commit.command.GetCommit().Preconditions = []*pb.Precondition{{Path: []byte(pick(m.random, []string{"", m.pickPath(mount.tree), m.pickPath(mount.tree)}))}}
	}
	if len(commit.changes) == 0 || m.random.IntN(2) == 0 {
		m.commitDirect(commit)
	} else {
		m.planBatches(commit, 1+m.random.IntN(2))
	}
}

func (m *model) commitDirect(commit *modelCommit) {
	commit.command.GetCommit().Payload.Delta = m.buildDelta(commit.mount, commit.changes)
	m.abortIdleStages(commit)
	result := m.Step(commit.command)
	m.checkResult(commit, result)
	repeated := m.Step(commit.command)
	repeated.Index = result.Index
	require.True(m.T, proto.Equal(result, repeated))
}

func (m *model) planBatches(commit *modelCommit, batchLength int) {
	mount, payload := commit.mount, commit.command.GetCommit().Payload
	payload.StageId, commit.command.RequestKey = statetest.NewID(), fmt.Sprint(m.GetIndex(), m.random.Int())
	for changes := range slices.Chunk(commit.changes, batchLength) {
		commit.batches = append(commit.batches, statetest.NewCommand(&pb.StageDelta{
			StageId: payload.StageId, BatchIndex: payload.BatchCount, MountId: mount.ID, WorkspaceId: m.workspaceID, Delta: m.buildDelta(mount, changes),
		}))
		payload.BatchCount++
	}
	mount.pending = commit
}

func (m *model) continueCommit(commit *modelCommit) {
	if m.random.IntN(25) == 0 {
		m.Accept(statetest.NewCommand(&pb.AbortStage{StageId: commit.command.GetCommit().Payload.StageId}))
		m.queue, commit.mount.pending = slices.DeleteFunc(m.queue, func(other *modelCommit) bool { return other == commit }), nil
		return
	}
	if len(commit.batches) > 0 {
		count := 1 + m.random.IntN(len(commit.batches))
		for _, batch := range commit.batches[:count] {
			m.Accept(batch)
		}
		m.Accept(commit.batches[0]) // A duplicate.
		commit.batches = commit.batches[count:]
		return
	}
	m.publishBatch(commit)
}

// publishBatch sends the Commit of a complete stage once.
func (m *model) publishBatch(commit *modelCommit) {
	if !slices.Contains(m.queue, commit) {
		_, _, isAccepted := m.judge(commit)
		m.queue, commit.wasRefusable = append(m.queue, commit), !isAccepted
	}
	first, result := m.queue[0], m.Step(commit.command)
	first.stepClock, commit.stepClock = m.GetClock(), m.GetClock()
	if first != commit {
		require.True(m.T, result.InProgress, result.Error)
		m.outcomes["step for another stage"]++
		response, err := m.GetView().LookupRequest(&pb.LookupRequestRequest{Command: first.command})
		require.NoError(m.T, err)
		// A stage that has become stale leaves no result under its key.
		if result = response.Result; result == nil && m.ReadRecords()["sT"+string(first.command.GetCommit().Payload.StageId)] == "" {
			result = m.Step(first.command)
		}
	}
	if result != nil && !result.InProgress {
		m.queue = m.queue[1:]
		m.checkResult(first, result)
	}
}

// isProtected reports whether collection must keep the generation.
func (m *model) isProtected(generation uint64) bool {
	g := m.history[generation]
	return g.supersededClock < 0 || g.supersededClock+int64(modelRetention) > m.GetClock() || g.isTagged || g.writer != nil && !g.writer.isClosed ||
		slices.ContainsFunc(m.mounts, func(mount *modelMount) bool { return mount.Generation == generation })
}

func (m *model) listRetained() (retained []uint64) {
	require.NoError(m.T, m.GetView().VisitGenerations(id.Workspace(m.workspaceID), func(info *pb.GenerationInfo) error {
		retained = append(retained, info.Generation)
		return nil
	}))
	for generation := uint64(1); generation <= m.getHead(); generation++ {
		require.True(m.T, slices.Contains(retained, generation) || !m.isProtected(generation), "generation %d was collected", generation)
	}
	return retained
}

func (m *model) checkDifference(workspaceID []byte, from, to uint64, before, after manifest.Tree) {
	entries, existed, err := m.ReadChanges(workspaceID, from, to)
	require.NoError(m.T, err)
	require.Equal(m.T, manifest.ListChanges(before, after), entries, "from generation %d to %d", from, to)
	for i := range existed {
		require.Equal(m.T, before.Get(entries[i].Path).Exists(), existed[i])
	}
	_, err = m.ReadTexts(workspaceID, from, to)
	require.NoError(m.T, err, "chunks of generation %d", to)
}

func (m *model) checkReads() {
	require.Equal(m.T, m.GetView().MeasureMetadataBytes(m.workspaceID), m.GetView().GetMetadataBytes(m.workspaceID))
	retained := m.listRetained()
	path := m.pickPath(m.history[m.getHead()].tree)
	var expectedLog, actualLog []uint64
	for _, generation := range slices.Backward(retained) {
		from, tree := pick(m.random, retained), m.history[generation].tree
		m.checkDifference(m.workspaceID, 0, generation, manifest.Tree{}, tree)
		m.checkDifference(m.workspaceID, from, generation, m.history[from].tree, tree)
		paths := slices.Concat(m.history[generation].changed, m.history[generation].touched)
		if slices.ContainsFunc(paths, func(changed string) bool { return manifest.IsWithin(changed, path) }) {
			expectedLog = append(expectedLog, generation)
		}
	}
	response, err := m.GetView().ReadLog(&pb.ReadLogRequest{Workspace: m.name, Path: []byte(path)})
	require.NoError(m.T, err)
	for _, info := range response.Generations {
		actualLog = append(actualLog, info.Generation)
	}
	require.Equal(m.T, expectedLog, actualLog, "log of %q", path)
}

// collect runs a pass with other steps, other passes and failures between any two of its steps.
func (m *model) collect() {
	m.collectDepth++
	defer func() { m.collectDepth, m.Intercept = m.collectDepth-1, nil }()
	m.Intercept = func(string) error {
		for m.random.IntN(3) > 0 {
			m.runStep()
		}
		if m.random.IntN(30) == 0 {
			return errors.New("injected failure")
		}
		return nil
	}
	if _, err := gc.New(1, m, m, m).CollectWorkspace(m.T.Context(), id.Workspace(m.workspaceID)); err == nil {
		m.outcomes["collection"]++
	}
	if m.Intercept = nil; m.family == nil {
		m.checkReads()
	} else {
		m.family.checkReads()
	}
}

func (m *model) runStep() {
	if m.family != nil {
		m.family.runStep()
	} else {
		m.runOwnStep()
	}
}

func (m *model) openMount(generation uint64) *modelMount {
	mount := &modelMount{Mount: m.Open(m.name, generation), tree: m.history[generation].tree, bases: map[string]uint64{}, isShared: map[string]bool{}}
	m.mounts = append(m.mounts, mount)
	return mount
}

func (m *model) runOwnStep() {
	switch choice := m.random.IntN(100); {
	case len(m.mounts) < 4:
		generation := pick(m.random, []uint64{m.getHead(), m.getHead(), m.getHead(), pick(m.random, m.listRetained())})
		m.openMount(generation)
	case choice < 84:
		if mount := pick(m.random, m.mounts); mount.pending != nil {
			m.continueCommit(mount.pending)
		} else if choice < 45 {
			m.startCommit(mount)
		} else {
			m.Close(mount.Mount)
			mount.isClosed, m.mounts = true, slices.DeleteFunc(m.mounts, func(other *modelMount) bool { return other == mount })
		}
	case choice < 91:
		m.Advance(3 * time.Second)
	case choice < 93:
		generation := pick(m.random, m.listRetained())
		g := m.history[generation]
		m.Accept(statetest.NewCommand(&pb.SetTag{Workspace: m.name, Name: fmt.Sprint("t", generation), Generation: generation, Delete: g.isTagged}))
		g.isTagged = !g.isTagged
	case choice < 94:
		generation, workspaceID := pick(m.random, m.listRetained()), statetest.NewID()
		result := m.Accept(statetest.NewCommand(&pb.ForkWorkspace{
			Source: m.name, Generation: generation, Name: fmt.Sprint("f", m.GetIndex()), WorkspaceId: workspaceID,
		}))
		m.checkInfo(result.Generation, 1, m.history[generation].tree)
		m.checkDifference(workspaceID, 0, 1, manifest.Tree{}, m.history[generation].tree)
		m.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: result.Workspace.Name}))
	case choice < 96:
		m.Restart()
	case choice < 98 && m.collectDepth < 2:
		m.collect()
	default:
		m.checkReads()
	}
}

// checkNothingLeaks releases every root but the head, and compares the state with the head's size.
func (m *model) checkNothingLeaks() {
	m.Accept(statetest.NewCommand(&pb.RenewSession{ObservedIndex: m.GetIndex()}))
	for generation, g := range m.history {
		if g.isTagged {
			m.Accept(statetest.NewCommand(&pb.SetTag{Workspace: m.name, Name: fmt.Sprint("t", generation), Delete: true}))
		}
	}
	head := m.history[m.getHead()].tree
	generation := m.Commit(m.name, nil)
	m.Advance(time.Hour)
	_, err := gc.New(1, m, m, m).Collect(m.T.Context(), "")
	require.NoError(m.T, err)
	m.Accept(statetest.NewCommand(&pb.RenewSession{ObservedIndex: m.GetIndex()}))
	m.Advance(time.Hour)
	m.Advance(8 * 24 * time.Hour) // It ends the tombstones.
	m.checkDifference(m.workspaceID, 0, generation, manifest.Tree{}, head)
	parents := map[string]bool{}
	for entry := range head.All() {
		parent, _ := manifest.SplitPath(entry.Path)
		parents[parent] = true
	}
	counts := m.CountRecords()
	require.Equal(m.T, []int{head.Len(), len(parents), 1, 1, counts["p"]}, []int{counts["r"], counts["d"], counts["g"], counts["W"], counts["P"]})
	require.LessOrEqual(m.T, counts["u"], head.Len())
	require.Subset(m.T, []string{"G", "w", "E", "U", "N", "W", "F", "S", "A", "P", "r", "d", "g", "u", "p"}, slices.Collect(maps.Keys(counts)))
}

func TestRandomHistoriesMatchTheModel(t *testing.T) {
	integration.RequireTag(t)
	t.Parallel()
	outcomes := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			m := &model{Cluster: statetest.New(t), name: "w", random: rand.New(rand.NewPCG(seed, 0)), contents: map[chunk.Hash][]byte{}, outcomes: outcomes}
			m.Configure(modelRetention, 24*time.Hour)
			m.workspaceID, m.history = m.Create("w"), []*modelGeneration{{}, {supersededClock: -1}}
			for range 400 {
				m.runStep()
			}
			m.checkReads()
			if seed < prefetchedSeedCount {
				checkRandomBatches(m.Cluster, seed)
			}
			m.checkNothingLeaks()
		})
	}
	t.Log(outcomes)
	require.Len(t, outcomes, 15, "some outcome never occurred")
}

// During an upgrade both builds apply the log, so a rule of version 5 must change nothing before it is active.
func TestVersion4HasTheWritesOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := statetest.NewBesidePreviousRelease(t)
	m := &model{Cluster: c, name: "w", random: rand.New(rand.NewPCG(0, 1)), contents: map[chunk.Hash][]byte{}, outcomes: map[string]int{}}
	m.Configure(modelRetention, 24*time.Hour)
	m.workspaceID, m.history = m.Create("w"), []*modelGeneration{{}, {supersededClock: -1}}
	for range 400 {
		m.runStep()
	}
	forkID := c.Fork("w", 0, "merged")
	c.Accept(statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "w", MergedForkId: forkID, SupportedVersion: 5}))
	source := &pb.CreationSource{WorkspaceId: id.NewWorkspace(1).Bytes(), Generation: 1, Name: "one/source", ClusterEpoch: []byte("epoch")}
	c.Accept(statetest.NewCommand(&pb.StageDelta{StageId: statetest.NewID(), WorkspaceId: statetest.NewID(), Delta: statetest.NewDelta("a=1"), Source: source}))
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "copy", WorkspaceId: statetest.NewID(), Source: source, IsFork: true}))
	deleteWorkspace(c, "merged")
	c.Advance(2 * modelRetention)
}
