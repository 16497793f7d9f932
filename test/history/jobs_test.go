package history

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckJobs(t *testing.T) {
	for expected, mutate := range map[string]func(job *Job, snapshots []JobSnapshot){
		"":                      func(*Job, []JobSnapshot) {},
		"applied 2 times":       func(_ *Job, snapshots []JobSnapshot) { snapshots[2].Paths = []string{"first", "second"} },
		"different generations": func(job *Job, _ []JobSnapshot) { job.Generations[1] = 4 },
		"saved, and is not":     func(_ *Job, snapshots []JobSnapshot) { snapshots[2].Paths = []string{} },
		"not applied is":        func(job *Job, _ []JobSnapshot) { job.Executions[1].IsDenied = true },
		"contradicts":           func(job *Job, _ []JobSnapshot) { job.Generations = []uint64{1} },
		"version 1":             func(job *Job, _ []JobSnapshot) { job.Executions[1].InputVersion = 0 },
		"was applied 2": func(job *Job, snapshots []JobSnapshot) {
			job.HasLostMount, snapshots[2].Paths = true, []string{"first", "second"}
		},
		"version 2": func(job *Job, snapshots []JobSnapshot) {
			job.Generations, snapshots[1].InputVersion, snapshots[1].Paths = nil, 2, []string{}
		},
	} {
		job := &Job{Generations: []uint64{3, 3}, Executions: []*Execution{{Path: "first", IsDenied: true}, {Path: "second", InputVersion: 1}}}
		snapshots := []JobSnapshot{{Generation: 1, Paths: []string{}}, {Generation: 2, InputVersion: 1}, {Generation: 4, InputVersion: 2, Paths: []string{"second"}}}
		mutate(job, snapshots)
		history := &History{jobs: []*Job{job}, jobSnapshots: snapshots}
		if err := errors.Join(history.CheckJobs()...); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}
