package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// The shape of the agent profile's reads.
const (
	gitStatusShare   = 0.75
	agentSearchShare = 0.63
	medianReadCount  = 4
	// searchText is in most source code and in every line that a run appends. It cannot overlap itself.
	searchText = "run"
)

type agentStep uint8

const (
	stepGitStatus agentStep = iota
	stepSearch
	stepReadFiles
)

// listAgentSteps returns a run's steps in their order, and the files that it reads.
func (w agentWorkload) listAgentSteps(run plan) (steps []agentStep, paths []string) {
	random := rand.New(rand.NewPCG(run.seed, 4))
	steps = []agentStep{stepReadFiles}
	if random.Float64() < gitStatusShare {
		steps = append(steps, stepGitStatus)
	}
	if run.isSearch {
		steps = append(steps, stepSearch)
	}
	random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for range min(int(math.Round(medianReadCount*math.Exp(random.NormFloat64()))), maxReadCount) {
		paths = append(paths, w.chooseFile(random).Path)
	}
	return steps, paths
}

func (w agentWorkload) readFiles(ctx context.Context, run plan, directory string, costs *plainCosts) (digest uint64, overhead time.Duration, err error) {
	steps, paths := w.listAgentSteps(run)
	for index, step := range steps {
		if index > 0 && sleepUntil(ctx, time.Now().Add(w.stepGap)) != nil {
			return 0, 0, ctx.Err()
		}
		var stepDigest uint64
		var stepOverhead time.Duration
		if start := time.Now(); step == stepReadFiles {
			stepDigest, stepOverhead, err = timeReader(directory, costs.sequential, func(files *reader) error { return files.readFiles(paths) })
		} else {
			stepDigest, err = w.repository.runStep(ctx, step, directory)
			stepOverhead = max(time.Since(start)-costs.tools[toolKey{w.repository, step}], 0)
		}
		if err != nil {
			return 0, 0, err
		}
		digest, overhead = digest+stepDigest, overhead+stepOverhead
	}
	return digest, overhead, nil
}

// runStep runs a tool, and returns the sum of the hashes of its output's lines.
func (r *repository) runStep(ctx context.Context, step agentStep, directory string) (digest uint64, err error) {
	if step == stepGitStatus {
		output, err := runTool(ctx, directory, "git", "status", "--porcelain", "-z", "--no-renames")
		for line := range strings.SplitSeq(output, "\x00") {
			// The model does not know which new names the repository ignores.
			if line != "" && !strings.HasPrefix(line, "??") {
				digest += xxhash.Sum64String(line)
			}
		}
		return digest, err
	}
	// Explicit globs in place of ripgrep's filters let the model know which files it searches.
	arguments := []string{"--no-config", "--no-ignore", "--hidden", "--text", "--encoding=none", "--count-matches", "--null", "--fixed-strings"}
	for _, root := range slices.Concat([]string{".git", dependencyRoot, artifactPrefix + "*"}, r.ignoredRoots) {
		arguments = append(arguments, "--glob=!/"+root)
	}
	output, err := runTool(ctx, directory, "rg", append(arguments, searchText, ".")...)
	for line := range strings.Lines(output) {
		digest += xxhash.Sum64String(strings.TrimPrefix(line, "./"))
	}
	return digest, err
}

// isSearched reports whether the search step reads a path of a derived workspace.
func isSearched(path string) bool {
	return !isWithin(path, ".git") && !isWithin(path, dependencyRoot) && !strings.HasPrefix(path, artifactPrefix)
}

func (w agentWorkload) getReadDigest(run plan, m *model, generation uint64) uint64 {
	steps, paths := w.listAgentSteps(run)
	digest := m.sumDigests(paths, generation)
	hasStatus := slices.Contains(steps, stepGitStatus)
	for path := range m.versions {
		state, committed := m.getVersion(path, generation).state, m.getVersion(path, 1).state
		if run.isSearch && state.matchCount > 0 && isSearched(path) {
			digest += xxhash.Sum64String(path + "\x00" + strconv.Itoa(state.matchCount) + "\n")
		}
		switch {
		case !hasStatus || !committed.exists() || path == sharedPath || state.getDigest(path) == committed.getDigest(path):
		case state.exists():
			digest += xxhash.Sum64String(" M " + path)
		default:
			digest += xxhash.Sum64String(" D " + path)
		}
	}
	return digest
}

type toolKey struct {
	repository *repository
	step       agentStep
}

// measureToolCosts times each tool in the corpus itself, and keeps the fastest of several passes.
func (c *Corpus) measureToolCosts(ctx context.Context) (map[toolKey]time.Duration, error) {
	costs := map[toolKey]time.Duration{}
	for _, r := range c.repositories {
		for _, step := range []agentStep{stepGitStatus, stepSearch} {
			fastest := time.Duration(math.MaxInt64)
			for range 4 {
				start := time.Now()
				if _, err := r.runStep(ctx, step, r.directory); err != nil {
					return nil, err
				}
				fastest = min(fastest, time.Since(start))
			}
			costs[toolKey{r, step}] = fastest
		}
	}
	return costs, nil
}
