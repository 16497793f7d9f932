// Package expectedfailure marks a deterministic test case as failing because of one open bug.
package expectedfailure

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

// Run runs testCase, which returns nil if the behavior is correct. The test passes only if testCase returns an error that matches
// the regular expression symptom, and the README's known issues or the limits in docs/concepts.md link to journal/bugs/BUG.md.
// Assertions on t fail the test as usual.
func Run(t testing.TB, bug, symptom string, testCase func() error) {
	t.Helper()
	readme, err := os.ReadFile(filepath.Join(testcluster.GetModuleRoot(t), "README.md"))
	require.NoError(t, err)
	concepts, err := os.ReadFile(filepath.Join(testcluster.GetModuleRoot(t), "docs/concepts.md"))
	require.NoError(t, err)
	if !strings.Contains(string(concepts), "(../journal/bugs/"+bug+".md)") {
		require.NoError(t, checkListed(string(readme), bug))
	}
	caseErr := testCase()
	require.NoError(t, checkSymptom(bug, regexp.MustCompile(symptom), caseErr))
	t.Logf("expected failure, known bug %s: %v", bug, caseErr)
}

func checkListed(readme, bug string) error {
	_, section, _ := strings.Cut(readme, "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	if link := "(journal/bugs/" + bug + ".md)"; !strings.Contains(section, link) {
		return fmt.Errorf("known bug %s: the section \"Known issues\" of README.md has no link %s", bug, link)
	}
	return nil
}

func checkSymptom(bug string, symptom *regexp.Regexp, caseErr error) error {
	if caseErr == nil {
		return fmt.Errorf("known bug %s: the case passed; if the bug is fixed, make it a regression test and update README.md", bug)
	} else if !symptom.MatchString(caseErr.Error()) {
		return fmt.Errorf("known bug %s: the failure does not match the symptom %q: %w", bug, symptom, caseErr)
	}
	return nil
}
