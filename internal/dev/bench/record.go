package bench

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/durable"
)

const recordVersion = 1

// Record is what one process observed. Its times are offsets from the start of the trace, in nanoseconds.
type Record struct {
	Version int         `json:"version"`
	Traffic Traffic     `json:"traffic"`
	Shard   Shard       `json:"shard"`
	Runs    []RunRecord `json:"runs"`
	Samples []Sample    `json:"samples"`
	// Usage and FetchBytes count from the start of the trace to the end of Target.SettleTime. They need Target.Meter.
	Usage      Usage `json:"usage,omitzero"`
	FetchBytes int64 `json:"fetch_bytes,omitempty"`
	// PlainReadTime is what this machine takes to read 1 GB in a plain directory.
	PlainReadTime time.Duration `json:"plain_read,omitempty"`
}

// RunRecord is one run of the trace.
type RunRecord struct {
	Index int `json:"index"`
	// Executions has more than one element if a conflict caused a rerun.
	Executions []Execution `json:"executions"`
	// Mount counts from the scheduled arrival. Read is the time beyond a plain directory.
	// Commit lasts from the first call to the last result, reruns included.
	Mount  time.Duration `json:"mount"`
	Read   time.Duration `json:"read"`
	Commit time.Duration `json:"commit"`
	// Unmount is not part of the overhead.
	Unmount time.Duration `json:"unmount,omitempty"`
	// Timings sums the executor's timings of the run's calls, as "mount.PHASE" and "commit.PHASE".
	Timings client.Timings `json:"timings,omitempty"`
	// Usage covers the mounts, reads, commits and unmounts. It needs Target.Meter.
	Usage Usage `json:"usage,omitzero"`
	// MissingBytes is the part of WorkspaceBytes that the cache lacked.
	WorkspaceBytes int64 `json:"workspace_bytes,omitempty"`
	MissingBytes   int64 `json:"missing_bytes,omitempty"`
	// IsCold means that the cache lacked more than half of the workspace.
	IsCold bool `json:"cold,omitempty"`
	// RetryCount counts the calls that failed with a retryable error.
	RetryCount int `json:"retries,omitempty"`
	// Error says why the run was not saved.
	Error string `json:"error,omitempty"`
	// UnmountError is a failure of the clean-up, which is not part of the overhead.
	UnmountError string `json:"unmount_error,omitempty"`
}

func (r *RunRecord) addTimings(call string, timings client.Timings) {
	for phase, milliseconds := range timings {
		r.Timings[call+"."+phase] += milliseconds
	}
}

// Execution is one mount of a run whose files were read.
type Execution struct {
	MountStart time.Duration `json:"mount_start"`
	// KnownGeneration was acknowledged before MountStart, as this shard had heard by then.
	KnownGeneration uint64        `json:"known,omitempty"`
	BaseGeneration  uint64        `json:"base"`
	ReadDigest      uint64        `json:"digest"`
	CommitEnd       time.Duration `json:"commit_end"`
	// Generation is the commit's result, or 0 if it failed.
	Generation uint64 `json:"generation,omitempty"`
	Attempts   int    `json:"attempts,omitempty"`
	IsConflict bool   `json:"conflict,omitempty"`
	// IsUnknown means that the commit was abandoned while it could still be applied.
	IsUnknown bool `json:"unknown,omitempty"`
}

func (e Execution) hasNewGeneration() bool { return e.Generation > e.BaseGeneration }

// WriteRecord saves record at path.
func WriteRecord(path string, record *Record) error {
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o644)
}

// ReadRecord loads the record at path.
func ReadRecord(path string) (*Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	record, err := decodeRecord(data)
	if err != nil {
		return nil, fmt.Errorf("record %q: %w", path, err)
	}
	return record, nil
}

func decodeRecord(data []byte) (*Record, error) {
	var record Record
	if err := json.Unmarshal(data, &record); err != nil {
		return nil, err
	}
	if record.Version != recordVersion {
		return nil, fmt.Errorf("it has version %d, and this build reads version %d", record.Version, recordVersion)
	}
	return &record, nil
}

// playedRun joins a run's plan with what happened.
type playedRun struct {
	plan
	*RunRecord
	shardIndex int
}

// joinRecords returns every run of the trace. One that no record holds is unsaved.
func joinRecords(records []*Record) ([]playedRun, error) {
	if len(records) == 0 {
		return nil, fmt.Errorf("a report needs at least one record")
	}
	traffic, shardCount := records[0].Traffic, records[0].Shard.Count
	if err := traffic.Validate(); err != nil {
		return nil, err
	}
	if len(records) != shardCount {
		return nil, fmt.Errorf("the trace has %d shards, and %d records were given", shardCount, len(records))
	}
	trace := traffic.buildTrace(shardCount)
	runs := make([]playedRun, len(trace))
	notPlayed := &RunRecord{Error: "no record holds this run"}
	for index := range runs {
		runs[index] = playedRun{plan: trace[index], RunRecord: notPlayed}
	}
	for _, record := range records {
		if record.Traffic != traffic || record.Shard.Count != shardCount {
			return nil, fmt.Errorf("shard %d played %+v, and shard %d played %+v", record.Shard.Index, record.Traffic, records[0].Shard.Index, traffic)
		}
		for offset, run := range record.Runs {
			if run.Index < 0 || run.Index >= len(runs) || runs[run.Index].RunRecord != notPlayed {
				return nil, fmt.Errorf("run %d of shard %d is recorded twice or is outside the trace of %d runs", run.Index, record.Shard.Index, len(runs))
			}
			runs[run.Index].RunRecord, runs[run.Index].shardIndex = &record.Runs[offset], record.Shard.Index
		}
	}
	return runs, nil
}
