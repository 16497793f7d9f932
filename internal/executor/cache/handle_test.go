package cache

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestFreedSegmentIsIntactWhileItsInodeNumberIsReused(t *testing.T) {
	if !canOpenHandles(t) {
		t.Skip("opening a file by its handle needs CAP_DAC_READ_SEARCH")
	}
	directory := t.TempDir()
	segment, err := createSegment(directory, false)
	require.NoError(t, err)
	require.NoError(t, segment.file.Close()) // It has no name, so its inode is freed.

	var creator errgroup.Group
	done := make(chan struct{})
	creator.Go(func() error {
		defer close(done)
		path := filepath.Join(directory, "successor")
		for range 5000 {
			if err := os.WriteFile(path, nil, fileMode); err != nil {
				return err
			}
			if err := os.Remove(path); err != nil {
				return err
			}
		}
		return nil
	})
	for err == nil && !isClosed(done) {
		err = checkLostSegment(directory, segment.reference)
	}
	require.NoError(t, creator.Wait())
	require.NoError(t, err)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
