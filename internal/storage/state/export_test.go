package state

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/quillfern/snapws/proto/pb"
)

// TakeCounts returns and resets the numbers of records that apply has read and written.
func (m *Machine) TakeCounts() (reads, writes int) {
	counts := m.counts
	m.counts = accessCounts{}
	return counts.reads, counts.writes
}

// GetMatchSteps returns the steps of glob matches since the last TakeCounts.
func (m *Machine) GetMatchSteps() int { return m.counts.matchSteps }

// PrefetchAll is Prefetch that has read for all entries when it returns.
func (m *Machine) PrefetchAll(database pebble.Reader, firstIndex uint64, commands [][]byte) (stop func()) {
	stop = m.Prefetch(database, firstIndex, commands)
	m.prefetcher.worker.Wait()
	return stop
}

// GetReadCount returns the number of records that the view has read.
func (v *View) GetReadCount() int { return v.counts.reads }

// GetMetadataBytes returns WorkspaceRecord.metadata_bytes.
func (v *View) GetMetadataBytes(workspaceID []byte) int64 {
	return v.getWorkspace(workspaceID).GetMetadataBytes()
}

// MeasureMetadataBytes reads what WorkspaceRecord.metadata_bytes counts.
func (v *View) MeasureMetadataBytes(workspaceID []byte) (byteCount int64) {
	for suffix, value := range v.scan(makeKey(tableRow, workspaceID), nil) {
		if decodeRecord[pb.RowRecord](value).IsCounted {
			byteCount += int64(rowPathOffset + len(suffix) + len(value))
		}
	}
	for _, value := range v.scan(makeKey(tableGeneration, workspaceID), nil) {
		byteCount += decodeRecord[pb.GenerationRecord](value).MetadataBytes
	}
	return byteCount
}

// ListHiddenWorkspaces returns the workspaces that remain only as bases.
func (v *View) ListHiddenWorkspaces() (workspaces []*pb.WorkspaceInfo, _ error) {
	for _, value := range v.scan(makeKey(tableWorkspace), nil) {
		if workspace := decodeRecord[pb.WorkspaceRecord](value); workspace.Status == statusHidden {
			workspaces = append(workspaces, describeWorkspace(workspace))
		}
	}
	return workspaces, nil
}
