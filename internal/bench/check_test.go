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
		shardIndex int
		base       uint64
		start      time.Duration
		expected   string
	}{
		"concurrent with the own shard's commit":        {0, 1, 1020 * time.Millisecond, ""},
		"own shard, after another shard's first commit": {0, 1, 1021 * time.Millisecond, "generation 1, 1ms after generation 4 was acknowledged"},
		"own shard, beyond the clock skew":              {0, 1, 1500 * time.Millisecond, "generation 1, 480ms after generation 4 was acknowledged"},
		"own shard's commit is the base":                {1, 2, 1050 * time.Millisecond, ""},
		"other shard, within the clock skew":            {2, 1, 1100 * time.Millisecond, ""},
		"only an unacknowledged commit is newer":        {0, 4, 1500 * time.Millisecond, ""},
		"other shard, beyond the clock skew": {2, 1, 1101 * time.Millisecond,
			"generation 1, 101ms after generation 2 was acknowledged; this depends on the clocks of the machines of shards 2 and 1 agreeing within 100ms"},
	} {
		t.Run(name, func(t *testing.T) {
			c := &checker{workspace: "w", spec: Traffic{Seed: 1, MeanWorkspaceBytes: 50_000}.getWorkspaceSpec(0)}
			m := newModel(c.spec)
			addStep := func(message string, run plan, shardIndex int, execution Execution) {
				execution.ReadDigest = m.getReadDigest(run, c.spec, execution.BaseGeneration)
				c.steps = append(c.steps, step{playedRun{plan: run, shardIndex: shardIndex}, execution, message})
			}
			for index, commit := range commits {
				run, head := plan{index: index, kind: writeAppend}, m.getHead()
				addStep("writer", run, commit.shardIndex, Execution{BaseGeneration: head, Generation: head + 1, CommitEnd: commit.end, IsUnknown: commit.isUnknown})
				m.addGeneration(m.computeDelta(run, c.spec, head))
			}
			addStep("reader", plan{}, test.shardIndex, Execution{BaseGeneration: test.base, MountStart: test.start})

			c.checkSteps(m.getHead(), m.treeDigests[m.getHead()])
			if test.expected == "" {
				require.Empty(t, c.violations)
			} else {
				require.Equal(t, []string{`workspace "w": P2: reader mounted ` + test.expected}, c.violations)
			}
		})
	}
}
