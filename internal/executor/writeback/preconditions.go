package writeback

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	reasonRequired = "required to be unchanged"
	reasonReplaced = "in a directory that one side deleted and created again"
	// reasonGit is that of the only preconditions which a merge may renew.
	reasonGit = "in a Git directory"
)

// A scope is what a precondition covers: path, or with a glob the matches below path, with their descendants.
type scope struct{ path, glob string }

// addPreconditions adds the caller's preconditions, and those of the changed atomic groups and the replaced directories.
func (c *commit) addPreconditions(ctx context.Context) error {
	required, err := resolveRequiredPaths(c.savedTree, c.capture.Tree, c.request.GetRequireUnchanged())
	if err != nil {
		return err
	}
	sidecars, err := c.listSidecarScopes(ctx, required)
	if err != nil {
		return err
	}
	required = append(required, sidecars...)
	c.scopes = map[scope]string{}
	isVisited := map[*pathrules.Group]bool{nil: true}
	for _, listed := range c.changes {
		if group := listed.group; !isVisited[group] {
			isVisited[group] = true
			c.addGroupScopes(group)
		}
	}
	c.replacedDirectories = c.findReplacedDirectories(c.capture, c.changes)
	for _, covered := range required {
		c.scopes[covered] = reasonRequired
	}
	if c.request.GetRequireHead() || c.scopes[scope{}] != "" {
		c.scopes = map[scope]string{{}: reasonRequired}
	}
	// Until version 2, a glob covers its whole directory, and a replaced directory refuses only this commit.
	hasVersion2 := c.storage.IsActive(format.StateVersion2)
	for _, covered := range slices.SortedFunc(maps.Keys(c.scopes), compareScopes) {
		precondition := &pb.Precondition{Path: []byte(covered.path), BaseGeneration: uint64(c.GetShownGeneration())}
		precondition.CoversLinks = c.scopes[covered] == reasonRequired
		if hasVersion2 {
			precondition.Glob = covered.glob
		}
		if c.scopes[covered] == reasonGit {
			c.gitPreconditions = append(c.gitPreconditions, precondition)
		}
		c.preconditions = append(c.preconditions, precondition)
	}
	for _, directory := range c.replacedDirectories {
		base := c.GetShownGeneration()
		if c.savedTree.Get(directory).Kind != manifest.Directory {
			base = c.getBaseGeneration(directory) // The commit that deleted it has dealt with what came before.
		}
		c.scopes[scope{path: directory}] = cmp.Or(c.scopes[scope{path: directory}], reasonReplaced)
		c.preconditions = append(c.preconditions, &pb.Precondition{Path: []byte(directory), BaseGeneration: uint64(base), ReplacesDirectory: hasVersion2})
	}
	return nil
}

// listSidecarScopes returns the logs of the databases that required covers. A transaction may be only there.
func (c *commit) listSidecarScopes(ctx context.Context, required []scope) (sidecars []scope, _ error) {
	classifier := c.newChangeClassifier(ctx, c.capture)
	listSuffixes := func(path string) (suffixes []string) {
		directory, name := manifest.SplitPath(path)
		if group := classifier.Classify(path).Group; group != nil && group.Directory == directory {
			for _, other := range group.Names {
				if suffix, isSidecar := strings.CutPrefix(other, name); isSidecar && suffix != "" {
					suffixes = append(suffixes, suffix)
				}
			}
		}
		return suffixes
	}
	for _, covered := range required {
		if covered.glob == "" {
			if covered.path != "" && c.savedTree.Get(covered.path).Kind != manifest.Directory {
				for _, suffix := range listSuffixes(covered.path) {
					sidecars = append(sidecars, scope{path: covered.path + suffix})
				}
			}
			continue
		}
		glob, isSuffix := pathglob.New(covered.glob), map[string]bool{}
		for entry := range listGlobCandidates(c.savedTree, covered.path, glob) {
			if relative := entry.Path[len(manifest.GetPrefix(covered.path)):]; entry.Kind == manifest.File && glob.Match(relative) {
				for _, suffix := range listSuffixes(entry.Path) {
					isSuffix[suffix] = isSuffix[suffix] || !glob.Match(relative+suffix)
				}
			}
		}
		if suffixes := slices.DeleteFunc(sortKeys(isSuffix), func(suffix string) bool { return !isSuffix[suffix] }); len(suffixes) > 0 {
			sidecars = append(sidecars, scope{covered.path, covered.glob + "{" + strings.Join(suffixes, ",") + "}"})
		}
	}
	return sidecars, classifier.readErr
}

func (c *commit) addGroupScopes(group *pathrules.Group) {
	addScope := func(covered scope) {
		if _, isGit := c.gitGroups[group]; isGit {
			c.scopes[covered] = cmp.Or(c.scopes[covered], reasonGit)
		} else {
			c.scopes[covered] = reasonAtomic
		}
	}
	for _, name := range group.Names {
		addScope(scope{path: manifest.JoinPath(group.Directory, name)})
	}
	for _, glob := range group.Globs {
		addScope(scope{group.Directory, glob.Name.String()})
	}
}

func compareScopes(a, b scope) int {
	return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(a.glob, b.glob))
}

// findPreconditionReason says why no merge can resolve a conflict at path, or returns "".
func (c *commit) findPreconditionReason(path string) (reason string) {
	// Storage names the path of a precondition, or a match of its glob.
	for ancestor := range manifest.Ancestors(path + "/") {
		if candidate := c.scopes[scope{path: ancestor}]; candidate != reasonGit {
			reason = cmp.Or(reason, candidate)
		}
	}
	for covered, candidate := range c.scopes {
		if reason == "" && candidate != reasonGit && covered.glob != "" && (path == covered.path || covered.hasMatch(path)) {
			reason = candidate
		}
	}
	return reason
}

func (s scope) hasMatch(path string) bool {
	relative, isBelow := strings.CutPrefix(path, manifest.GetPrefix(s.path))
	glob := pathglob.New(s.glob)
	return isBelow && (glob.Match(relative) || slices.ContainsFunc(glob.ListSplits(), func(split pathglob.Split) bool { return split.Start.Match(relative) }))
}
