package consensus

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/consensus/store"
	"github.com/quillfern/snapws/test/integration"
)

func encodeEntryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }

func editDatabase(name string, edit func(database *pebble.DB, lastIndex uint64) error) func(*testing.T, string, uint64) {
	return func(t *testing.T, directory string, lastIndex uint64) {
		database, err := pebble.Open(filepath.Join(directory, name), &pebble.Options{})
		require.NoError(t, err)
		require.NoError(t, edit(database, lastIndex))
		require.NoError(t, database.Flush())
		require.NoError(t, database.Close())
	}
}

func editFiles(pattern string, edit func(path string) error) func(*testing.T, string, uint64) {
	return func(t *testing.T, directory string, _ uint64) {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, edit(path))
		}
	}
}

func TestNodeWithDamagedRaftDataCatchesUp(t *testing.T) {
	integration.RequireTag(t)
	t.Parallel()
	garbage := []byte("\xff\xff\xff garbage")
	damages := map[string]func(t *testing.T, directory string, lastIndex uint64){
		"gap in the log": editDatabase("log", func(log *pebble.DB, lastIndex uint64) error { return log.Delete(encodeEntryKey(lastIndex-2), nil) }),
		"undecodable entry": editDatabase("log", func(log *pebble.DB, lastIndex uint64) error {
			return log.Set(encodeEntryKey(lastIndex-2), garbage, nil)
		}),
		"undecodable bounds":   editDatabase("log", func(log *pebble.DB, _ uint64) error { return log.Set([]byte("h"), garbage, nil) }),
		"undecodable position": editDatabase("state", func(state *pebble.DB, _ uint64) error { return state.Set([]byte("r"), garbage, pebble.NoSync) }),
	}
	for _, pattern := range []string{"marker.format-version*", "marker.manifest*", "marker*", "MANIFEST*", "OPTIONS*", "*.sst"} {
		for _, database := range []string{"log/", "state/"} {
			damages["removed "+database+pattern] = editFiles(database+pattern, os.Remove)
			if pattern[0] != 'm' {
				damages["emptied "+database+pattern] = editFiles(database+pattern, func(path string) error { return os.Truncate(path, 0) })
				damages["overwritten "+database+pattern] = editFiles(database+pattern, func(path string) error { return os.WriteFile(path, garbage, 0o600) })
			}
		}
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, nil)
			m := c.listFollowers()[0]
			c.stop(m) // This flushes the state, and the next start flushes the log.
			c.start(m)
			c.propose(5)
			c.checkState(m)
			lastIndex := m.node.Load().Status().AppliedIndex
			c.kill(m)
			packPath := filepath.Join(m.config.DataDirectory, "packs")
			require.NoError(t, os.WriteFile(packPath, nil, 0o600))
			damage(t, filepath.Join(m.config.DataDirectory, "raft"), lastIndex)
			c.start(m)
			c.checkState(m)
			require.FileExists(t, packPath)
		})
	}
}

// A gap before the applied index shows only when a follower that lags needs the entry.
func TestLeaderThatFindsAGapInItsLogStopsAndCatchesUp(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.checkState(c.members...)
	damaged, lagging := c.members[0], c.members[1]
	c.stop(lagging)
	c.propose(10)
	c.checkState(damaged)
	lastIndex := damaged.node.Load().Status().AppliedIndex
	c.stop(damaged)
	removeEntry := editDatabase("log", func(log *pebble.DB, lastIndex uint64) error { return log.Delete(encodeEntryKey(lastIndex-5), nil) })
	removeEntry(t, filepath.Join(damaged.config.DataDirectory, "raft"), lastIndex)
	c.start(damaged)
	c.checkState(damaged)
	c.pauseElections(damaged)
	damaged.config.isElectionPaused.Store(false) // Only it can win the election that a restart forces.
	c.start(lagging)
	c.waitUntil("the damaged member stops", func() bool { return len(damaged.exit) > 0 })
	require.ErrorIs(t, <-damaged.exit, store.ErrCorrupt)
	c.setElectionsPaused(false)
	c.start(damaged)
	c.checkState(c.members...)
	require.DirExists(t, filepath.Join(damaged.config.DataDirectory, "raft.corrupt"))
}
