package history

import (
	"encoding/json"
	"fmt"
	"slices"
)

// A Job is work with one request key, which clients may execute on several mounts. Each execution reads the version of
// the workspace's input, writes a file of its own, and commits on the condition that the input is unchanged.
type Job struct {
	Key        string
	Executions []*Execution
	// Generations has each generation that a client was told for Key.
	Generations []uint64
	// HasLostMount says that an executor lost the unsaved changes of one of its mounts. That does not excuse a second application.
	HasLostMount bool
}

// Execution is one mount of a Job.
type Execution struct {
	Path         string
	InputVersion int
	// Steps names each call from the first commit on, with its error code.
	Steps []string
	// IsDenied says that the executor called it not applied.
	IsDenied bool
}

// JobSnapshot is what one generation of the jobs' workspace holds.
type JobSnapshot struct {
	Generation   uint64
	InputVersion int
	// Paths is sorted. It is nil for a generation of which only the input is known.
	Paths []string
}

func (j *Job) String() string {
	data, _ := json.Marshal(j) // Every field can be encoded.
	return string(data)
}

func (s JobSnapshot) hasPath(path string) bool {
	_, isFound := slices.BinarySearch(s.Paths, path)
	return isFound
}

// AddJob records a job whose clients have finished.
func (h *History) AddJob(job *Job) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.jobs = append(h.jobs, job)
}

// AddJobSnapshot records a generation of the jobs' workspace. The last one must be read after all jobs have finished.
func (h *History) AddJobSnapshot(snapshot JobSnapshot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.jobSnapshots = append(h.jobSnapshots, snapshot)
}

// CountJobSteps counts the steps of all executions.
func (h *History) CountJobSteps() map[string]int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	counts := map[string]int{}
	for _, job := range h.jobs {
		for _, execution := range job.Executions {
			for _, step := range execution.Steps {
				counts[step]++
			}
		}
	}
	return counts
}

// CheckJobs returns the violations of the jobs. It needs the final snapshot.
func (h *History) CheckJobs() (violations []error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, job := range h.jobs {
		if problem := findJobProblem(job, h.jobSnapshots); problem != "" {
			violations = append(violations, fmt.Errorf("I5: %s\n\tin %v", problem, job))
		}
	}
	return violations
}

func findJobProblem(job *Job, snapshots []JobSnapshot) string {
	final := snapshots[len(snapshots)-1]
	applied := slices.DeleteFunc(slices.Clone(job.Executions), func(execution *Execution) bool { return !final.hasPath(execution.Path) })
	switch {
	case len(applied) > 1:
		return fmt.Sprintf("the job was applied %d times", len(applied))
	case job.HasLostMount:
		return ""
	case len(slices.Compact(slices.Clone(job.Generations))) > 1:
		return "clients were told different generations"
	case len(applied) == 0 && len(job.Generations) > 0:
		return "the job was reported as saved, and is not"
	case len(applied) == 0:
		return ""
	case applied[0].IsDenied:
		return "an execution that was reported as not applied is applied"
	}
	for _, snapshot := range snapshots {
		isKnownLater := len(job.Generations) > 0 && snapshot.Generation >= job.Generations[0]
		isKnownEarlier := len(job.Generations) > 0 && !isKnownLater
		lacksFile := snapshot.Paths != nil && !snapshot.hasPath(applied[0].Path)
		if isKnownLater && lacksFile || isKnownEarlier && snapshot.hasPath(applied[0].Path) {
			return fmt.Sprintf("generation %d contradicts the reported one", snapshot.Generation)
		} else if (isKnownEarlier || lacksFile) && snapshot.InputVersion > applied[0].InputVersion {
			return fmt.Sprintf("the job was applied although its input had version %d in generation %d", snapshot.InputVersion, snapshot.Generation)
		}
	}
	return ""
}
