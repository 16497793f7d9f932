//go:build integration

package knownbugs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// checkOutputTime returns an error if, in the newest generation, output differs from input and is not older than it.
func (f *fixture) checkOutputTime(output, input string) error {
	f.t.Helper()
	directory := f.mountWorkspace("ws")
	inputInfo, err := os.Stat(filepath.Join(directory, input))
	require.NoError(f.t, err)
	outputInfo, err := os.Stat(filepath.Join(directory, output))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	require.NoError(f.t, err)
	builtFrom, current := f.readFile(directory, output), f.readFile(directory, input)
	if builtFrom != current && !inputInfo.ModTime().After(outputInfo.ModTime()) {
		return fmt.Errorf("%s was built from %q and looks current beside %s with %q", output, builtFrom, input, current)
	}
	return nil
}

func TestUndeclaredOutputOfAnOldInputLooksCurrent(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"input": "old"})
	editor, builder := f.mountWorkspace("ws"), f.mountWorkspace("ws")
	f.writeFile(editor, "input", "new")
	f.commitMount(editor)
	f.writeFile(builder, "output", f.readFile(builder, "input"))
	f.commitMount(builder)
	expectedfailure.Run(t, "stale-outputs-look-current", `built from "old" and looks current`, func() error { return f.checkOutputTime("output", "input") })
}
