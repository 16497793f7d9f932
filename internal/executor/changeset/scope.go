package changeset

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

// A Scope is what a precondition covers: Path, or with a Glob the matches below Path, with their descendants.
type Scope struct{ Path, Glob string }

// CompareScopes orders scopes by path, and then by glob.
func CompareScopes(a, b Scope) int {
	return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Glob, b.Glob))
}

// HasMatch reports whether the glob of s matches path, or a link at path could lead to a match.
func (s Scope) HasMatch(path string) bool {
	relative, isBelow := strings.CutPrefix(path, manifest.GetPrefix(s.Path))
	glob := pathglob.New(s.Glob)
	matcher := glob.NewMatcher()
	return isBelow && (matcher.Match(relative) || len(matcher.MatchSplits(glob.ListSplits(), relative)) > 0)
}

// A ScopeSet decides what the preconditions of some scopes would cover.
type ScopeSet struct {
	isCovered map[string]bool
	// isAncestor has the directories on the way to a scope.
	isAncestor map[string]bool
	globScopes []Scope
}

// NewScopeSet indexes scopes.
func NewScopeSet(scopes []Scope) ScopeSet {
	set := ScopeSet{isCovered: map[string]bool{}, isAncestor: map[string]bool{}}
	for _, scope := range scopes {
		if scope.Glob == "" {
			set.isCovered[scope.Path] = true
		} else {
			set.globScopes = append(set.globScopes, scope)
		}
		for ancestor := range manifest.Ancestors(scope.Path + "/") {
			set.isAncestor[ancestor] = true
		}
	}
	return set
}

// Covers reports whether a change to entry is at or below a scope, or puts a symbolic link on its way.
func (s ScopeSet) Covers(entry manifest.Entry) bool {
	isLink := entry.Kind == manifest.Symlink
	if s.isCovered[""] || s.isCovered[entry.Path] || IsBelowAny(entry.Path, s.isCovered) || isLink && s.isAncestor[entry.Path] {
		return true
	}
	return slices.ContainsFunc(s.globScopes, func(scope Scope) bool {
		if relative, isBelow := strings.CutPrefix(entry.Path, manifest.GetPrefix(scope.Path)); isBelow && relative != "" {
			if _, isFound := pathglob.New(scope.Glob).FindMatchingAncestor(relative); isFound {
				return true
			}
		}
		return isLink && scope.HasMatch(entry.Path)
	})
}
