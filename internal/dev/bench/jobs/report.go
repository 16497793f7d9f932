package jobs

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// minFirstTryShare is the part of the jobs that must be saved without a rerun.
const minFirstTryShare = 0.95

// Report is the result of Run. It is OK if enough jobs needed no rerun, and it has no violation.
type Report struct {
	OK             bool `json:"ok"`
	JobCount       int  `json:"jobs"`
	SavedCount     int  `json:"saved"`
	FirstTryCount  int  `json:"saved_without_rerun"`
	ExecutionCount int  `json:"executions"`
	// Seconds is the time from the first mount to the last commit. The others are those of the commits that needed no rerun.
	Seconds             float64 `json:"seconds"`
	MedianCommitSeconds float64 `json:"median_commit_seconds"`
	MaxCommitSeconds    float64 `json:"max_commit_seconds"`
	// ConflictPaths are the first paths that refused a commit.
	ConflictPaths []string `json:"conflict_paths"`
	Violations    []string `json:"violations"`
}

func newReport(jobs []*job, elapsed time.Duration) *Report {
	const maxPathCount = 10
	r := &Report{JobCount: len(jobs), Seconds: elapsed.Seconds(), ConflictPaths: []string{}, Violations: []string{}}
	var commitSeconds []float64
	for _, j := range jobs {
		for _, conflict := range j.result.Conflicts {
			if len(r.ConflictPaths) < maxPathCount && !slices.Contains(r.ConflictPaths, conflict.Path) {
				r.ConflictPaths = append(r.ConflictPaths, conflict.Path)
			}
		}
		if r.ExecutionCount += j.result.Executions; j.err != nil {
			r.Violations = append(r.Violations, fmt.Sprintf("%s was not saved: %v", j.name, j.err))
		} else if r.SavedCount++; j.result.Executions == 1 {
			commitSeconds = append(commitSeconds, j.result.Timings["commit"]/1000)
		}
	}
	if r.FirstTryCount = len(commitSeconds); r.FirstTryCount > 0 {
		slices.Sort(commitSeconds)
		r.MedianCommitSeconds, r.MaxCommitSeconds = commitSeconds[len(commitSeconds)/2], slices.Max(commitSeconds)
	}
	return r
}

func (r *Report) addViolations(violations []string) {
	r.Violations = append(r.Violations, violations...)
	r.OK = len(r.Violations) == 0 && float64(r.FirstTryCount) >= minFirstTryShare*float64(r.JobCount)
}

// WriteText writes tab-separated rows.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "saved\t%d of %d jobs, in %d executions and %.1f s\n", r.SavedCount, r.JobCount, r.ExecutionCount, r.Seconds)
	fmt.Fprintf(output, "without a rerun\t%d, expected %.0f%%\n", r.FirstTryCount, 100*minFirstTryShare)
	fmt.Fprintf(output, "their commits\tmedian %.3f s, longest %.3f s\n", r.MedianCommitSeconds, r.MaxCommitSeconds)
	if len(r.ConflictPaths) > 0 {
		fmt.Fprintf(output, "conflicts\t%s\n", strings.Join(r.ConflictPaths, " "))
	}
	fmt.Fprintf(output, "violations\t%d\n", len(r.Violations))
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "\t%s\n", strings.Join(strings.Fields(violation), " "))
	}
}

// checkHead returns what is wrong with the last generation, which is at root.
func checkHead(ctx context.Context, config Config, source *repository, jobs []*job, root string) (violations []string) {
	addViolation := func(format string, arguments ...any) {
		violations = append(violations, fmt.Sprintf(format, arguments...))
	}
	checkOutput := func(subject, expected, script string, arguments ...string) {
		if actual, err := runScript(ctx, root, script, arguments...); err != nil {
			addViolation("%s: %v", subject, err)
		} else if actual != expected {
			addViolation("%s: got %.200q, expected %q", subject, actual, expected)
		}
	}
	checkLine := func(path, line string, expectedCount int) {
		data, err := os.ReadFile(filepath.Join(root, path))
		if count := strings.Count(string(data), line+"\n"); err != nil || count != expectedCount {
			addViolation("%s has the line %q %d times, expected %d (error %v)", path, line, count, expectedCount, err)
		}
	}
	checkOutput("the checked-out branch", source.branch, "git symbolic-ref --short HEAD")
	checkOutput("the uncommitted changes", "", "git status --porcelain -- . ':!memory'")
	checkOutput("git fsck", "", "git fsck --full --no-dangling")
	state, err := readState(root)
	if err != nil {
		addViolation("%s: %v", statePath, err)
	}
	for _, j := range jobs {
		if j.err != nil {
			continue
		} else if !state[j.name] {
			addViolation("%s lacks the key %q", statePath, j.name)
		}
		checkLine(notesPath, j.getNote(), 1)
		checkLine(eventsPath, j.getEvent(), 1)
		if j.kind == commitsToBase {
			checkLine(j.sourcePath, j.getComment(), 1)
			checkOutput("the new commits of "+source.branch, j.name, `git log --format=%s "origin/$1..$1"`, source.branch)
		} else if j.hasBranch() {
			checkLine(j.sourcePath, j.getComment(), 0)
			checkOutput("the commits of "+j.name, j.name, `git log --format=%s "$1" --not "$2"`, j.name, source.branch)
			checkOutput("the edit of "+j.name, "1", `git show "$1:$2" | grep -cF "$3"`, j.name, j.sourcePath, j.getComment())
			checkOutput("the distinct commits of "+j.name+", its upstream and the remote", "1",
				`commits=$(git rev-parse "$1" "$1@{upstream}"; git -C "$2" rev-parse "$1"); echo "$commits" | uniq | wc -l`, j.name, source.remote)
		}
	}
	if err := runCommands(ctx, root, config.InstallCommand, config.BuildCommand, config.TestCommand); err != nil {
		addViolation("the head does not build: %v", err)
	}
	return violations
}
