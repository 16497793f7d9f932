package writeback

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/proto/pb"
)

func TestLineIndexCountsSharedBytes(t *testing.T) {
	index := newLineIndex([]byte("a\na\na\n"), nil, []byte("bb\na\nend"), []byte("end\n"))
	require.Equal(t, []int{4, 0, 8, 0}, index.countSharedBytes(newLineIndex([]byte("a\nbb\na\nend"))))
}

// Reading or indexing a file allocates, so the number of allocations shows whether that is repeated for each pair.
func TestSimilaritySearchDoesNotReadFilesForEachPair(t *testing.T) {
	const sourceCount, targetCount = 400, 60
	countAllocations := func(excludedCount int) float64 {
		l, mount := editDirectory(t, &pb.PathRules{Exclude: []string{"old/"}},
			fmt.Sprintf("for i in $(seq %d); do echo deleted $i. > index.$i; done", sourceCount),
			fmt.Sprintf("mkdir old; for i in $(seq %d); do echo excluded $i > old/index.$i; done; rm index.*", excludedCount))
		capture, err := mount.Capture(t.Context(), snapshot.CaptureOptions{})
		require.NoError(t, err)
		defer capture.Close()
		return testing.AllocsPerRun(1, func() { require.NotContains(t, findDecisions(t, l, capture).saved, "old") })
	}
	require.Less(t, countAllocations(targetCount)-countAllocations(1), float64(sourceCount*targetCount))
}

func TestSimilaritySearchEndsWithItsContext(t *testing.T) {
	l, mount := editDirectory(t, &pb.PathRules{Exclude: []string{"old/"}}, "seq 9 > index", "mkdir old; seq 10 > old/index; rm index")
	capture, err := mount.Capture(t.Context(), snapshot.CaptureOptions{})
	require.NoError(t, err)
	defer capture.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err = l.findSavableChanges(ctx, capture)
	require.ErrorIs(t, err, context.Canceled)
}
