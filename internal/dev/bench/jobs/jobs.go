// Package jobs runs scripted coding agents from one generation of a Git repository, and counts those that are saved without a rerun.
package jobs

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

// Config describes the scenario.
type Config struct {
	JobCount int
	// Repository is the path of a Git repository, which is only read. If it is empty, a Node project is generated.
	Repository string
	// SourcePathspec selects the files to which jobs append a comment.
	SourcePathspec string
	// The commands are shell scripts.
	InstallCommand, BuildCommand, TestCommand string
	// Profile is that of the workspace, or empty.
	Profile          string
	ScratchDirectory string
}

// A kind is what a job does with Git. Every job installs, builds, tests, and writes to the three files of the memory.
type kind int

const (
	// staysOnBranch commits to a branch of its own, pushes that, and then writes the memory.
	staysOnBranch kind = iota
	// commitsMemory writes the memory first, so that its branch has it too.
	commitsMemory
	switchesBack
	// onlyReviews makes no Git commit.
	onlyReviews
	// commitsToBase is the kind of one job, since two commits on one branch conflict.
	commitsToBase
)

var kindCycle = []kind{staysOnBranch, commitsMemory, switchesBack, staysOnBranch, onlyReviews, staysOnBranch, commitsMemory, staysOnBranch}

type job struct {
	name, sourcePath string
	kind             kind
	result           client.RunResult
	err              error
}

func (j *job) hasBranch() bool { return j.kind != onlyReviews && j.kind != commitsToBase }

func (j *job) getComment() string {
	return fmt.Sprintf("%s Edited by %s.", commentPrefixes[path.Ext(j.sourcePath)], j.name)
}

func (j *job) getNote() string  { return fmt.Sprintf("- %s has run the tests.", j.name) }
func (j *job) getEvent() string { return fmt.Sprintf(`{"job": %q}`, j.name) }

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}

func readState(root string) (state map[string]bool, _ error) {
	data, err := os.ReadFile(filepath.Join(root, statePath))
	if err != nil {
		return nil, err
	}
	return state, json.Unmarshal(data, &state)
}

func (j *job) writeMemory(root string) error {
	state, err := readState(root)
	if err != nil {
		return err
	}
	state[j.name] = true
	data, err := json.MarshalIndent(state, "", "  ")
	return errors.Join(err, os.WriteFile(filepath.Join(root, statePath), append(data, '\n'), 0o644),
		appendLine(filepath.Join(root, notesPath), j.getNote()), appendLine(filepath.Join(root, eventsPath), j.getEvent()))
}

// execute does the job's work in the mount at root. A rerun replaces the branch that an earlier execution has pushed.
func (j *job) execute(ctx context.Context, config Config, root string) (err error) {
	runStep := func(isPart bool, step func() error) {
		if isPart && err == nil {
			err = step()
		}
	}
	runGit := func(isPart bool, script string) {
		runStep(isPart, func() error { _, err := runScript(ctx, root, script, j.name, j.sourcePath); return err })
	}
	runGit(j.hasBranch(), `git switch -q -c "$1"`)
	runStep(true, func() error { return runCommands(ctx, root, config.InstallCommand) })
	runStep(j.kind != onlyReviews, func() error { return appendLine(filepath.Join(root, j.sourcePath), j.getComment()) })
	runStep(true, func() error {
		return runCommands(ctx, root, config.BuildCommand, config.TestCommand, "git status", "git log -3")
	})
	runStep(j.kind == commitsMemory, func() error { return j.writeMemory(root) })
	runGit(j.kind != onlyReviews, `git add -A; git commit -qm "$1"`)
	runGit(j.hasBranch(), `git push -q --force -u origin "$1"`)
	runGit(j.kind == switchesBack, "git switch -q -")
	runStep(j.kind != commitsMemory, func() error { return j.writeMemory(root) })
	return err
}

// Run plays the scenario in a new workspace, which it deletes. The jobs are spread over executors, and none works before all have a mount.
func Run(ctx context.Context, config Config, executors []*client.Client) (_ *Report, err error) {
	scratch, err := os.MkdirTemp(config.ScratchDirectory, "snapws-jobs")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	source, err := prepareRepository(ctx, config, scratch)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "prepare the repository: %w", err)
	}
	workspace := "bench-jobs-" + rand.Text()[:8]
	if _, err := executors[0].Create(ctx, workspace, client.CreateOptions{From: source.directory, Profile: config.Profile}); err != nil {
		return nil, err
	}
	defer func() {
		_, deleteErr := executors[0].Delete(context.WithoutCancel(ctx), workspace)
		err = errors.Join(err, deleteErr)
	}()
	jobs, start := make([]*job, config.JobCount), time.Now()
	var mounting, running sync.WaitGroup
	mounting.Add(len(jobs))
	for index := range jobs {
		j := &job{name: fmt.Sprint("job-", index), sourcePath: source.sourcePaths[index%len(source.sourcePaths)], kind: kindCycle[index%len(kindCycle)]}
		if jobs[index] = j; index == len(jobs)-1 {
			j.kind = commitsToBase
		}
		running.Go(func() {
			markMounted := sync.OnceFunc(mounting.Done)
			defer markMounted()
			options := client.RunOptions{Retries: len(jobs), DiscardOnFailure: true, Commit: client.CommitOptions{Message: j.name}}
			j.result, j.err = executors[index%len(executors)].Run(ctx, workspace, options, func(ctx context.Context, mount client.Mount) error {
				markMounted()
				mounting.Wait()
				return j.execute(ctx, config, mount.Path)
			})
		})
	}
	running.Wait()
	report := newReport(jobs, time.Since(start))
	head := filepath.Join(scratch, "head")
	if _, err := executors[0].Mount(ctx, workspace, head, client.MountOptions{}); err != nil {
		return nil, err
	}
	report.addViolations(checkHead(ctx, config, source, jobs, head))
	return report, executors[0].Unmount(context.WithoutCancel(ctx), head, client.UnmountOptions{Discard: true})
}
