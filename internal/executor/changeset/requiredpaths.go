package changeset

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

const (
	// maxLinkCount is Linux's limit on the symbolic links of one path.
	maxLinkCount = 40
	// maxResolutionSteps bounds the work for the preconditions of one commit. A step is an entry that is visited or a name that is looked up,
	// bytesPerStep of a path that is built or hashed, or matchStepsPerStep of a pathglob.Matcher.
	maxResolutionSteps              = 1 << 23
	bytesPerStep, matchStepsPerStep = 1024, 64
)

// pathResolver finds everything that the paths of --require-unchanged lead to in a tree.
type pathResolver struct {
	tree   manifest.Tree
	scopes []Scope
	// argument is the path that is being resolved, and stepCount counts the steps for all of them.
	argument  string
	stepCount int
	// isCaptured says that the mount has argument as a literal path.
	isCaptured bool
	// isFollowed has the links that a glob or a directory covered, and isCovered the paths that a scope covers as a whole.
	isFollowed, isCovered map[string]bool
	// pendingLinks are those of isFollowed that are not resolved yet. A chain of links can be as long as the tree, so they are no recursion.
	pendingLinks []string
	// endsAtAbsent says that a path, other than a followed link's, does not exist.
	endsAtAbsent bool
}

// ResolveRequiredPaths returns the scopes of paths in saved, and in captured if that has other links. Each covers the symbolic links on its way,
// and what they lead to. A name with a metacharacter starts a glob. If saved or captured has that name, it does so only with * or ?, and needs no match.
func ResolveRequiredPaths(saved, captured manifest.Tree, paths [][]byte) ([]Scope, error) {
	r := &pathResolver{tree: saved, isFollowed: map[string]bool{}, isCovered: map[string]bool{}}
	if err := r.resolveArguments(captured, paths, true); err != nil {
		return nil, err
	}
	if len(paths) > 0 && hasChangedLink(saved, captured) {
		isCovered := r.isCovered
		r.tree, r.isFollowed, r.isCovered = captured, map[string]bool{}, map[string]bool{}
		if err := r.resolveArguments(captured, paths, false); err != nil {
			return nil, err
		}
		maps.Copy(r.isCovered, isCovered)
	}
	for _, path := range sortKeys(r.isCovered) {
		if err := r.countSteps(countAncestorSteps(path)); err != nil {
			return nil, err
		}
		if !IsBelowAny(path, r.isCovered) {
			r.scopes = append(r.scopes, Scope{Path: path})
		}
	}
	return r.scopes, nil
}

// resolveArguments covers paths. Unless rejectsProblems, it ignores one that leads nowhere.
func (r *pathResolver) resolveArguments(captured manifest.Tree, paths [][]byte, rejectsProblems bool) error {
	for _, path := range paths {
		r.argument = string(path)
		r.isCaptured = captured.Get(r.argument).Exists()
		names := strings.Split(r.argument, "/")
		problem, err := r.resolvePath("", names, len(names))
		if problem != "" && rejectsProblems {
			return apierror.New(apierror.InvalidArgument, "the precondition %q %s", r.argument, problem)
		} else if err != nil {
			return err
		}
		if err := r.resolvePendingLinks(); err != nil {
			return err
		}
	}
	return nil
}

func hasChangedLink(saved, captured manifest.Tree) bool {
	for before, after := range manifest.Diff(saved, captured) {
		if after.Kind == manifest.Symlink && !before.HasSameContent(after) {
			return true
		}
	}
	return false
}

const problemNoMatch = "is a glob that matches nothing"

// resolvePath follows names from directory, as the kernel would. The last patternCount names may be a glob.
// problem says why the path leads nowhere in the mount.
func (r *pathResolver) resolvePath(directory string, names []string, patternCount int) (problem string, err error) {
	for linkCount := 0; len(names) > 0; {
		name := names[0]
		if err := r.countSteps(1 + (len(directory)+64*len(names))/bytesPerStep); err != nil { // A name may join those after it.
			return "", err
		}
		entry := r.tree.Get(manifest.JoinPath(directory, name))
		if len(names) <= patternCount && !pathglob.IsLiteral(name) {
			pattern, isPresent := strings.Join(names, "/"), entry.Exists() || r.isCaptured
			// A name that exists is also a glob: nothing tells which of the two the caller meant.
			if !isPresent || isValidGlob(pattern) {
				switch matchCount, err := r.resolveGlob(directory, pattern); {
				case err != nil:
					return "", err
				case matchCount > 0:
					return "", r.coverLiteralNames(directory, names)
				case !isPresent:
					return problemNoMatch, nil
				}
			}
		}
		names = names[1:]
		patternCount = min(patternCount, len(names))
		switch {
		case name == "" || name == ".":
		case name == ".." && directory == "":
			return "leaves the mount", nil
		case name == "..":
			directory, _ = manifest.SplitPath(directory)
		case entry.Kind == manifest.Directory:
			directory = entry.Path
		case entry.Kind == manifest.Symlink:
			r.isCovered[entry.Path] = true
			if strings.HasPrefix(entry.Target, "/") {
				return fmt.Sprintf("leaves the mount through the symbolic link %q", entry.Path), nil
			} else if linkCount++; linkCount > maxLinkCount {
				return "has a loop of symbolic links", nil
			}
			names = append(strings.Split(entry.Target, "/"), names...)
		case !r.isCaptured && !pathglob.IsLiteral(strings.Join(names[len(names)-patternCount:], "/")):
			return problemNoMatch, nil
		case slices.Contains(names, "..") && manifest.ValidatePath(manifest.JoinPath(directory, name)) == nil:
			// The run may have created this directory.
			directory = manifest.JoinPath(directory, name)
			r.isCovered[directory] = true
		default:
			// The rest need not exist.
			r.endsAtAbsent = r.endsAtAbsent || len(r.isFollowed) == 0 && (!entry.Exists() || len(names) > 0)
			if whole := strings.Join(append([]string{entry.Path}, names...), "/"); manifest.ValidatePath(whole) == nil {
				r.isCovered[whole] = true
			} else if manifest.ValidatePath(entry.Path) == nil {
				r.isCovered[entry.Path] = true
			}
			return "", nil
		}
	}
	if err := r.countSteps(countAncestorSteps(directory)); err != nil || r.isCovered[directory] || IsBelowAny(directory, r.isCovered) {
		return "", err
	}
	r.isCovered[directory] = true
	return "", r.followLinksBelow(directory)
}

