package pathrules

import (
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

var anyName = pathglob.New("*")

// An atomicRule makes one group of its matches in each directory.
type atomicRule struct {
	glob
	// roots selects those matches. Its Name is nil if a directory can have only one.
	roots GroupGlob
}

func compileAtomicRule(text string) (atomicRule, error) {
	compiled, err := compileGlob(text)
	if err != nil {
		return atomicRule{}, err
	}
	pattern := compiled.String()
	slashIndex := strings.LastIndexByte(pattern, '/')
	// The last slash is inside braces if either side of it is no glob by itself.
	directory, _ := pathglob.Compile(pattern[:slashIndex+1])
	name, _ := pathglob.Compile(pattern[slashIndex+1:])
	switch {
	case name == nil || slashIndex >= 0 && directory == nil:
		return atomicRule{compiled, GroupGlob{Name: anyName, path: compiled.Glob}}, nil
	case pathglob.IsLiteral(name.String()):
		return atomicRule{glob: compiled}, nil
	default:
		return atomicRule{compiled, GroupGlob{Name: name}}, nil
	}
}

// findRuleGroup returns the union of the groups that the atomic rules give target, a child of directory, or nil.
func (r *Rules) findRuleGroup(directory, target string) (group *Group) {
	for _, rule := range r.atomic {
		switch {
		case !rule.matches(target):
		case rule.roots.Name == nil:
			group = group.Join(NewSubtreeGroup(target))
		default:
			group = group.Join(&Group{Directory: directory, Globs: []GroupGlob{rule.roots}})
		}
	}
	return group
}

// FindAtomicGroup returns the group that target belongs to by its name alone, or nil. A Classifier also recognizes stores by their files.
func (r *Rules) FindAtomicGroup(target string) *Group {
	return r.NewClassifier(nil, manifest.Tree{}).Classify(target).Group
}

// MemoizeAtomic returns a function that reports whether FindAtomicGroup finds a group. It classifies each directory once.
// isInstalled is Classifier.IsInstalled.
func (r *Rules) MemoizeAtomic(isInstalled func(directory string) bool) func(target string) bool {
	var classifier *Classifier // Most commits need none.
	return func(target string) bool {
		if classifier == nil {
			classifier = r.NewClassifier(nil, manifest.Tree{})
			classifier.IsInstalled = isInstalled
		}
		return classifier.findPathGroup(target) != nil
	}
}
