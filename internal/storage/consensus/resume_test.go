package consensus

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// No log is truncated, so the test's download is the only one.
func TestDownloadResumesAfterARefusedTable(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, func(config *Config) { config.tableBytes = 2048 })
	c.propose(50)
	c.checkState(c.members...)
	source, receiver := c.members[0], c.members[1].node.Load()
	var openCount, tableCount atomic.Int64
	source.intercept.Store(new(func(request *http.Request) bool {
		if request.URL.Path == snapshotOpenPath {
			openCount.Add(1)
		}
		return request.URL.Path != snapshotTablePath || tableCount.Add(1) != 3
	}))
	lane := laneKey{source.member.GetId(), source.member.GetAddress()}
	_, err := receiver.downloadSnapshot(t.Context(), lane)
	require.Error(t, err)
	_, err = receiver.downloadSnapshot(t.Context(), lane)
	require.NoError(t, err)
	progress, err := receiver.store.ReadProgress()
	require.NoError(t, err)
	require.EqualValues(t, 1, openCount.Load())
	require.EqualValues(t, progress.GetTableCount()+1, tableCount.Load(), "only the refused table is requested twice")
}
