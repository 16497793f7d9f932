package writeback

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxPreconditionCount is storage's limit for one commit.
	maxPreconditionCount = 8192

	reasonRequired = "required to be unchanged"
	// reasonGit is that of the only preconditions which a merge may renew.
	reasonGit = "in a Git directory"
)

// addPreconditions adds the caller's preconditions, and those of the changed atomic groups and the replaced directories.
func (c *commit) addPreconditions(ctx context.Context) error {
	required, err := changeset.ResolveRequiredPaths(c.savedTree, c.capture.Tree.Apply(c.ownLinks), c.request.GetRequireUnchanged())
	if err != nil {
		return err
	}
	sidecars, err := c.listSidecarScopes(ctx, required)
	if err != nil {
		return err
	}
	required = slices.Concat(required, sidecars, c.confirmedScopes)
	c.scopes = map[changeset.Scope]string{}
	isVisited := map[*pathrules.Group]bool{nil: true}
	for _, listed := range c.changes {
		if group := listed.Group; !isVisited[group] {
			isVisited[group] = true
			c.addGroupScopes(group)
		}
	}
	c.addTargetScopes()
	c.replacedDirectories = c.findReplacedDirectories(c.capture, c.changes)
	for _, covered := range required {
		c.scopes[covered] = reasonRequired
	}
	if c.request.GetRequireHead() || c.scopes[changeset.Scope{}] != "" {
		c.scopes = map[changeset.Scope]string{{}: reasonRequired}
	}
	for _, covered := range slices.SortedFunc(maps.Keys(c.scopes), changeset.CompareScopes) {
		precondition := &pb.Precondition{Path: []byte(covered.Path), Glob: covered.Glob, BaseGeneration: uint64(c.GetShownGeneration())}
		precondition.CoversLinks = c.scopes[covered] == reasonRequired
		if c.scopes[covered] == reasonGit {
			c.gitPreconditions = append(c.gitPreconditions, precondition)
		}
		c.preconditions = append(c.preconditions, precondition)
	}
	for _, directory := range coarsenDirectories(c.replacedDirectories, maxPreconditionCount-len(c.preconditions)-c.countOtherPreconditions()) {
		base := c.GetShownGeneration()
		if c.savedTree.Get(directory).Kind != manifest.Directory {
			base = c.getBaseGeneration(directory) // The commit that deleted it has dealt with what came before.
		}
		c.scopes[changeset.Scope{Path: directory}] = cmp.Or(c.scopes[changeset.Scope{Path: directory}], merge.ReasonReplaced)
		c.preconditions = append(c.preconditions, &pb.Precondition{Path: []byte(directory), BaseGeneration: uint64(base), ReplacesDirectory: true})
	}
	c.addMovePrecondition()
	return nil
}

// countOtherPreconditions bounds those that follow the replaced directories: that of moves, and those of tracked reads.
func (c *commit) countOtherPreconditions() int {
	if !c.reads.IsEmpty() {
		return 1 + changeset.MaxReadPreconditionCount
	}
	return min(len(c.moves), 1)
}

// coarsenDirectories puts the parents of the deepest directories in their place, until there are at most maxCount or all are in the root.
// A replaced parent refuses every commit that its replaced children would.
func coarsenDirectories(directories []string, maxCount int) []string {
	for len(directories) > maxCount {
		maxDepth := 0
		for _, directory := range directories {
			maxDepth = max(maxDepth, strings.Count(directory, "/"))
		}
		if maxDepth == 0 {
			break
		}
		isListed := map[string]bool{}
		for _, directory := range directories {
			if strings.Count(directory, "/") == maxDepth {
				directory, _ = manifest.SplitPath(directory)
			}
			isListed[directory] = true
		}
		directories = sortKeys(isListed)
	}
	return directories
}

// mayBeRepeat reports whether the commit, unless it has changes of content, reports an applied one whose result no caller has. That one's preconditions held.
func (c *commit) mayBeRepeat() bool {
	outcome := c.protocol.Outcome()
	return outcome != nil && c.request.GetRequestKey() == "" && !commitfsm.HasNewPreconditions(c.request, outcome, c.record.GetRunPreconditions())
}

// listSidecarScopes returns the logs of the databases that required covers. A transaction may be only there.
func (c *commit) listSidecarScopes(ctx context.Context, required []changeset.Scope) (sidecars []changeset.Scope, _ error) {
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
		if covered.Glob == "" {
			if covered.Path != "" && c.savedTree.Get(covered.Path).Kind != manifest.Directory {
				for _, suffix := range listSuffixes(covered.Path) {
					sidecars = append(sidecars, changeset.Scope{Path: covered.Path + suffix})
				}
			}
			continue
		}
		glob, isSuffix := pathglob.New(covered.Glob), map[string]bool{}
		for entry := range changeset.ListGlobCandidates(c.savedTree, covered.Path, glob) {
			if relative := entry.Path[len(manifest.GetPrefix(covered.Path)):]; entry.Kind == manifest.File && glob.Match(relative) {
				for _, suffix := range listSuffixes(entry.Path) {
					isSuffix[suffix] = isSuffix[suffix] || !glob.Match(relative+suffix)
				}
			}
		}
		if suffixes := slices.DeleteFunc(sortKeys(isSuffix), func(suffix string) bool { return !isSuffix[suffix] }); len(suffixes) > 0 {
			sidecars = append(sidecars, changeset.Scope{Path: covered.Path, Glob: covered.Glob + "{" + strings.Join(suffixes, ",") + "}"})
		}
	}
	return sidecars, classifier.readErr
}

func (c *commit) addGroupScopes(group *pathrules.Group) {
	for _, covered := range listGroupScopes(group) {
		if _, isGit := c.gitGroups[group]; isGit {
			c.scopes[covered] = cmp.Or(c.scopes[covered], reasonGit)
		} else {
			c.scopes[covered] = merge.ReasonAtomic
		}
	}
}

func listGroupScopes(group *pathrules.Group) (scopes []changeset.Scope) {
	for _, name := range group.Names {
		scopes = append(scopes, changeset.Scope{Path: manifest.JoinPath(group.Directory, name)})
	}
	for _, glob := range group.Globs {
		scopes = append(scopes, changeset.Scope{Path: group.Directory, Glob: glob.Name.String()})
	}
	return scopes
}

// findPreconditionReason says why no merge can resolve a conflict at path, or returns "".
func (c *commit) findPreconditionReason(path string) (reason string) {
	// Storage names the path of a precondition, or a match of its glob.
	for ancestor := range manifest.Ancestors(path + "/") {
		if candidate := c.scopes[changeset.Scope{Path: ancestor}]; candidate != reasonGit {
			reason = cmp.Or(reason, candidate)
		}
	}
	for covered, candidate := range c.scopes {
		if reason == "" && candidate != reasonGit && covered.Glob != "" && (path == covered.Path || covered.HasMatch(path)) {
			reason = candidate
		}
	}
	return reason
}
