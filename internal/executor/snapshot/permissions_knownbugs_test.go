package snapshot

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestCaptureUndoesAChmodToItsTemporaryMode(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/file", nil, 0o200))
	scanner, root := openUnprivilegedScanner(t, directory, t.TempDir())
	defer root.Close()
	file, restoreMode, err := scanner.openDenied(scanner.Root, "file", fileFlags, 0o400)
	require.NoError(t, err)
	defer unix.Close(file)
	require.NoError(t, os.Chmod(directory+"/file", 0o600))
	require.NoError(t, restoreMode())
	expectedfailure.Run(t, "capture-undoes-a-chmod", `^the mode is 0200`, func() error {
		if mode := readMode(t, directory+"/file"); mode != 0o600 {
			return fmt.Errorf("the mode is %#o, expected 0600", mode)
		}
		return nil
	})
}
