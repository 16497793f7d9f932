package cache

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSegmentWithoutALinkTargetCountsAsDeleted(t *testing.T) {
	segment, err := createSegment(t.TempDir(), false)
	require.NoError(t, err)
	defer segment.file.Close()
	// Once its last name is removed, linkat gives ENOENT, as it does after a concurrent deletion of the directory.
	if !segment.published {
		require.NoError(t, unix.Linkat(unix.AT_FDCWD, segment.getDescriptorPath(), unix.AT_FDCWD, segment.path, unix.AT_SYMLINK_FOLLOW))
	}
	require.NoError(t, os.Remove(segment.path))
	require.NoError(t, segment.publish())
	require.True(t, segment.published)
	require.NoFileExists(t, segment.path)
}
