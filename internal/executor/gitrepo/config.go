package gitrepo

import "github.com/quillfern/snapws/internal/platform/lazyregexp"

// These match the forms that `git config` writes. Included files are not read.
var (
	hooksPathPattern = lazyregexp.New(`(?im)^\s*hookspath\s*=\s*"?([^"\r\n]*?)"?\s*$`)
	remotePattern    = lazyregexp.New(`(?m)^\[remote "([^"\n]+)"\]`)
)

// ReadHooksPath returns the value of core.hooksPath, or "".
func (r *Repository) ReadHooksPath() (directory string) {
	config, _ := r.ReadFile("config")
	for _, match := range hooksPathPattern.Get().FindAllStringSubmatch(config, -1) {
		directory = match[1]
	}
	return directory
}

// ListRemotes returns the names of the configured remotes.
func (r *Repository) ListRemotes() (names []string) {
	config, _ := r.ReadFile("config")
	for _, match := range remotePattern.Get().FindAllStringSubmatch(config, -1) {
		names = append(names, match[1])
	}
	return names
}
