package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStaleMountsAcrossShards(t *testing.T) {
	// Generations 2, 3, 4 and 5, in that order. The outcome of the last one was unknown to its caller.
	commits := []struct {
		shardIndex int
		end        time.Duration
		isUnknown  bool
	}{{1, 1000 * time.Millisecond, false}, {0, 1090 * time.Millisecond, false}, {0, 1020 * time.Millisecond, false}, {0, 0, true}}
	for name, test := range map[string]struct {
		shardIndex  int
		base, known uint64
		start       time.Duration
		expected    string
	}{
		"concurrent with the own shard's commit": {0, 1, 1, 1020 * time.Millisecond, ""},
		"after the own shard's commit":           {0, 1, 0, 1021 * time.Millisecond, "generation 1, 1ms after generation 4 was acknowledged"},
		"own shard's commit is the base":         {1, 2, 2, 1050 * time.Millisecond, ""},
		"only an unacknowledged commit is newer": {0, 4, 4, 1500 * time.Millisecond, ""},
		"other shard's clock is ahead":           {2, 1, 0, time.Hour, ""},
		"other shard's clock is behind":          {2, 1, 2, 0, "generation 1, after a message that generation 2 was acknowledged"},
	} {
		t.Run(name, func(t *testing.T) {
			c := &checker{workspace: "w", files: Traffic{Seed: 1, MeanWorkspaceBytes: 50_000}.getWorkload(nil, 0)}
			m, err := newModel(c.files)
			require.NoError(t, err)
			addStep := func(message string, run plan, shardIndex int, execution Execution) {
				execution.ReadDigest = c.files.getReadDigest(run, m, execution.BaseGeneration)
				c.steps = append(c.steps, step{playedRun{plan: run, shardIndex: shardIndex}, execution, message})
			}
			for index, commit := range commits {
				run, head := plan{index: index, kind: writeAppend}, m.getHead()
				addStep("writer", run, commit.shardIndex, Execution{BaseGeneration: head, Generation: head + 1, CommitEnd: commit.end, IsUnknown: commit.isUnknown})
				m.addGeneration(m.computeDelta(run, c.files, head))
			}
			addStep("reader", plan{}, test.shardIndex, Execution{BaseGeneration: test.base, KnownGeneration: test.known, MountStart: test.start})

			require.NoError(t, c.checkSteps(m.getHead(), m.treeDigests[m.getHead()]))
			if test.expected == "" {
				require.Empty(t, c.violations)
			} else {
				require.Equal(t, []string{`workspace "w": P2: reader mounted ` + test.expected}, c.violations)
			}
		})
	}
}

func TestWitnessesReceiveEachOthersCommits(t *testing.T) {
	traffic := Traffic{Seed: 1, WorkspaceCount: 2}
	listener, err := startWitness(t.Context(), traffic, Shard{0, 1}, []string{"127.0.0.1:0"})
	require.NoError(t, err)
	sender, err := startWitness(t.Context(), traffic, Shard{1, 2}, []string{listener.connection.LocalAddr().String(), "127.0.0.1:0"})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		sender.announceCommit(1, 7)
		return listener.generations[1].Load() == 7
	}, time.Minute, time.Millisecond)
	require.Zero(t, listener.generations[0].Load())
}
