//go:build integration

package longrun

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/test/testcluster"
)

// readDocumentedCapabilities returns those of the executor's Podman command, in lower case.
func readDocumentedCapabilities(t *testing.T) []string {
	page, err := os.ReadFile("../../docs/containers.md")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?s)--name snapws-executor.*?--cap-add (\S+)`).FindSubmatch(page)
	require.NotNil(t, match)
	return strings.Split(strings.ToLower(string(match[1])), ",")
}

func buildCapabilityWrapper(capabilities []string) []string {
	return []string{"setpriv", "--no-new-privs", "--inh-caps=-all", "--bounding-set=-all,+" + strings.Join(capabilities, ",+")}
}

func TestContainerGrantsEveryCapabilityThatTheExecutorUses(t *testing.T) {
	var used []string
	for _, capability := range environment.AllCapabilities {
		used = append(used, capability.String())
	}
	require.ElementsMatch(t, used, readDocumentedCapabilities(t))
}

func TestRunsWithTheCapabilitiesOfTheContainer(t *testing.T) {
	testcluster.RequirePrivilege(t)
	for name, omitted := range map[string]string{"all": "", "without-lease": "lease"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.NewCgroup(t, cgroup.AnyVersion) // It skips the test before a cluster starts.
			cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Overlay, StorageCount: 1, ExecutorCount: 1})
			executor := cluster.Executors[0]
			executor.Stop()
			capabilities := slices.DeleteFunc(readDocumentedCapabilities(t), func(name string) bool { return name == omitted })
			executor.Argv = slices.Concat(buildCapabilityWrapper(capabilities), executor.Argv)
			executor.Restart()
			runScript(t, cluster, cgroup.AnyVersion, `
				snapws create "$WS"
				upstream 'echo base >notes'
				snapws mount "$WS" other-group --owner 0:1000
				snapws mount "$WS" m --owner 1000:1000 --cgroup "$CGROUP"
				upstream 'echo upstream >>notes'
				exec 3>>m/notes
				fails busy snapws rebase m --live 3>&-
				exec 3>&-
				snapws rebase m --live
				echo own >>m/notes
				snapws commit m
				snapws unmount m
				equals "$(snapws cat "$WS" notes | xargs)" "base upstream own"`)
		})
	}
}

func TestDoctorNamesMissingCapabilities(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	capabilities := slices.DeleteFunc(readDocumentedCapabilities(t), func(name string) bool { return name == "setfcap" || name == "dac_read_search" })
	arguments := append(buildCapabilityWrapper(capabilities), cluster.Binary, "doctor", "--socket", cluster.Executors[0].Socket)
	output, _ := exec.Command(arguments[0], arguments[1:]...).CombinedOutput() // A failed check is exit code 1.
	require.Regexp(t, "privilege.*lacks CAP_DAC_READ_SEARCH and CAP_SETFCAP", string(output))
	require.Regexp(t, "overlay.*lacks CAP_DAC_READ_SEARCH", string(output))
}
