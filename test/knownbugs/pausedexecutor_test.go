package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMountOutlastsItsTimeoutWhileTheExecutorIsPaused(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	f.executor.Pause()
	expectedfailure.Run(t, "commands-outlast-their-bounds", `^mount --timeout=1s took`, func() error {
		var duration time.Duration
		testcluster.WaitUntil(t, "the mount is sent before its timeout, and exits 76", func() bool {
			startTime := time.Now()
			_, exitCode := f.RunCLI(f.executor, "mount", "ws", f.NewPath(), "--timeout=1s")
			duration = time.Since(startTime)
			return exitCode == 76
		})
		// The bug adds 5 s, and load can only add more.
		if duration > 4*time.Second {
			return fmt.Errorf("mount --timeout=1s took %v", duration)
		}
		return nil
	})
}