func isValidGlob(pattern string) bool {
	_, err := pathglob.Compile(pattern)
	return err == nil
}

// coverLiteralNames covers what the glob of names leads to if its classes, alternatives and escapes are literal, since they do not match their own text.
func (r *pathResolver) coverLiteralNames(directory string, names []string) error {
	const metacharacters = `[{\`
	pattern := strings.Join(names, "/")
	if isValidPath := manifest.ValidatePath(manifest.JoinPath(directory, pattern)) == nil; !isValidPath || !strings.ContainsAny(pattern, metacharacters) {
		return nil
	}
	prefix := directory
	for index, name := range names {
		prefix = manifest.JoinPath(prefix, name)
		if rest := strings.Join(names[index+1:], "/"); strings.ContainsAny(name, metacharacters) && !pathglob.IsLiteral(rest) && isValidGlob(rest) {
			r.scopes = append(r.scopes, Scope{prefix, rest})
		}
	}
	// The glob has a match, so the literal path need not exist or stay in the mount.
	endsAtAbsent := r.endsAtAbsent
	_, err := r.resolvePath(directory, names, 0)
	r.endsAtAbsent = endsAtAbsent
	return err
}

// resolveGlob covers the matches of pattern below directory, those that appear later too.
func (r *pathResolver) resolveGlob(directory, pattern string) (matchCount int, err error) {
	glob, err := pathglob.Compile(pattern)
	if err != nil {
		return 0, err
	}
	r.scopes = append(r.scopes, Scope{directory, pattern})
	splits, matcher := glob.ListSplits(), glob.NewMatcher()
	if err := r.countSteps(len(pattern) * (1 + len(splits)) / 16); err != nil {
		return 0, err
	}
	for entry := range ListGlobCandidates(r.tree, directory, glob) {
		relative := entry.Path[len(manifest.GetPrefix(directory)):]
		if matcher.Match(relative) {
			matchCount++
			r.followLink(entry)
			if err := r.followLinksBelow(entry.Path); err != nil {
				return 0, err
			}
		}
		var matchedSplits []pathglob.Split
		if entry.Kind == manifest.Symlink {
			matchedSplits = matcher.MatchSplits(splits, relative)
		}
		if err := r.countSteps(1 + matcher.TakeSteps()/matchStepsPerStep); err != nil {
			return 0, err
		}
		for _, split := range matchedSplits {
			// The glob goes on behind this link. All that the link leads to is covered, so the rest is resolved only to count its matches.
			probe := &pathResolver{tree: r.tree, argument: r.argument, stepCount: r.stepCount, isFollowed: map[string]bool{}, isCovered: map[string]bool{}}
			problem, err := probe.resolvePath("", slices.Concat(strings.Split(entry.Path, "/"), split.Rest), len(split.Rest))
			if r.stepCount = probe.stepCount; problem == "" && !probe.endsAtAbsent {
				matchCount++
			}
			if err != nil {
				return 0, err
			}
			r.followLink(entry)
		}
	}
	return matchCount, nil
}

// ListGlobCandidates returns the entries of tree that glob can match below directory.
func ListGlobCandidates(tree manifest.Tree, directory string, glob *pathglob.Glob) iter.Seq[manifest.Entry] {
	if glob.IsRecursive() {
		return tree.Descendants(directory)
	}
	return tree.Children(directory)
}

func (r *pathResolver) followLinksBelow(directory string) error {
	if directory == "" {
		return nil // The root covers everything.
	}
	for entry := range r.tree.Descendants(directory) {
		if err := r.countSteps(1); err != nil {
			return err
		}
		r.followLink(entry)
	}
	return nil
}

func (r *pathResolver) followLink(entry manifest.Entry) {
	if entry.Kind == manifest.Symlink && !r.isFollowed[entry.Path] {
		r.isFollowed[entry.Path], r.pendingLinks = true, append(r.pendingLinks, entry.Path)
	}
}

// resolvePendingLinks accepts a link that leads outside, as those of a virtual environment do, because the caller did not name it.
func (r *pathResolver) resolvePendingLinks() error {
	for len(r.pendingLinks) > 0 {
		directory, name := manifest.SplitPath(r.pendingLinks[0])
		r.pendingLinks = r.pendingLinks[1:]
		if _, err := r.resolvePath(directory, []string{name}, 0); err != nil {
			return err
		}
	}
	return nil
}

// countAncestorSteps returns the steps of a lookup of each ancestor of path.
func countAncestorSteps(path string) int {
	return strings.Count(path, "/") * len(path) / 2 / bytesPerStep
}

func (r *pathResolver) countSteps(stepCount int) error {
	if r.stepCount += stepCount; r.stepCount > maxResolutionSteps {
		return apierror.New(apierror.LimitExceeded,
			"resolving the preconditions up to %.200q takes more than %d steps: name fewer paths, or use a simpler glob", r.argument, maxResolutionSteps)
	}
	return nil
}
