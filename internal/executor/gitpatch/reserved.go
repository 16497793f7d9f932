package gitpatch

import (
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

// With core.protectNTFS, the default on every platform, Git also refuses the NTFS aliases of a reserved name:
// its 8.3 short names, with trailing dots and spaces, with an alternate data stream, and after a backslash.
var (
	gitDirectoryPattern = lazyregexp.New(`(?i)(^|/)\.git(/|$)`)
	gitAliasPattern     = lazyregexp.New(`(?i)(^|/|[^/]\\)(\.git|git~1)[. ]*([/\\:]|$)`)
	// gitmodulesPattern applies only to symbolic links.
	gitmodulesPattern = lazyregexp.New(`(?i)(^|/)\.gitmodules/|(^|/|[^/]\\)(\.gitmodules|gitmod~[1-4]|` +
		`gi7eba~[1-9]|gi7eb~[1-9]\d|gi7e~[1-9]\d{2}|gi7~[1-9]\d{3}|gi~[1-9]\d{4}|g~[1-9]\d{5}|~[1-9]\d{6})[. ]*(:|$)`)
)

// FindOmissionReason returns why git apply would refuse a whole patch that has the change, or "".
func (c Change) FindOmissionReason() string {
	path, isSymlink := c.After.Path, c.Before.Kind == manifest.Symlink || c.After.Kind == manifest.Symlink
	switch {
	case gitDirectoryPattern.Get().MatchString(path):
		return "In a Git directory"
	case gitAliasPattern.Get().MatchString(path), isSymlink && gitmodulesPattern.Get().MatchString(path):
		return "Reserved by Git"
	}
	return ""
}
