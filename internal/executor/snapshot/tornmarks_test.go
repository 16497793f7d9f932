package snapshot

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
)

func TestRepeatedScanMarksNoFileThatIsWrittenDuringIt(t *testing.T) {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	root, err := directory.Open(".")
	require.NoError(t, err)
	defer root.Close()
	// A path of over 4,095 bytes leaves each scan unfinished.
	require.NoError(t, directory.MkdirAll(strings.Repeat(strings.Repeat("d", 250)+"/", 17), 0o700))
	flusher, err := new(FlushGroup).OpenFlusher(FlusherConfig{Root: int(root.Fd()), StateDirectory: t.TempDir()})
	require.NoError(t, err)
	defer flusher.Close()
	config := ScannerConfig{Root: int(root.Fd()), TornFilesDirectory: t.TempDir(), LossIntervals: []LossInterval{{EndNanos: 1}}, Flusher: flusher}
	for _, isRepeat := range []bool{false, true} {
		scanner, err := NewScanner(config)
		require.NoError(t, err)
		if isRepeat {
			require.NoError(t, directory.WriteFile("intact", nil, 0o600))
		}
		require.ErrorContains(t, scanner.scanTornFiles(t.Context(), []manifest.Tree{scanner.baseTree}), "4095")
		require.Empty(t, scanner.torn.changedNanos)
	}
}
