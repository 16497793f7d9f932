package snapshot

import (
	"time"

	"golang.org/x/sys/unix"
)

// AddInheritedMount makes each failed syncfs of the pool at poolPath count for an earlier process's mount there, also while it has no open Flusher.
// A descriptor that is opened after a syncfs has reported a writeback error would never report it.
func (g *FlushGroup) AddInheritedMount(stateDirectory, poolPath string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inherited == nil {
		g.inherited = map[string]*Flusher{}
	}
	g.inherited[stateDirectory] = &Flusher{config: FlusherConfig{StateDirectory: stateDirectory}, fileSystemKey: poolPath}
}

// callSyncfs records the call's time, and its failure for the inherited mounts on that file system.
func (g *FlushGroup) callSyncfs(fileSystemKey string, root int) error {
	err := unix.Syncfs(root)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.syncfsTimes == nil {
		g.syncfsTimes = map[string]time.Time{}
	}
	if g.syncfsTimes[fileSystemKey] = time.Now(); err != nil {
		for _, f := range g.inherited {
			if f.fileSystemKey == fileSystemKey {
				_ = f.MarkDataLost("syncfs: " + err.Error()) // Each capture of that mount reports it.
			}
		}
	}
	return err
}
