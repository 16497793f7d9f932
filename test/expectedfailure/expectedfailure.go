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
// the regular expression symptom, and the manual lists journal/bugs/BUG.md as checkListed requires.
// Assertions on t fail the test as usual.
func Run(t testing.TB, bug, symptom string, testCase func() error) {
	t.Helper()
	readme, err := os.ReadFile(filepath.Join(testcluster.GetModuleRoot(t), "README.md"))
	require.NoError(t, err)
	knownIssues, err := os.ReadFile(filepath.Join(testcluster.GetModuleRoot(t), "docs/known-issues.md"))
	require.NoError(t, err)
	require.NoError(t, checkListed(string(readme), string(knownIssues), bug))
	caseErr := testCase()
	require.NoError(t, checkSymptom(bug, regexp.MustCompile(symptom), caseErr))
	t.Logf("expected failure, known bug %s: %v", bug, caseErr)
}

// checkListed requires a table row in knownIssues whose first cell links to bug. If that cell is bold, which marks data loss or
// a wrong answer, the section "Known issues" of readme must link to bug too.
func checkListed(readme, knownIssues, bug string) error {
	path := "journal/bugs/" + bug + ".md"
	row := regexp.MustCompile(`(?m)^\| [^|\n]*\(\.\./` + regexp.QuoteMeta(path) + `\)`).FindString(knownIssues)
	if row == "" {
		return fmt.Errorf("known bug %s: docs/known-issues.md has no row that links to %s", bug, path)
	}
	_, section, _ := strings.Cut(readme, "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	if strings.HasPrefix(row, "| **") && !strings.Contains(section, "("+path+")") {
		return fmt.Errorf("known bug %s: the section \"Known issues\" of README.md has no link to %s", bug, path)
	}
	return nil
}

func checkSymptom(bug string, symptom *regexp.Regexp, caseErr error) error {
	if caseErr == nil {
		return fmt.Errorf("known bug %s: the case passed; if the bug is fixed, make it a regression test and update docs/known-issues.md", bug)
	} else if !symptom.MatchString(caseErr.Error()) {
		return fmt.Errorf("known bug %s: the failure does not match the symptom %q: %w", bug, symptom, caseErr)
	}
	return nil
}
