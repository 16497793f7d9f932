//go:build integration

package fanout

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// Each generation replaces one file, and the generations together exceed the cache. An added file keeps a live chunk in each segment.
func TestRebasedMountLeavesRoomInASmallCache(t *testing.T) {
	for _, test := range []struct {
		fileBytes, generationCount int
		addsFiles                  bool
	}{{2_000_000, 20, false}, {2_000_000, 20, true}, {5_000_000, 8, true}, {9_000_000, 5, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2})
			reader, writer := cluster.Executors[0], cluster.Executors[1]
			reader.Stop()
			reader.Argv = append(reader.Argv, "--cache-size=20000000")
			reader.Restart()
			cluster.Create("ws", "")
			rebased, written := cluster.Mount(reader, "ws", client.MountOptions{Complete: true}), cluster.Mount(writer, "ws", client.MountOptions{Complete: true})
			random, content := rand.NewChaCha8([32]byte{}), make([]byte, test.fileBytes)
			for index := range test.generationCount {
				_, _ = random.Read(content) // It cannot fail.
				require.NoError(t, os.WriteFile(filepath.Join(written.Path, "index"), content, 0o644))
				if test.addsFiles {
					require.NoError(t, os.WriteFile(filepath.Join(written.Path, fmt.Sprint("note", index)), content[:100], 0o644))
				}
				_, err := writer.Client.Commit(t.Context(), written.Path, client.CommitOptions{})
				require.NoError(t, err)
				_, err = reader.Client.Rebase(t.Context(), rebased.Path, client.RebaseOptions{})
				require.NoError(t, err, "rebase %d", index)
				actual, err := os.ReadFile(filepath.Join(rebased.Path, "index"))
				require.NoError(t, err)
				require.True(t, bytes.Equal(content, actual))
			}
		})
	}
}
