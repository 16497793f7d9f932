package writeback

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/proto/pb"
)

func TestCostlyRulesAreRejectedBeforeTheyAreApplied(t *testing.T) {
	// A "]" at the start of a class selects the matcher that is charged the product of both lengths.
	globs := slices.Repeat([]string{"**/?[]" + strings.Repeat("b", 1000) + "]*"}, 256)
	script := "mkdir -p " + strings.Repeat(strings.Repeat("a", 250)+"/", 4)
	l, mount := editDirectory(t, &pb.PathRules{Exclude: globs}, "", script)
	_, err := l.Capture(t.Context(), mount, snapshot.CaptureOptions{})
	require.True(t, apierror.HasCode(err, apierror.LimitExceeded), err)

	l, mount = editDirectory(t, &pb.PathRules{Atomic: globs}, "", script)
	capture, err := l.Capture(t.Context(), mount, snapshot.CaptureOptions{})
	require.NoError(t, err)
	defer capture.Close()
	_, _, err = l.ListChanges(t.Context(), capture, false)
	require.True(t, apierror.HasCode(err, apierror.LimitExceeded), err)
}
