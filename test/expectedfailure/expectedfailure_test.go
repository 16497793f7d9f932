package expectedfailure

import (
	"errors"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSymptomIsAccepted(t *testing.T) {
	symptom := regexp.MustCompile(`^read \d+ zeros$`)
	require.NoError(t, checkSymptom("zeros", symptom, errors.New("read 12 zeros")))
	require.ErrorContains(t, checkSymptom("zeros", symptom, errors.New("connection refused")), "known bug zeros: the failure does not match")
	require.ErrorContains(t, checkSymptom("zeros", symptom, nil), "known bug zeros: the case passed")
}

func TestBugMustBeInTheKnownIssues(t *testing.T) {
	const readme = "# Title\n[a](journal/bugs/before.md)\n## Known issues\n[b](journal/bugs/severe.md) [c](journal/bugs/only-readme.md)\n" +
		"## Next\n[d](journal/bugs/after.md)\n"
	const knownIssues = `[a](../journal/bugs/in-prose.md)
| [b](../journal/bugs/minor.md) | [c](../journal/bugs/second-cell.md) |
| **[d](../journal/bugs/severe.md)** | trigger |
| **[e](../journal/bugs/before.md)** | trigger |
| **[f](../journal/bugs/after.md)** | trigger |
`
	for _, bug := range []string{"minor", "severe"} {
		require.NoError(t, checkListed(readme, knownIssues, bug))
	}
	for _, bug := range []string{"in-prose", "second-cell", "only-readme", "absent"} {
		require.ErrorContains(t, checkListed(readme, knownIssues, bug), "docs/known-issues.md has no row")
	}
	for _, bug := range []string{"before", "after"} {
		require.ErrorContains(t, checkListed(readme, knownIssues, bug), "README.md has no link")
	}
}
