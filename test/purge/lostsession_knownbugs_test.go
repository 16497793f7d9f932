package purge

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPurgeOmitsAnExecutorWhoseSessionWasLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{})
	executors := cluster.Executors
	cluster.Executors = executors[:1]
	cluster.StartAll()
	cluster.Executors = executors
	f := &fixture{Cluster: cluster, t: t, api: executors[0].Client, random: rand.NewChaCha8([32]byte{})}
	marker, content := f.newSecret()
	f.Create("ws", "")
	f.commitFiles(executors[0], "ws", "", map[string]string{"secret": content})
	f.stopSurvivor()
	executors[1].Start()
	executors[1].WaitReady()
	f.requireFiles(executors[1], "ws", map[string]string{"secret": content})
	executors[1].Stop()
	f.DeclareLost()
	var isListed bool
	testcluster.WaitUntil(t, "every running node has erased the content", func() bool {
		remaining := f.runPurge("delete", "ws", "--purge").Remaining
		isListed = len(remaining) == 1 && remaining[0].Name == executors[1].Name
		return isListed || len(remaining) == 0
	})
	expectedfailure.Run(t, "purge-omits-an-executor-of-a-lost-session", `^the purge omits the executor`, func() error {
		if !isListed && len(findMarkers(t, executors[1:], marker)) > 0 {
			return errors.New("the purge omits the executor that has the content")
		}
		return nil
	})
	executors[1].Restart()
	testcluster.WaitUntil(t, "the returned executor has erased the content", func() bool { return len(findMarkers(t, executors[1:], marker)) == 0 })
}
