package overlay

import "github.com/quillfern/snapws/internal/executor/snapshot"

// GetScanner returns the scanner of the upper directory, or nil after the mount has ended. The caller must not use it beyond Unmount.
func (m *mount) GetScanner() *snapshot.Scanner {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.target == nil {
		return nil
	}
	return m.scanner
}
