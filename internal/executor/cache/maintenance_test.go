package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
)

func TestIdleWorkspacesStayWithinTheirShareOfDescriptors(t *testing.T) {
	c, v := openCache(t, t.TempDir(), 0), version{}.replaceFiles(0, 1, 10)
	for range 5 {
		pin, _ := pinVersion(t, c, id.New[id.Workspace](), id.Mount{}, v)
		pin.Release()
	}
	budget := loadBudget{memoryBytes: activeMemoryLimit, descriptorCount: 3}
	for index, s := range c.listSlots() {
		require.NoError(t, c.maintainSlot(s, time.Now(), &budget))
		require.Equal(t, index < 3, s.loaded != nil)
	}
	require.NoError(t, c.Close())
}
