//go:build integration

package ondemand

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCollectedNeighborsKeepAMountIncomplete(t *testing.T) {
	f := startWithWrappers(t)
	previous := f.mountIncomplete()
	f.deleteFiles(isThreeOfFour)
	mount := f.mountIncomplete()
	f.discardMount(previous)
	f.collectUntilSwept()
	f.downloads.Disable()
	testcluster.WaitUntil(t, "the download has ended", func() bool { return f.describe(mount).MissingBytes == 0 })
	require.NoError(t, f.readAndCommit(mount))
	expectedfailure.Run(t, "collected-neighbors-keep-a-mount-incomplete", "^the mount still needs its device server$", func() error {
		for deadline := time.Now().Add(time.Second); !f.describe(mount).Complete; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				return errors.New("the mount still needs its device server")
			}
		}
		return nil
	})
}
