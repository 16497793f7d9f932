package fleet_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func requireTool(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("this test needs %s", name)
	}
}

func TestPackageVersionsSortAsReleasesDo(t *testing.T) {
	requireTool(t, "dpkg")
	previous := "0"
	for _, version := range []string{
		"0.0.0+git202701010000.abcdef0", "1.2.0-beta-2", "1.2.0-rc1", "1.2.0-rc1-5-gabcdef0",
		"1.2.0-rc2", "1.2.0", "1.2.0-9-gabcdef0", "1.2.0-10-g0123456", "1.2.1-rc1",
	} {
		converted := strings.TrimSpace(testcluster.RunTool(t, "../../deploy/debian/convert-version", version))
		testcluster.RunTool(t, "dpkg", "--compare-versions", previous, "lt", converted)
		previous = converted
	}
}

func TestPostinstAcceptsAnExistingGroupOrUser(t *testing.T) {
	testcluster.RequirePrivilege(t)
	requireTool(t, "useradd")
	for _, preparation := range []string{"true", "groupadd snapws", "useradd --system --gid root snapws"} {
		configuration := t.TempDir()
		for name, content := range map[string]string{"passwd": "root:x:0:0::/root:/bin/sh\n", "group": "root:x:0:\n", "login.defs": ""} {
			require.NoError(t, os.WriteFile(filepath.Join(configuration, name), []byte(content), 0o644))
		}
		// The script runs twice, as for an upgrade, and sees none of this machine's accounts or services.
		owner := testcluster.RunTool(t, "unshare", "--mount", "--propagation=private", "sh", "-ec", `
			mount --bind "$0" /etc; mount -t tmpfs none /var; mount -t tmpfs none /run; $1
			sh ../../deploy/debian/postinst configure; sh ../../deploy/debian/postinst configure
			stat --format %U:%G /var/lib/snapws/storage`, configuration, preparation)
		require.Contains(t, owner, "snapws:snapws\n", preparation)
	}
}
