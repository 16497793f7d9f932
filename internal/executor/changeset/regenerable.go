package changeset

import (
	"path"
	"strings"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// IsCacheDirectory reports whether directory declares its content regenerable. A virtual environment does too, but holds installed state.
func IsCacheDirectory(tree manifest.Tree, directory string) bool {
	return directory != "" && tree.Get(directory+"/CACHEDIR.TAG").Kind == manifest.File && !tree.Get(directory+"/pyvenv.cfg").Exists()
}

// IsPartlySavable reports whether a commit may save the regenerable file at target although it omits other outputs. The tools that write
// cache directories check each file, whereas npm trusts a whole package, Python a second and a size, and Ninja its logs.
func IsPartlySavable(rules *pathrules.Rules, target string, tree manifest.Tree) bool {
	return !IsToolState(target) && IsRegenerable(pathrules.Default, target, tree) && IsRegenerable(rules, target, tree)
}

// IsToolState reports whether target is named as Python's bytecode or Ninja's logs are, and so is taken for no moved file.
func IsToolState(target string) bool {
	extension := path.Ext(target)
	return extension == ".pyc" || extension == ".ninja_log" || extension == ".ninja_deps"
}

// IsRegenerable reports whether target is regenerable by a rule, or lies in a cache directory of one of trees.
func IsRegenerable(rules *pathrules.Rules, target string, trees ...manifest.Tree) bool {
	for _, tree := range trees {
		for directory := target; directory != ""; directory, _ = manifest.SplitPath(directory) {
			if IsCacheDirectory(tree, directory) {
				return rules.FindAtomicGroup(target) == nil
			}
		}
	}
	return rules.IsRegenerable(target)
}

// MemoizeRegenerable returns IsRegenerable for many targets in one tree. It looks up each directory once, and not once for each descendant.
func MemoizeRegenerable(rules *pathrules.Rules, tree manifest.Tree) func(target string) bool {
	isRegenerableFile, isAtomic := memoizeRegenerableFile(rules, tree), rules.MemoizeAtomic()
	return func(target string) bool {
		return isRegenerableFile(target) || IsCacheDirectory(tree, target) && !isAtomic(target)
	}
}

// memoizeRegenerableFile is MemoizeRegenerable for files and symbolic links, which need no lookup in tree.
func memoizeRegenerableFile(rules *pathrules.Rules, tree manifest.Tree) func(target string) bool {
	isInCache := manifest.MemoizeWithinAny(func(directory string) bool { return IsCacheDirectory(tree, directory) })
	isRegenerableByRule, isAtomic := rules.MemoizeRegenerable(), rules.MemoizeAtomic()
	lastParent, isLastInCache := "", false // Callers pass paths in order.
	return func(target string) bool {
		if parent, _ := manifest.SplitPath(target); parent != lastParent {
			lastParent, isLastInCache = parent, isInCache(parent)
		}
		if isLastInCache {
			return !isAtomic(target)
		}
		return isRegenerableByRule(target)
	}
}

// MemoizePartlySavable returns IsPartlySavable for many files and symbolic links of one tree.
func MemoizePartlySavable(rules *pathrules.Rules, tree manifest.Tree) func(target string) bool {
	isRegenerableByDefault, isRegenerable := memoizeRegenerableFile(pathrules.Default, tree), memoizeRegenerableFile(rules, tree)
	return func(target string) bool {
		return !IsToolState(target) && isRegenerableByDefault(target) && isRegenerable(target)
	}
}

// IsInGitDirectory reports whether a directory above target has a name that ends in .git.
func IsInGitDirectory(target string) bool { return strings.Contains("/"+target, ".git/") }
