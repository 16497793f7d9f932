package knownbugs

import (
	"testing"
	"time"

	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestPauseShorterThanTheLeaseExpiresIt(t *testing.T) {
	// With this TTL, an executor renews its lease every 30 to 60 s.
	const leaseTTL, timeSinceRenewal, pause = 10 * time.Minute, 50 * time.Second, 570 * time.Second
	cluster := statetest.New(t)
	cluster.Configure(time.Hour, leaseTTL)
	cluster.Create("ws", "file=old")
	mount := cluster.Open("ws", 0)
	cluster.Advance(timeSinceRenewal + pause)
	expectedfailure.Run(t, "leases-end-early", `no longer pins its base`, func() error {
		_, err := cluster.Submit(t.Context(), mount.NewCommit(statetest.NewDelta("file=new")))
		return err
	})
}
