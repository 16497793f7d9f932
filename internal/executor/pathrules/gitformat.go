package pathrules

import (
	"regexp"
	"strings"
	"sync"
)

// getSupportedGitSettings matches the lowercase format settings with which refs, objects and checkouts are stored as FindGitPart assumes.
var getSupportedGitSettings = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(repositoryformatversion\s*=\s*[01]|objectformat\s*=\s*(sha1|sha256)|refstorage\s*=\s*files|` +
		`(noop|noop-v1|partialclone|preciousobjects|relativeworktrees|worktreeconfig)\s*(=[^\\]*)?|)\s*([#;].*)?$`)
})

// FindUnsupportedGitSetting returns the first line of a repository's config file that sets a format version or an extension
// outside the supported list, or "". Git reads neither from an included file.
func FindUnsupportedGitSetting(config string) string {
	isExtension := false
	for line := range strings.Lines(strings.ToLower(strings.TrimPrefix(config, "\ufeff"))) {
		for line = strings.TrimSpace(line); strings.HasPrefix(line, "["); line = strings.TrimSpace(line) {
			isExtension = strings.HasPrefix(line, "[extensions")
			_, line, _ = strings.Cut(line, "]")
		}
		if (isExtension || strings.HasPrefix(line, "repositoryformatversion")) && !getSupportedGitSettings().MatchString(line) {
			return line
		}
	}
	return ""
}
