package writeback

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// startWithCacheInMemory starts a cluster for which corruptCache works.
func startWithCacheInMemory(t *testing.T, backend string, executorFlags ...string) *testcluster.Cluster {
	testcluster.RequirePrivilege(t)
	cluster := testcluster.Init(t, testcluster.Config{Backend: backend, StorageCount: 1, ExecutorCount: 1, ExecutorFlags: executorFlags})
	require.NoError(t, os.MkdirAll(cluster.Executors[0].DataDirectory, 0o700))
	require.NoError(t, unix.Mount("test", cluster.Executors[0].DataDirectory, "tmpfs", 0, "mode=700"))
	cluster.StartAll()
	return cluster
}

// corruptCache replaces "intact" in the executor's segments. On tmpfs a write through a mapping changes no timestamp, like a failing disk.
func corruptCache(t *testing.T, w *workspace) {
	w.mount(0, "").unmount()
	paths, err := filepath.Glob(w.cluster.Executors[0].DataDirectory + "/cache/*/*.segment")
	require.NoError(t, err)
	corruptedCount := 0
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		if offset := bytes.Index(mapping, []byte("intact")); offset >= 0 {
			copy(mapping[offset:], "rotten")
			corruptedCount++
		}
		require.NoError(t, unix.Munmap(mapping))
		require.NoError(t, file.Close())
	}
	require.Equal(t, 1, corruptedCount)
}

func TestEditNeverCommitsCorruptBaseBytes(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := startWithCacheInMemory(t, backend)
		for script, path := range map[string]string{"echo edit >>file": "file", "sed -i '$aedit' file": "file", "mv file moved; echo edit >>moved": "moved"} {
			w := newWorkspace(t, cluster, "echo intact >file")
			corruptCache(t, w)
			mount, err := w.getClient(0).Mount(t.Context(), w.name, cluster.NewPath(), client.MountOptions{})
			if backend == testcluster.Copy {
				requireCode(t, err, client.ErrUnavailable) // A copy finds the damage as it reads.
			} else {
				require.NoError(t, err)
				r := &run{Mount: mount, t: t, client: w.getClient(0)}
				r.execute(script).failCommit(plain, client.ErrBaseDamaged)
				require.NoError(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{Discard: true}))
			}
			w.change(script)
			require.Equal(t, files{path: "intact\nedit\n"}, w.readHead())
			require.NoError(t, os.RemoveAll(cluster.Executors[0].DataDirectory+"/cache"))
		}
	})
}

func TestKnownDamageRefusesChangesWithoutNewContent(t *testing.T) {
	t.Parallel()
	cluster := startWithCacheInMemory(t, testcluster.Overlay, "--cache-scrub-period", "200ms")
	w := newWorkspace(t, cluster, "echo intact >file; echo 1 >other")
	runs := map[string]*run{}
	for _, script := range []string{"grep -q intact file || rm other", "grep intact file >other || true", `ln -s "$(cat file)" link`, `mkdir "$(cat file)"`} {
		runs[script] = w.mount(0, "")
	}
	corruptCache(t, w)
	testcluster.WaitUntil(t, "the scrub has found the damage", func() bool { return cluster.Executors[0].ReadMetric("snapws_cache_damaged_segments_total") == 1 })
	for script, r := range runs {
		r.execute(script).failCommit(plain, client.ErrBaseDamaged)
	}
	require.Equal(t, files{"file": "intact\n", "other": "1\n"}, w.readHead())
}

func TestScrubFindsCorruption(t *testing.T) {
	t.Parallel()
	cluster := startWithCacheInMemory(t, testcluster.Overlay, "--cache-scrub-period", "200ms")
	w := newWorkspace(t, cluster, "echo intact >file")
	corruptCache(t, w)
	testcluster.WaitUntil(t, "the scrub has found the damage", func() bool { return cluster.Executors[0].ReadMetric("snapws_cache_damaged_segments_total") == 1 })
	require.Equal(t, files{"file": "intact\n"}, w.readHead())
}
