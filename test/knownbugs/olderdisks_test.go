//go:build integration

package knownbugs

import (
	"fmt"
	"testing"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// The only storage node is a majority.
func TestMajorityWithOlderDisksLosesACommitWithoutAnError(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"file": "old"})
	storage, backup := f.Storage[0], f.NewPath()
	storage.Stop()
	storage.SaveDisk(backup)
	f.StartAll()
	f.commitFile("file", "acknowledged")
	storage.RestoreDisk(backup)
	f.StartAll()
	expectedfailure.Run(t, "majority-with-older-disks-loses-commits", `^the head has "old"`, func() error {
		if content := f.readHeadFile("ws", "file"); content != "acknowledged" {
			return fmt.Errorf("the head has %q", content)
		}
		return nil
	})
}
