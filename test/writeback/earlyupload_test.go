package writeback

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestClosedFilesAreUploadedBeforeTheCommit(t *testing.T) {
	t.Parallel()
	const fileBytes, writeScript = 4 << 20, "head -c 4M /dev/urandom >"
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Overlay})
	executor, w := cluster.Executors[0], newWorkspace(t, cluster, "echo 1 >file")
	_, err := w.getClient(0).SetRules(t.Context(), w.name, client.PathRules{Exclude: []string{"*.tmp"}})
	require.NoError(t, err)
	r := w.mount(0, "")
	// measureUpload returns the bytes that the executor uploaded since its last call.
	var totalBytes float64
	measureUpload := func() int {
		previous := totalBytes
		totalBytes = executor.ReadMetric("snapws_upload_bytes_total")
		return int(totalBytes - previous)
	}
	uploadEarly := func(script string) {
		measureUpload()
		r.execute(script)
		testcluster.WaitUntil(t, "the file is uploaded", func() bool { return executor.ReadMetric("snapws_upload_bytes_total") >= totalBytes+fileBytes })
		require.Equal(t, fileBytes, measureUpload())
	}
	commitAndCompare := func() {
		r.commit(plain)
		expected := r.readFiles()
		delete(expected, "excluded.tmp")
		require.True(t, maps.Equal(expected, w.readHead()))
	}

	uploadEarly(writeScript + "excluded.tmp; " + writeScript + "first")
	require.Len(t, w.readLog(), 1)
	require.Equal(t, files{"file": "1\n"}, w.readHead())
	commitAndCompare()
	require.Zero(t, measureUpload())
	require.EqualValues(t, fileBytes, executor.ReadMetric("snapws_early_upload_used_bytes_total"))

	uploadEarly(writeScript + "second")
	r.execute("echo edit | dd of=second conv=notrunc; mv second renamed")
	commitAndCompare()
	require.Zero(t, measureUpload(), "the edited chunk is inline")

	// A restarted node has a new boot ID, so its receipts no longer count.
	uploadEarly(writeScript + "third")
	for _, node := range cluster.Storage {
		node.Restart()
	}
	commitAndCompare()
}
