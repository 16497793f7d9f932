package storage

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

func TestBacklogsOfOtherRequestsLeaveRoomForSmallCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newService(Config{}, nil, nil, nil, nil)
		fillBudget := func(procedure string, byteCount int64) (count int) {
			for ; ; count++ {
				if _, err := s.admitRequest(t.Context(), procedure, byteCount); err != nil {
					return count
				}
			}
		}
		require.Greater(t, fillBudget(pbconnect.StorageServicePollChangesProcedure, 50), 30_000)
		require.Greater(t, fillBudget(pbconnect.StorageServiceProposeProcedure, 1<<20), 200)
		require.Greater(t, fillBudget(pbconnect.StorageServiceReadManifestProcedure, 50), 8000)
		require.Greater(t, fillBudget(pbconnect.StorageServiceProposeProcedure, 50), 8000)
	})
}
