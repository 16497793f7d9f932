package writeback

import (
	"testing"

	"github.com/quillfern/snapws/test/testcluster"
)

// The namespace of a package that starts later would inherit these tests' mounts, and keep them through a simulated reboot.
func TestMain(m *testing.M) { testcluster.RunInMountNamespace(m) }
