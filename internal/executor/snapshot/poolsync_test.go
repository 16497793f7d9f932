package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMountsOfAPoolShareASyncfsThatCoversThem(t *testing.T) {
	getTime := func(seconds int64) time.Time { return time.Unix(1000+seconds, 0) }
	var r poolSyncRecord
	require.False(t, r.needsSyncfs(getTime(0), getTime(10)))
	require.True(t, r.needsSyncfs(getTime(0), getTime(11)))

	r.addCleanInterval(getTime(5), getTime(60))
	require.False(t, r.needsSyncfs(getTime(5), getTime(62)))
	require.True(t, r.needsSyncfs(getTime(4), getTime(62)), "an error can precede the other mount")
	require.True(t, r.needsSyncfs(time.Time{}, getTime(62)), "a recovered mount")
	require.True(t, r.needsSyncfs(getTime(5), getTime(66)), "one mount renews the record")
	require.False(t, r.needsSyncfs(getTime(5), getTime(67)))
	require.True(t, r.needsSyncfs(getTime(5), getTime(71)), "that call has not succeeded")

	r.addCleanInterval(getTime(50), getTime(80))
	require.False(t, r.needsSyncfs(getTime(5), getTime(81)))
	r.addCleanInterval(getTime(85), getTime(100))
	r.addCleanInterval(getTime(0), getTime(82))
	require.True(t, r.needsSyncfs(getTime(80), getTime(101)), "an error can lie in the gap")
}
