//go:build integration

package ondemand

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPopulatedMappingRepeatsAFailedRead(t *testing.T) {
	const maxReadCount = 100
	f := startWithWrappers(t, "--read-timeout=1s")
	mount := f.mountIncomplete()
	f.forEachStorageNode((*testcluster.Node).Pause)
	misses := f.executor.DelayAt("fetch.before-miss", 0)
	reader := f.startProcess("/proc/self/exe", populateCommand, mount.Path+"/"+f.getLargePath(0))
	testcluster.WaitUntil(t, "mmap has returned, or repeats its read", func() bool { return !reader.isRunning() || misses.GetHitCount() > maxReadCount })
	expectedfailure.Run(t, "populated-mapping-repeats-a-failed-read", `^mmap has read one page over \d+ times$`, func() error {
		if reader.isRunning() {
			return fmt.Errorf("mmap has read one page over %d times", maxReadCount)
		}
		return nil
	})
	require.NoError(t, reader.Process.Kill())
	<-reader.exited
}
