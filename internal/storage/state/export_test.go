package state

// TakeCounts returns and resets the numbers of records that apply has read and written.
func (m *Machine) TakeCounts() (reads, writes int) {
	counts := m.counts
	m.counts = accessCounts{}
	return counts.reads, counts.writes
}

// GetReadCount returns the number of records that the view has read.
func (v *View) GetReadCount() int { return v.counts.reads }
