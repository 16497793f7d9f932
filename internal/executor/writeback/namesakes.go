package writeback

import (
	"path"
	"strings"
)

// A namesakeFilter bounds the similar files of one base name that count as targets of one source.
type namesakeFilter struct {
	// sourcesByName has, for each base name, the sources that a file of that name resembles.
	sourcesByName map[string]map[string]bool
	targets       map[namesakeKey]namesakeTargets
}

type namesakeKey struct{ source, targetName string }

// namesakeTargets describes the added targets of a namesakeKey. maxSuffixLength is their largest countCommonSuffix with the source.
type namesakeTargets struct{ count, maxSuffixLength int }

func newNamesakeFilter(files []similarFile) namesakeFilter {
	f := namesakeFilter{map[string]map[string]bool{}, map[namesakeKey]namesakeTargets{}}
	for _, file := range files {
		name := path.Base(file.target.after.Path)
		if f.sourcesByName[name] == nil {
			f.sourcesByName[name] = map[string]bool{}
		}
		f.sourcesByName[name][file.source.Path] = true
	}
	return f
}

// acceptsTarget allows source one target for each source that competes for the name, because its better ones may be the others' moves.
// Beyond that, target must keep more of the path of source than they do.
func (f namesakeFilter) acceptsTarget(source, target string) bool {
	name := path.Base(target)
	added := f.targets[namesakeKey{source, name}]
	return added.count < len(f.sourcesByName[name]) || countCommonSuffix(source, target) > added.maxSuffixLength
}

func (f namesakeFilter) addTarget(source, target string) {
	key := namesakeKey{source, path.Base(target)}
	added := f.targets[key]
	f.targets[key] = namesakeTargets{added.count + 1, max(added.maxSuffixLength, countCommonSuffix(source, target))}
}

// countCommonSuffix returns the number of trailing path components that source and target share.
func countCommonSuffix(source, target string) (count int) {
	a, b := strings.Split(source, "/"), strings.Split(target, "/")
	for count < min(len(a), len(b)) && a[len(a)-1-count] == b[len(b)-1-count] {
		count++
	}
	return count
}
