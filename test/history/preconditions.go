package history

import (
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// resolvePrecondition returns the paths that a precondition on target covers: the links on its way, where it leads, and
// the same for each link below that. isValid is false if target itself leaves the mount or has a loop.
func resolvePrecondition(saved tree.Listing, target string) (covered []string, isValid bool) {
	covered, isValid = followPath(saved, target)
	for index := 0; index < len(covered); index++ {
		for _, linkPath := range saved.ListPaths() {
			if saved[linkPath].Target == "" || !isWithin(linkPath, covered[index]) {
				continue
			}
			more, _ := followPath(saved, linkPath)
			for _, next := range more {
				if !slices.Contains(covered, next) {
					covered = append(covered, next)
				}
			}
		}
	}
	return covered, isValid
}

// followPath replaces the first link of target by its content until there is none. A link's target may start with "../".
func followPath(saved tree.Listing, target string) (covered []string, isValid bool) {
	for range 41 {
		if strings.HasPrefix(target, "../") {
			return covered, false
		}
		names := strings.Split(target, "/")
		count := 1
		for count <= len(names) && saved[path.Join(names[:count]...)].Target == "" {
			count++
		}
		if count > len(names) {
			return append(covered, target), true
		}
		link := path.Join(names[:count]...)
		covered, target = append(covered, link), path.Join(path.Dir(link), saved[link].Target, path.Join(names[count:]...))
	}
	return covered, false
}

// listRequiredPaths resolves all preconditions of p, with the saved links and with those that the run has made. Only the former can make one invalid.
func (p proposal) listRequiredPaths() (paths []string, isValid bool) {
	for _, target := range p.RequireUnchanged {
		covered, isValid := resolvePrecondition(p.saved, target)
		if !isValid {
			return nil, false
		}
		coveredNow, _ := resolvePrecondition(p.Content.toListing(), target)
		paths = slices.Concat(paths, covered, coveredNow)
	}
	return paths, true
}
