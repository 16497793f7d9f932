// Package pathrules decides which paths are atomic, regenerable or excluded.
//
// A glob without a slash matches a name at any depth; any other matches from the
// workspace root. A glob that matches a directory covers its descendants.
package pathrules

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	maxGlobCount = 256
	maxGlobBytes = 1024
	wildcards    = `*?[{\`
)

// The globs that apply to every workspace.
var (
	DefaultAtomic      = []string{".git"}
	DefaultRegenerable = []string{"__pycache__/", ".pytest_cache/"}
)

var (
	databaseExtensions = []string{".db", ".db3", ".sqlite", ".sqlite3"}
	databaseSuffixes   = []string{"-wal", "-shm", "-journal"}
)

type glob struct {
	pattern    string
	isAnchored bool
	isLiteral  bool
}

// Rules holds a workspace's globs together with the defaults.
type Rules struct {
	atomic, regenerable, excluded []glob
}

// New validates and compiles the rules, which may be nil.
func New(message *pb.PathRules) (*Rules, error) {
	rules := &Rules{}
	for _, list := range []struct {
		globs    *[]glob
		patterns []string
	}{
		{&rules.atomic, slices.Concat(DefaultAtomic, message.GetAtomic())},
		{&rules.regenerable, slices.Concat(DefaultRegenerable, message.GetRegenerable())},
		{&rules.excluded, message.GetExclude()},
	} {
		if len(list.patterns) > maxGlobCount {
			return nil, apierror.New(apierror.LimitExceeded, "a path rule has %d globs, and the limit is %d", len(list.patterns), maxGlobCount)
		}
		for _, text := range list.patterns {
			pattern := strings.TrimSuffix(strings.TrimSuffix(text, "/**"), "/")
			isAnchored := strings.Contains(strings.TrimSuffix(text, "/"), "/")
			pattern = strings.TrimPrefix(strings.TrimPrefix(pattern, "./"), "/")
			if pattern == "" || len(pattern) > maxGlobBytes || !doublestar.ValidatePattern(pattern) {
				return nil, apierror.New(apierror.InvalidArgument, "%.100q is not a valid glob of 1 to %d bytes", text, maxGlobBytes)
			}
			*list.globs = append(*list.globs, glob{pattern, isAnchored, !strings.ContainsAny(pattern, wildcards)})
		}
	}
	return rules, nil
}

// findMatch returns the shortest prefix of target, in whole names, that a glob matches.
func findMatch(globs []glob, target string) (prefix string, matched *glob) {
	if len(globs) == 0 {
		return "", nil
	}
	start := 0
	for name := range strings.SplitSeq(target, "/") {
		prefix = target[:start+len(name)]
		start += len(name) + 1
		for index, candidate := range globs {
			subject := name
			if candidate.isAnchored {
				subject = prefix
			}
			if candidate.isLiteral && candidate.pattern == subject || !candidate.isLiteral && doublestar.MatchUnvalidated(candidate.pattern, subject) {
				return prefix, &globs[index]
			}
		}
	}
	return "", nil
}

// FindAtomicGroup returns the roots of the group that target belongs to by its name, or nil.
//
// Each match of a glob is a group with its descendants. The matches of an anchored glob whose last
// name has wildcards, such as data/*.idx, are one group per directory, and its root is that directory.
func (r *Rules) FindAtomicGroup(target string) []string {
	if root, matched := findMatch(r.atomic, target); matched != nil {
		if parent, _ := manifest.SplitPath(root); matched.isAnchored && strings.ContainsAny(path.Base(matched.pattern), wildcards) {
			return []string{parent}
		}
		return []string{root}
	}
	database := trimDatabaseSuffix(target)
	// Ordinary files also end in "-journal", so that suffix alone does not identify a database.
	if slices.Contains(databaseExtensions, path.Ext(database)) || database != target && !strings.HasSuffix(target, "-journal") {
		return GetDatabaseGroup(target)
	}
	return nil
}

// GetDatabaseGroup returns the group of target if it belongs to a SQLite database: the database first,
// then its other names. Use it when IsDatabaseHeader recognizes a file that has no usual extension.
func GetDatabaseGroup(target string) []string {
	group := []string{trimDatabaseSuffix(target)}
	for _, suffix := range databaseSuffixes {
		if manifest.ValidatePath(group[0]+suffix) == nil {
			group = append(group, group[0]+suffix)
		}
	}
	return group
}

func trimDatabaseSuffix(target string) string {
	for _, suffix := range databaseSuffixes {
		if database, ok := strings.CutSuffix(target, suffix); ok && manifest.ValidatePath(database) == nil {
			return database
		}
	}
	return target
}

// IsDatabaseHeader reports whether content starts like a SQLite database.
func IsDatabaseHeader(content []byte) bool {
	return bytes.HasPrefix(content, []byte("SQLite format 3\x00"))
}

// IsRegenerable reports whether upstream's version of target wins a merge.
func (r *Rules) IsRegenerable(target string) bool {
	_, matched := findMatch(r.regenerable, target)
	return matched != nil && r.FindAtomicGroup(target) == nil
}

// IsExcluded reports whether target is not saved when it is new.
func (r *Rules) IsExcluded(target string) bool {
	_, matched := findMatch(r.excluded, target)
	return matched != nil
}
