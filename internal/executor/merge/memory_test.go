package merge

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestLargeMergesTakeTurnsAndLeaveRoomForSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes, largeBytes, smallBytes = 512 << 20, 5 << 20, 100 << 10
		memory := semaphore.NewWeighted(maxBytes)
		// holdMerge reserves what ReadSides and mergeFile do, for an upstream file that has grown by a tenth.
		holdMerge := func(size int64, duration time.Duration) {
			m, file := NewMount(Input{Memory: memory, MaxBytes: maxBytes}), manifest.Entry{Size: size}
			defer m.Close()
			assert.NoError(t, m.WaitForMemory(t.Context(), []changeset.Change{{Before: file, After: file}}))
			assert.NoError(t, m.reserveMemory(4*size+size/10))
			time.Sleep(duration)
		}
		var merges sync.WaitGroup
		for range 150 {
			merges.Go(func() { holdMerge(largeBytes, time.Second) })
		}
		synctest.Wait()
		start := time.Now()
		holdMerge(smallBytes, 0)
		require.Equal(t, start, time.Now(), "the virtual clock advances only while every goroutine waits")
		merges.Wait()
	})
}

func TestReleasedMergeHoldsNoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes = 16 << 20
		file := manifest.Entry{Path: "log", Size: maxBytes / 5}
		change, read := changeset.Change{Before: file, After: file}, func(context.Context, manifest.Entry) ([]byte, error) { return nil, nil }
		input := Input{Memory: semaphore.NewWeighted(maxBytes), MaxBytes: maxBytes, ReadSaved: read, ReadOwn: read}
		for range 3 {
			m := NewMount(input)
			defer m.Close()
			require.NoError(t, m.WaitForMemory(t.Context(), []changeset.Change{change}))
			_, err := m.ReadSides(t.Context(), change)
			require.NoError(t, err)
			m.ReleaseQueuedMemory()
			require.Empty(t, m.Sides)
		}
	})
}

func TestMergeIsChargedForItsLinesBeforeItSplitsThem(t *testing.T) {
	rules, err := pathrules.New(&pb.PathRules{})
	require.NoError(t, err)
	base := bytes.Repeat([]byte("\n"), 20<<20)
	sides := Sides{Ancestor: base[1:], Ours: base}
	for mode, isRefused := range map[pb.MergeMode]bool{pb.MergeMode_MERGE_MODE_TEXT: true, pb.MergeMode_MERGE_MODE_UNION: false} {
		release, err := (&Merger{Mount: NewMount(Input{Rules: rules}), mode: mode}).acquireWorkMemory(t.Context(), "log.txt", sides, base)
		if isRefused {
			require.ErrorContains(t, err, "so many lines")
		} else {
			require.NoError(t, err, "an append is not compared by lines")
			release()
		}
	}
}
