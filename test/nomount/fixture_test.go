// Package nomount tests the calls that read and write a workspace without a mount.
package nomount

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/integration"
	"github.com/quillfern/snapws/test/testcluster"
)

// fixture is one workspace of a cluster that other tests may share.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	workspace string
	// writer and reader are different executors.
	writer, reader *client.Client
}

func newFixture(t *testing.T, cluster *testcluster.Cluster) *fixture {
	return &fixture{cluster, t, strings.ReplaceAll(t.Name(), "/", "-"), cluster.Executors[0].Client, cluster.Executors[1].Client}
}

func requireSQLite(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		integration.SkipUnlessRequired(t, "this test needs sqlite3")
	}
}

// runSubtests runs parallel subtests on one cluster.
func runSubtests(t *testing.T, config testcluster.Config, tests map[string]func(*testing.T, *fixture)) {
	t.Parallel()
	cluster := testcluster.Start(t, config)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t, cluster))
		})
	}
}

// runScript runs a shell script in directory, with snapws on PATH and the workspace in $WS, and returns its output.
func (f *fixture) runScript(directory, script string) string {
	f.t.Helper()
	return testcluster.RunTool(f.t, "env", "--chdir", directory, "PATH="+filepath.Dir(f.Binary)+":"+os.Getenv("PATH"),
		"SNAPWS_SOCKET="+f.Executors[1].Socket, "WS="+f.workspace, "GORACE=atexit_sleep_ms=0", "bash", "-euc", defineWithID+script)
}

// create creates the workspace from what script writes.
func (f *fixture) create(script string) {
	f.t.Helper()
	directory := f.t.TempDir()
	f.runScript(directory, script)
	_, err := f.writer.Create(f.t.Context(), f.workspace, client.CreateOptions{From: directory})
	require.NoError(f.t, err)
}

func (f *fixture) mount(options client.MountOptions) string {
	f.t.Helper()
	mount, err := f.writer.Mount(f.t.Context(), f.workspace, f.NewPath(), options)
	require.NoError(f.t, err)
	return mount.Path
}

// commit runs each script in a new mount, and commits it.
func (f *fixture) commit(scripts ...string) {
	f.t.Helper()
	for _, script := range scripts {
		directory := f.mount(client.MountOptions{})
		f.runScript(directory, script)
		_, err := f.writer.Commit(f.t.Context(), directory, client.CommitOptions{Message: "edit"})
		require.NoError(f.t, err)
		require.NoError(f.t, f.writer.Unmount(f.t.Context(), directory, client.UnmountOptions{}))
	}
}

func (f *fixture) getGenerationID(generation uint64) string {
	if generation == 0 {
		return ""
	}
	return testcluster.GetGenerationID(f.t, f.writer, f.workspace, generation)
}

// defineWithID defines a shell function that prints a generation of $WS, and the flag with its ID.
const defineWithID = `with_id() { echo $1 --generation-id $(snapws ls $WS --generation $1 --json | sed 's/.*"generation_id":"//; s/".*//'); }; `
