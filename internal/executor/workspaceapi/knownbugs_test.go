package workspaceapi

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestStalledWatchDelaysAnotherOnALargeHeap(t *testing.T) {
	expectedfailure.Run(t, "stalled-watches-delay-other-calls", `running watches hold the server's memory`, func() (err error) {
		synctest.Test(t, func(t *testing.T) {
			const capacity = 1 << 20
			memory, changes := newWatchMemory(capacity), &pb.GenerationChanges{Changes: []*pb.PathChange{{Path: make([]byte, capacity)}}}
			memory.isHeapSmall = func(int64) bool { return false }
			_, err = memory.admitChanges(t.Context(), changes)
			require.NoError(t, err)
			_, err = memory.admitChanges(t.Context(), changes)
		})
		return err
	})
}
