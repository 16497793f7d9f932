package pathrules

import (
	"fmt"
	"slices"
	"strings"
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

func TestOrdinaryRulesAtTheirLimitUseNoneOfTheWorkBudget(t *testing.T) {
	var globs []string
	for index := range maxGlobCount {
		globs = append(globs, fmt.Sprintf([]string{"*.ext%d", "**/build%d/*", "cache%d-*", "src/**/*.{a%d,b}"}[index%4], index))
	}
	rules, err := New(&pb.PathRules{Atomic: globs, Regenerable: globs, GitShared: globs, Exclude: globs})
	require.NoError(t, err)
	budget := rules.NewWorkBudget()
	require.NoError(t, budget.Charge("src/"+strings.Repeat("directory/", 6)+"some_module_name.test.ts"))
	require.Zero(t, budget.excessStepCount.Load())
}
