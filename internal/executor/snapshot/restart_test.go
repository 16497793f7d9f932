package snapshot

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The clock can tick between the write and the stop, so the case has several rounds.
func TestShutdownStampCoversAChangeInTheSameClockTick(t *testing.T) {
	const roundCount = 10
	for range roundCount {
		root, err := os.Open(t.TempDir())
		require.NoError(t, err)
		t.Cleanup(func() { root.Close() })
		config := FlusherConfig{Root: int(root.Fd()), StateDirectory: t.TempDir()}
		var group FlushGroup
		_, err = group.OpenFlusher(config)
		require.NoError(t, err)
		path := filepath.Join(root.Name(), "empty")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		group.Close()

		var record RestartRecord
		record.AddRestart(config.Root, config.StateDirectory)
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(path, &stat))
		require.Less(t, stat.Ctim.Nano(), record.LossIntervals[0].StartNanos)
	}
}
