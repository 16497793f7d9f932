package snapshot

import (
	"time"

	"golang.org/x/sys/unix"
)

// An inheritedMount has no descriptor yet. One that is opened after a syncfs has reported a writeback error would never report it.
type inheritedMount struct {
	// flusher only records a loss, until OpenFlusher replaces it. The group's mutex guards it.
	flusher *Flusher
}

// AddInheritedMount makes each failed syncfs of the pool at poolPath count for an earlier process's mount there, until OpenFlusher is called for it.
func (g *FlushGroup) AddInheritedMount(stateDirectory, poolPath string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inherited == nil {
		g.inherited = map[string]*inheritedMount{}
	}
	g.inherited[stateDirectory] = &inheritedMount{&Flusher{config: FlusherConfig{StateDirectory: stateDirectory}, fileSystemKey: poolPath}}
}

// callSyncfs records the call's time, and its failure for the mounts on that file system that had no Flusher when it began.
func (g *FlushGroup) callSyncfs(fileSystemKey string, root int) error {
	var unopened []*inheritedMount
	g.mutex.Lock()
	for _, inherited := range g.inherited {
		if inherited.flusher.fileSystemKey == fileSystemKey {
			unopened = append(unopened, inherited)
		}
	}
	g.mutex.Unlock()
	err := unix.Syncfs(root)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.syncfsTimes == nil {
		g.syncfsTimes = map[string]time.Time{}
	}
	if g.syncfsTimes[fileSystemKey] = time.Now(); err != nil {
		for _, inherited := range unopened {
			_ = inherited.flusher.MarkDataLost("syncfs: " + err.Error()) // Each capture of that mount reports it.
		}
	}
	return err
}
