package state_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
)

// An overlapEdit is the edit of a mount of generation, in the notation of statetest.ParseEntry.
type overlapEdit struct {
	generation uint64
	texts      string
}

// Generation 1 is empty, and generation 2 has d/, d/e/ and d/old.
var overlapEdits = []overlapEdit{
	{1, "d/"}, {1, "d/ d/x=1"}, {1, "d/ d/e/ d/e/x=1"}, {1, "d/ d/n/ d/n/y=1"}, {1, "d/:700"},
	{2, "-d"}, {2, "d=1"}, {2, "d/:700"}, {2, "d/ d/y=1"}, {2, "d/n/"}, {2, "d/n/ d/n/x=1"}, {2, "-d/e"},
}

// newEditCommit gives each entry a time that no earlier one has.
func (m *model) newEditCommit(mount *modelMount, texts string) *modelCommit {
	tree := mount.tree
	for text := range strings.FieldsSeq(texts) {
		entry, content := statetest.ParseEntry(text)
		if content != nil {
			m.contents[entry.Chunks[0]] = content
		}
		if entry.Exists() {
			entry.ModifiedNanos = int64(m.GetIndex())
		}
		tree = replaceEntry(tree, entry)
	}
	return newModelCommit(mount, tree)
}

// runOverlap sends direct after batchCount batches of staged, and reports whether staged has more. Both mounts then delete what they created.
func (m *model) runOverlap(staged, direct overlapEdit, batchCount int) (hasMoreBatches bool) {
	m.workspaceID, m.history = m.Create(m.name), []*modelGeneration{{}, {supersededClock: -1}}
	m.commitDirect(m.newEditCommit(m.openMount(1), "d/ d/e/ d/old=1"))
	stagedMount, directMount := m.openMount(staged.generation), m.openMount(direct.generation)
	commit := m.newEditCommit(stagedMount, staged.texts+" y=1 z=1")
	m.planBatches(commit, 1)
	for _, batch := range commit.batches {
		m.Accept(batch)
	}
	for range batchCount {
		m.publishBatch(commit)
	}
	hasMoreBatches = stagedMount.pending != nil
	m.commitDirect(m.newEditCommit(directMount, direct.texts))
	for stagedMount.pending != nil {
		m.publishBatch(commit)
	}
	for _, texts := range []string{"-d/n", "-d"} {
		m.commitDirect(m.newEditCommit(stagedMount, texts))
		m.commitDirect(m.newEditCommit(directMount, texts))
	}
	for generation := uint64(2); generation <= m.getHead(); generation++ {
		entries, _, err := m.ReadChanges(m.workspaceID, 0, generation)
		require.NoError(m.T, err)
		require.NoError(m.T, manifest.Tree{}.Apply(entries).ValidateSince(manifest.Tree{}))
		require.Equal(m.T, manifest.ListChanges(manifest.Tree{}, m.history[generation].tree), entries)
	}
	return hasMoreBatches
}

func TestDirectCommitAfterEachBatchOfAStageMatchesTheModel(t *testing.T) {
	t.Parallel()
	outcomes := map[string]int{}
	for _, staged := range overlapEdits {
		for _, direct := range overlapEdits {
			t.Run(fmt.Sprint(staged, direct), func(t *testing.T) {
				c := statetest.New(t)
				for batchCount, hasMoreBatches := 0, true; hasMoreBatches; batchCount++ {
					m := &model{Cluster: c, name: fmt.Sprint("w", batchCount), random: rand.New(rand.NewPCG(0, 0)), contents: map[chunk.Hash][]byte{}, outcomes: outcomes}
					hasMoreBatches = m.runOverlap(staged, direct, batchCount)
				}
			})
		}
	}
	for _, outcome := range []string{"staged merged directory", "direct merged directory", "staged conflict", "direct conflict"} {
		require.Positive(t, outcomes[outcome], outcome)
	}
}
