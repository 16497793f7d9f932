package cli

import (
	"os"
	"runtime/debug"
	"sync"
	"time"
)

const (
	startupGCPercent = 400
	startupDuration  = 100 * time.Millisecond
)

// deferFirstCollection spares a short command a garbage collection, whose default threshold the initialization alone nearly reaches.
// The setting ends after startupDuration, or at an earlier call of restore. See journal/gateway.md.
func deferFirstCollection() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previous := debug.SetGCPercent(startupGCPercent)
	restore = sync.OnceFunc(func() { debug.SetGCPercent(previous) })
	time.AfterFunc(startupDuration, restore)
	return restore
}
