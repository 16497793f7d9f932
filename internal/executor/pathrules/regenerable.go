package pathrules

import (
	"slices"
	"strings"

	"github.com/quillfern/snapws/proto/pb"
)

// A RegenerableMatch is the kind of rule that matches a path. It is only a part of the evidence: changeset.Outputs decides.
type RegenerableMatch uint8

// The values of RegenerableMatch.
const (
	NoMatch RegenerableMatch = iota
	// MatchDefault is a match of DefaultRegenerable.
	MatchDefault
	// MatchDeclared is a match of a regenerable rule of the workspace.
	MatchDeclared
	// MatchIfIgnored is a match of a regenerable-if-ignored rule.
	MatchIfIgnored
)

// packageDirectories are the names of the directories that a package manager fills.
var packageDirectories = []string{"node_modules", "bower_components", ".pnpm-store", ".venv", "venv", ".tox", ".nox"}

type regenerableRule struct {
	glob
	kind           RegenerableMatch
	needsDirectory bool
}

// compileRegenerableRules returns the rules in the order of their kinds.
func compileRegenerableRules(message *pb.PathRules) (rules []regenerableRule, _ error) {
	textsByKind := [][]string{MatchDefault: DefaultRegenerable, MatchDeclared: message.GetRegenerable(), MatchIfIgnored: message.GetRegenerableIfIgnored()}
	for kind, texts := range textsByKind {
		for _, text := range texts {
			compiled, err := compileGlob(text)
			if err != nil {
				return nil, err
			}
			rules = append(rules, regenerableRule{compiled, RegenerableMatch(kind), strings.HasSuffix(strings.TrimSuffix(text, "**"), "/")})
		}
	}
	return rules, nil
}

// MatchRegenerable returns the first kind of rule that matches target itself.
func (r *Rules) MatchRegenerable(target string, isDirectory bool) RegenerableMatch {
	for _, rule := range r.regenerable {
		if (isDirectory || !rule.needsDirectory) && rule.matches(target) {
			return rule.kind
		}
	}
	return NoMatch
}

// IsInPackageDirectory reports whether target is at or below a directory with a name that package managers use.
func IsInPackageDirectory(target string) bool {
	return slices.ContainsFunc(strings.Split(target, "/"), func(name string) bool { return slices.Contains(packageDirectories, name) })
}

// HasRegenerableRules reports whether the workspace declares a regenerable glob.
func (r *Rules) HasRegenerableRules() bool { return len(r.regenerable) > len(DefaultRegenerable) }
