package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
)

// step is one execution of a run.
type step struct {
	playedRun
	Execution
	message string
}

// groupSteps returns the steps of each workspace.
func groupSteps(traffic Traffic, runs []playedRun) [][]step {
	steps := make([][]step, traffic.WorkspaceCount)
	for _, run := range runs {
		for index, execution := range run.Executions {
			steps[run.workspace] = append(steps[run.workspace], step{run, execution, getCommitMessage(run.index, index)})
		}
	}
	return steps
}

// checkRuns returns the wrong answers in runs and in the cluster's final state. An error means that it could not check.
func checkRuns(ctx context.Context, traffic Traffic, target Target, runs []playedRun) ([]string, error) {
	if err := target.checkCorpus(traffic); err != nil {
		return nil, err
	}
	steps := groupSteps(traffic, runs)
	violations := make([][]string, len(steps))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for index := range steps {
		if len(steps[index]) == 0 || index%max(target.CheckedShard.Count, 1) != target.CheckedShard.Index {
			continue
		}
		group.Go(func() error {
			c := &checker{workspace: traffic.GetWorkspaceName(index), files: traffic.getWorkload(target.Corpus, index), steps: steps[index]}
			if err := c.checkWorkspace(ctx, target, target.Executors[index%len(target.Executors)]); err != nil {
				return fmt.Errorf("check workspace %q: %w", c.workspace, err)
			}
			violations[index] = c.violations
			return nil
		})
	}
	err := group.Wait()
	return append([]string{}, slices.Concat(violations...)...), err
}

// checker replays one workspace's commits in generation order, and compares every answer with the result.
type checker struct {
	workspace  string
	files      workload
	steps      []step
	model      *model
	violations []string
}

func (c *checker) addViolation(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf("workspace %q: ", c.workspace)+fmt.Sprintf(format, arguments...))
}

func (c *checker) checkWorkspace(ctx context.Context, target Target, executor Executor) error {
	if target.IsOffline {
		return c.checkSteps(unreadHead, 0)
	}
	head, digest, err := readHead(ctx, target, executor, c.workspace)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(c.steps, func(s step) bool { return s.IsUnknown }) {
		generations, err := retryCall(ctx, target.RetryTimeout, nil, func() ([]client.Generation, error) {
			return executor.ReadLog(ctx, c.workspace, client.LogOptions{})
		})
		if err != nil {
			return err
		}
		c.resolveUnknownCommits(generations, head)
	}
	return c.checkSteps(head, digest)
}

// readHead returns the newest generation and the digest of all its files.
func readHead(ctx context.Context, target Target, executor Executor, workspace string) (generation, digest uint64, err error) {
	directory, err := os.MkdirTemp(target.ScratchDirectory, "head")
	if err != nil {
		return 0, 0, err
	}
	defer func() { err = cmp.Or(err, removeMount(ctx, target, executor, directory)) }()
	mount, err := retryCall(ctx, target.RetryTimeout, nil, func() (client.Mount, error) {
		return executor.Mount(ctx, workspace, directory, client.MountOptions{ReadOnly: true, Complete: true, RequestID: directory})
	})
	if err != nil {
		return 0, 0, err
	}
	files := &reader{directory: directory}
	err = files.searchTree()
	return mount.Generation, files.digest.Load(), err
}

func (c *checker) resolveUnknownCommits(generations []client.Generation, head uint64) {
	for index, s := range c.steps {
		if !s.IsUnknown {
			continue
		}
		if found := slices.IndexFunc(generations, func(g client.Generation) bool { return g.Message == s.message && g.Generation <= head }); found >= 0 {
			c.steps[index].Generation = generations[found].Generation
		}
	}
}

// unreadHead makes checkSteps skip the comparison with the cluster's head. No cluster reaches this generation.
const unreadHead = math.MaxUint64

