//go:build integration

package isolation

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

// fixture runs shell scripts in a directory that every user can write, with snapws on PATH.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	directory string
}

func newFixture(t *testing.T, cluster *testcluster.Cluster) *fixture {
	directory := cluster.NewPath()
	require.NoError(t, errors.Join(os.Mkdir(directory, 0o777), os.Chmod(directory, 0o777)))
	return &fixture{cluster, t, directory}
}

// runScript returns the output of a script that must succeed. $WS is a name of its own, and $AS_USER drops privilege.
// The function "fails" succeeds if its command fails, and "wait_for" waits for a file.
func (f *fixture) runScript(script string) string {
	f.t.Helper()
	const prelude = `set -eu
fails() { if "$@"; then echo "unexpected success: $*" >&2; exit 1; fi; }
wait_for() { timeout 120 sh -c 'until [ -e "$0" ]; do sleep 0.02; done' "$1"; }
`
	command := exec.CommandContext(f.t.Context(), "sh", "-c", prelude+script)
	asUser := "env"
	if os.Geteuid() == 0 {
		asUser = "setpriv --reuid 54321 --regid 54321 --clear-groups"
	}
	command.Dir = f.directory
	command.Env = append(command.Environ(), "PATH="+filepath.Dir(f.Binary)+":/usr/sbin:/usr/bin:/sbin:/bin", "SNAPWS_SOCKET="+f.Executors[0].Socket,
		"WS=ws"+filepath.Base(f.directory), "TOP="+f.directory, "TMPDIR="+f.directory, "AS_USER="+asUser, "PRELUDE="+prelude, "GORACE=atexit_sleep_ms=0",
		"SNAPWS_GUARD_REGISTRY="+f.Directory)
	// Files, because a process that a failed script leaves behind would keep a pipe open.
	var outputs [2]*os.File
	for index := range outputs {
		file, err := os.CreateTemp(f.t.TempDir(), "")
		require.NoError(f.t, err)
		defer file.Close()
		outputs[index] = file
	}
	command.Stdout, command.Stderr = outputs[0], outputs[1]
	runErr := command.Run()
	output, outputErr := os.ReadFile(outputs[0].Name())
	messages, messagesErr := os.ReadFile(outputs[1].Name())
	require.NoError(f.t, errors.Join(runErr, outputErr, messagesErr), "%s\n%s", output, messages)
	return string(output)
}

// runSubtests runs parallel subtests on one cluster.
func runSubtests(t *testing.T, config testcluster.Config, tests map[string]func(t *testing.T, f *fixture)) {
	cluster := testcluster.Start(t, config)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t, cluster))
		})
	}
}
