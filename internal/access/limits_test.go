package access

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestLimitsApplyToEachToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &limiter{limits: Limits{CallCount: 2, StreamCount: 1, CallsPerSecond: 4, UploadBytes: 100}, usages: map[[sha256.Size]byte]*tokenUsage{}}
		admit := func(tokenNumber byte, isEndless bool) *admission {
			admitted, err := l.admitCall([sha256.Size]byte{tokenNumber}, isEndless)
			require.NoError(t, err)
			return admitted
		}
		requireBusy := func(isEndless bool, message string) {
			_, err := l.admitCall([sha256.Size]byte{1}, isEndless)
			require.True(t, apierror.HasCode(err, apierror.Busy))
			require.ErrorContains(t, err, message)
		}
		first, second, watch := admit(1, false), admit(1, false), admit(1, true)
		requireBusy(false, "2 running calls")
		requireBusy(true, "1 running watches")
		admit(2, false).release()

		require.NoError(t, first.growUpload(60))
		require.True(t, apierror.HasCode(second.growUpload(60), apierror.Busy))
		second.release()
		require.NoError(t, first.growUpload(100))
		require.True(t, apierror.HasCode(first.growUpload(101), apierror.LimitExceeded))
		first.release()

		admit(1, false).release()
		requireBusy(false, "4 calls per second")
		time.Sleep(time.Second)
		l.pruneUsages(time.Now())
		require.Len(t, l.usages, 1, "only the token with a running call is retained")
		watch.release()
		l.pruneUsages(time.Now())
		require.Empty(t, l.usages)
	})
}

func TestUnsavedUploadCountsUntilStorageHasDeletedIt(t *testing.T) {
	l := &limiter{limits: Limits{CallCount: 1, StreamCount: 1, CallsPerSecond: 1000, UploadBytes: 100}, usages: map[[sha256.Size]byte]*tokenUsage{}}
	upload := func(byteCount, unsavedBytes int64) error {
		admitted, err := l.admitCall([sha256.Size]byte{}, false)
		require.NoError(t, err)
		defer admitted.release()
		defer admitted.retainUpload(unsavedBytes)
		return admitted.growUpload(byteCount)
	}
	require.NoError(t, upload(90, 60))
	for range unsavedUploadMinutes + 1 {
		require.NoError(t, upload(40, 0))
		require.True(t, apierror.HasCode(upload(41, 0), apierror.Busy))
		l.pruneUsages(time.Now().Add(time.Minute))
	}
	require.Empty(t, l.usages)
	require.NoError(t, upload(100, 0))
}