func (c *checker) checkSteps(head, headDigest uint64) (err error) {
	commits := slices.DeleteFunc(slices.Clone(c.steps), func(s step) bool { return !s.hasNewGeneration() })
	slices.SortFunc(commits, func(left, right step) int { return cmp.Compare(left.Generation, right.Generation) })
	if c.model, err = newModel(c.files); err != nil || !c.replayCommits(commits) {
		return err
	}
	switch {
	case head == unreadHead:
	case head != c.model.getHead():
		c.addViolation("P1: the head is generation %d, and the last accepted commit is %d", head, c.model.getHead())
	case headDigest != c.model.treeDigests[head]:
		c.addViolation("P1: the files of the head, generation %d, differ from the model", head)
	}
	shardCommits := map[int]commitIndex{}
	for index := range commits {
		if commit := &commits[index]; !commit.IsUnknown {
			shardCommits[commit.shardIndex] = shardCommits[commit.shardIndex].addCommit(commit)
		}
	}
	for _, s := range c.steps {
		if s.BaseGeneration < 1 || s.BaseGeneration > c.model.getHead() {
			c.addViolation("P2: %s mounted generation %d, which no commit created", s.message, s.BaseGeneration)
			continue
		}
		c.checkStep(s)
		c.checkFreshness(s, shardCommits[s.shardIndex])
	}
	return nil
}

// commitIndex holds the commits that were acknowledged before every higher generation, in generation order.
type commitIndex []*step

// addCommit requires a higher generation than that of any earlier call.
func (index commitIndex) addCommit(commit *step) commitIndex {
	for len(index) > 0 && index[len(index)-1].CommitEnd >= commit.CommitEnd {
		index = index[:len(index)-1]
	}
	return append(index, commit)
}

// findFirstAcknowledged returns the commit above generation that was acknowledged first, or nil.
func (index commitIndex) findFirstAcknowledged(generation uint64) *step {
	position, _ := slices.BinarySearchFunc(index, generation+1, func(commit *step, target uint64) int { return cmp.Compare(commit.Generation, target) })
	if position == len(index) {
		return nil
	}
	return index[position]
}

// checkFreshness orders the events of one shard by its monotonic clock, and those of two shards by their witnesses' messages.
func (c *checker) checkFreshness(s step, shardCommits commitIndex) {
	if newer := shardCommits.findFirstAcknowledged(s.BaseGeneration); newer != nil && s.MountStart > newer.CommitEnd {
		c.addViolation("P2: %s mounted generation %d, %v after generation %d was acknowledged",
			s.message, s.BaseGeneration, s.MountStart-newer.CommitEnd, newer.Generation)
	} else if s.KnownGeneration > s.BaseGeneration {
		c.addViolation("P2: %s mounted generation %d, after a message that generation %d was acknowledged", s.message, s.BaseGeneration, s.KnownGeneration)
	}
}

func (c *checker) replayCommits(commits []step) bool {
	for _, commit := range commits {
		head, base := c.model.getHead(), commit.BaseGeneration
		if commit.Generation != head+1 {
			c.addViolation("P4: %s got generation %d, and the previous one is %d", commit.message, commit.Generation, head)
			return false
		}
		if commit.kind == writeAppend {
			// A union merge puts the line after upstream's.
			base = head
		}
		delta := c.model.computeDelta(commit.plan, c.files, base)
		if path := c.model.findConflict(delta, base); path != "" {
			c.addViolation("P3: %s became generation %d, though %q changed after its base %d", commit.message, commit.Generation, path, base)
		}
		c.model.addGeneration(delta)
	}
	return true
}

func (c *checker) checkStep(s step) {
	if s.ReadDigest != c.files.getReadDigest(s.plan, c.model, s.BaseGeneration) {
		c.addViolation("P2: the files that %s read differ from generation %d", s.message, s.BaseGeneration)
	}
	switch {
	case s.IsConflict && (s.kind == writeAppend || c.model.findConflict(c.model.computeDelta(s.plan, c.files, s.BaseGeneration), s.BaseGeneration) == ""):
		c.addViolation("P3: %s was refused, though it can be merged onto base %d", s.message, s.BaseGeneration)
	case s.Generation != 0 && s.hasNewGeneration() != (s.kind != writeNothing):
		c.addViolation("P1: the commit of %s returned generation %d for base %d, which does not fit its changes", s.message, s.Generation, s.BaseGeneration)
	}
}
