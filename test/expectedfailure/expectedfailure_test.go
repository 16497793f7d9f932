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
	const readme = "# Title\n[a](journal/bugs/before.md)\n## Known issues\n[b](journal/bugs/open.md)\n## Next\n[c](journal/bugs/after.md)\n"
	require.NoError(t, checkListed(readme, "open"))
	for _, bug := range []string{"before", "after", "absent"} {
		require.ErrorContains(t, checkListed(readme, bug), "has no link")
	}
}
