package pathrules

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// A new default must not invalidate the rules in an open mount's record.
func TestDefaultGlobsDoNotCountAgainstTheLimit(t *testing.T) {
	globs := slices.Repeat([]string{"a"}, maxGlobCount)
	_, err := New(&pb.PathRules{Atomic: globs, Regenerable: globs, Exclude: globs})
	require.NoError(t, err)
	_, err = New(&pb.PathRules{Regenerable: append(globs, "b")})
	require.True(t, apierror.HasCode(err, apierror.LimitExceeded))
}
