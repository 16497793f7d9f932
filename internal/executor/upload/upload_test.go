package upload

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestBatchEndsAtItsAncestors(t *testing.T) {
	for depth, expectedCount := range map[int]int{8: manifest.MaxBatchChanges, 64: manifest.MaxBatchAncestors / 64, 2000: 2} {
		var changes []*pb.Change
		for index := range 2 * manifest.MaxBatchChanges {
			changes = append(changes, &pb.Change{Entry: &pb.Entry{Path: fmt.Appendf(nil, "%04d/%sf", index, strings.Repeat("d/", depth-1))}})
		}
		require.Equal(t, expectedCount, countBatchChanges(changes), "depth %d", depth)
	}
}
