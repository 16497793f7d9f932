package workspaceapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
)

func TestListsWaitForTheirTenantsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageBytes, sharePages = 1 << 20, 10
		memory := &listMemory{keyedsemaphore.NewShared(4*sharePages*pageBytes, sharePages*pageBytes), 8 * sharePages * pageBytes}
		readCount := 0
		// startCall returns the function that ends the call.
		startCall := func(tenant string, pageCount int) (func(), error) {
			ctx := WithScope(t.Context(), Scope{MountID: tenant})
			readCount = 0
			retainedCount, release, err := readList(ctx, memory, func(retain retainFunc) (retainedCount int, _ error) {
				readCount++
				for range pageCount {
					if retain(pageBytes) {
						retainedCount++
					}
				}
				return retainedCount, nil
			})
			require.True(t, err != nil || retainedCount == pageCount)
			return release, err
		}
		endStalled, err := startCall("acme", sharePages-1)
		require.NoError(t, err)
		require.Equal(t, 1, readCount)
		_, err = startCall("acme", 2)
		require.True(t, apierror.HasCode(err, apierror.Busy), err)
		_, _, err = readList(WithScope(t.Context(), Scope{MountID: "acme"}), memory, func(retain retainFunc) (bool, error) { return retain(freeListBytes), nil })
		require.NoError(t, err)
		_, err = startCall("other", sharePages)
		require.NoError(t, err)

		time.AfterFunc(maxExportWait/2, endStalled)
		_, err = startCall("acme", 2*sharePages)
		require.NoError(t, err)
		require.Equal(t, 2, readCount)
		_, err = startCall("third", 8*sharePages+1)
		require.True(t, apierror.HasCode(err, apierror.LimitExceeded), err)
	})
}
