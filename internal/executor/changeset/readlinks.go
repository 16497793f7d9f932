package changeset

import (
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot/reads"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/runroot"
)

// The kernel reports no lookup. So a read may have passed through every symbolic link that leads to its path, or to a directory above that.

// maxFollowedLinkCount is the kernel's limit for one lookup.
const maxFollowedLinkCount = 40

// A route is the lookup of a symbolic link: the links that it follows, the first of which is that one, and where it ends.
type route struct {
	links  []string
	target string
}

// A lookup finds the routes of one link. A path that leaves the tree can return under any name, because the run can see its mount
// anywhere. So it continues with each of its suffixes that starts with a name in the root.
// It ends at the root if it names one of roots, or a directory above that.
type lookup struct {
	tree   manifest.Tree
	roots  []string
	routes []route
	// exitLinks has the links at which the lookup has left the tree. It continues from each only once, which bounds its branches.
	exitLinks []string
}

// followNames adds the routes that continue r with names. A loop has none.
func (l *lookup) followNames(r route, names []string) {
	for len(names) > 0 {
		name := names[0]
		names = names[1:]
		switch entry := l.tree.Get(manifest.JoinPath(r.target, name)); {
		case name == "" || name == ".":
		case name == ".." && r.target == "":
			l.followSuffixes(r.links, append([]string{".."}, names...))
			return
		case name == "..":
			r.target, _ = manifest.SplitPath(r.target)
		case entry.Kind != manifest.Symlink:
			r.target = manifest.JoinPath(r.target, name)
		case len(r.links) == maxFollowedLinkCount:
			return
		default:
			r.links, names = append(slices.Clip(r.links), entry.Path), append(strings.Split(entry.Target, "/"), names...)
			if strings.HasPrefix(entry.Target, "/") {
				l.followSuffixes(r.links, names)
				return
			}
		}
	}
	l.routes = append(l.routes, r)
}

// mayLeadToRoot reports whether target, which is absolute or relative to the tree, is one of roots or lies above one.
// An absolute one may also be the end of a root, because a process can have changed its root directory.
func (l *lookup) mayLeadToRoot(target string) bool {
	return slices.ContainsFunc(l.roots, func(root string) bool {
		resolved := path.Clean(target)
		if !path.IsAbs(target) {
			resolved = path.Join(root, target)
		}
		return root == reads.UnknownRoot || resolved == "/" || strings.HasPrefix(root+"/", resolved+"/") || strings.HasSuffix(root, resolved)
	})
}

// followSuffixes continues a lookup that has left the tree after links. names starts with "" or "..".
func (l *lookup) followSuffixes(links, names []string) {
	exitLink := links[len(links)-1]
	if slices.Contains(l.exitLinks, exitLink) {
		return
	}
	l.exitLinks = append(l.exitLinks, exitLink)
	if l.mayLeadToRoot(strings.Join(names, "/")) {
		l.routes = append(l.routes, route{links: links})
	}
	for index, name := range names {
		if name != "" && l.tree.Get(name).Exists() {
			l.followNames(route{links: links}, names[index:])
		}
	}
}

// A ReadFilter selects the reads that some globs track in a tree.
type ReadFilter struct {
	matcher        pathrules.Matcher
	tree           manifest.Tree
	routesByTarget map[string][]route
	// isTrackedTarget has the targets of the tracked links.
	isTrackedTarget map[string]bool
	// outwardLinks has the links whose lookup leaves the tree.
	outwardLinks []string
}

// NewReadFilter examines every entry of tree. roots are the paths at which its readers are known to see it, beside those that every run has.
func NewReadFilter(globs []string, tree manifest.Tree, roots []string) (ReadFilter, error) {
	matcher, err := pathrules.NewMatcher(globs)
	f := ReadFilter{matcher, tree, map[string][]route{}, map[string]bool{}, nil}
	roots = append([]string{runroot.DefaultAt, "/proc/self/cwd"}, roots...)
	for entry := range tree.All() {
		if entry.Kind != manifest.Symlink {
			continue
		}
		l := lookup{tree: tree, roots: roots}
		l.followNames(route{}, strings.Split(entry.Path, "/"))
		for _, r := range l.routes {
			f.routesByTarget[r.target] = append(f.routesByTarget[r.target], r)
		}
		if len(l.exitLinks) > 0 {
			f.outwardLinks = append(f.outwardLinks, entry.Path)
		}
	}
	f.selectTargets(f.isTrackedTarget, func(target string) bool {
		return slices.ContainsFunc(f.routesByTarget[target], func(r route) bool { return f.IsTracked(r.links[0]) })
	})
	return f, err
}

// selectTargets adds to isSelected each target that accept accepts, until that accepts no other.
func (f ReadFilter) selectTargets(isSelected map[string]bool, accept func(target string) bool) {
	for round, previousCount := 0, -1; round < maxFollowedLinkCount && len(isSelected) != previousCount; round++ {
		previousCount = len(isSelected)
		for target := range f.routesByTarget {
			if !isSelected[target] && accept(target) {
				isSelected[target] = true
			}
		}
	}
}

// IsTracked reports whether a glob matches the path of key, or a path that leads there through symbolic links.
func (f ReadFilter) IsTracked(key string) bool {
	path := strings.TrimSuffix(key, "/")
	if isMatch := f.matcher.Matches(path); isMatch || len(f.routesByTarget) == 0 {
		return isMatch
	}
	for target := path; ; target, _ = manifest.SplitPath(target) {
		rest := strings.TrimPrefix(path[len(target):], "/")
		hasMatchingAlias := func(r route) bool { return rest != "" && f.matcher.Matches(manifest.JoinPath(r.links[0], rest)) }
		if f.isTrackedTarget[target] || slices.ContainsFunc(f.routesByTarget[target], hasMatchingAlias) {
			return true
		} else if target == "" {
			return false
		}
	}
}

// ListLinks returns the symbolic links through which the reads of keys may have passed.
func (f ReadFilter) ListLinks(keys []string) (links []string) {
	if len(f.routesByTarget) == 0 {
		return nil
	}
	isReached := map[string]bool{}
	addReached := func(path string) {
		for ; !isReached[path]; path, _ = manifest.SplitPath(path) {
			isReached[path] = true
		}
	}
	for _, key := range keys {
		addReached(strings.TrimSuffix(key, "/"))
	}
	f.selectTargets(map[string]bool{}, func(target string) bool {
		if !isReached[target] {
			return false
		}
		for _, r := range f.routesByTarget[target] {
			links = append(links, r.links...)
			addReached(r.links[0])
		}
		return true
	})
	return links
}

// ListOutwardLinks returns the tracked links whose lookup leaves the tree. A read through one may cause no event, so each counts as read.
func (f ReadFilter) ListOutwardLinks() []string {
	return slices.DeleteFunc(slices.Clone(f.outwardLinks), func(path string) bool { return !f.IsTracked(path) })
}

// ListIndirectKeys returns what counts as read, beside the matches themselves, if every match does.
func (f ReadFilter) ListIndirectKeys() []string {
	if len(f.routesByTarget) == 0 {
		return nil
	}
	var keys []string
	if f.IsTracked("") {
		keys = append(keys, "/")
	}
	for entry := range f.tree.All() {
		if key := getEntryKey(entry); f.IsTracked(key) {
			keys = append(keys, key)
		}
	}
	return slices.DeleteFunc(append(keys, f.ListLinks(keys)...), func(key string) bool { return f.matcher.Matches(strings.TrimSuffix(key, "/")) })
}
