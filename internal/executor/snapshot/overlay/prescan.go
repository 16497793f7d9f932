package overlay

import "github.com/quillfern/snapws/internal/executor/snapshot"

// GetScanner implements snapshot.Mount.
func (m *mount) GetScanner() *snapshot.Scanner {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.target == nil {
		return nil
	}
	return m.scanner
}
