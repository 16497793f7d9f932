package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
)

func TestScrubCoversUnloadedWorkspacesOncePerPeriod(t *testing.T) {
	directory, workspaceID, v := t.TempDir(), id.New[id.Workspace](), version{}.replaceFiles(0, 20, 100_000)
	c := openCache(t, directory, 0)
	pin, _ := pinVersion(t, c, workspaceID, id.Mount{}, v)
	segment := pin.workspace.listCurrentSegments()[0]
	require.False(t, segment.isDamagedOnDisk(t.Context()))
	flipByte(t, segment.path)
	segment.stamp = segment.takeStamp()
	pin.Release()
	require.NoError(t, c.Close())

	c = openCache(t, directory, 0)
	start, usedTime := time.Now(), c.slots[workspaceID].usedTime
	require.Equal(t, getScrubRound(workspaceID, time.Hour, start)+1, getScrubRound(workspaceID, time.Hour, start.Add(time.Hour)))
	c.scrubDueWorkspaces(t.Context(), time.Hour, start, start)
	require.FileExists(t, segment.path)
	c.scrubDueWorkspaces(t.Context(), time.Hour, start, start.Add(time.Hour))
	require.NoFileExists(t, segment.path)
	require.Equal(t, usedTime, c.slots[workspaceID].usedTime)
	require.Zero(t, c.slots[workspaceID].referenceCount)
	_, fetchedCount := pinVersion(t, c, workspaceID, id.Mount{}, v)
	require.Equal(t, 1, fetchedCount)
}
