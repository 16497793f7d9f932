package manifest

import (
	"iter"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
)

// Paths sort bytewise. A parent precedes its children, and the descendants of
// a directory are contiguous, though not always adjacent to the directory.

// ValidatePath checks that path is relative, normalized, and within Linux's limits.
func ValidatePath(path string) error { return validatePathFrom(path, 0) }

// validatePathFrom is ValidatePath for a path whose names before firstIndex are valid. A name starts there.
func validatePathFrom(path string, firstIndex int) error {
	if len(path) > MaxPathBytes {
		return apierror.New(apierror.LimitExceeded, "path %.80q... has %d bytes, and the limit is %d", path, len(path), MaxPathBytes)
	}
	// Unlike a split, this loop makes no call per name, which matters in deep trees.
	for start, end, hasNUL := firstIndex, firstIndex, false; end <= len(path); end++ {
		if end < len(path) && path[end] != '/' {
			hasNUL = hasNUL || path[end] == 0
			continue
		}
		name := path[start:end]
		if len(name) > MaxNameBytes {
			return apierror.New(apierror.LimitExceeded, "path %q has a name of %d bytes, and the limit is %d", path, len(name), MaxNameBytes)
		}
		if name == "" || name == "." || name == ".." || hasNUL {
			return apierror.New(apierror.InvalidArgument, "path %q is not a normalized path relative to the workspace root", path)
		}
		start = end + 1
	}
	return nil
}

func validateTarget(path, target string) error {
	if target == "" || len(target) > MaxPathBytes || strings.IndexByte(target, 0) >= 0 {
		return apierror.New(apierror.InvalidArgument, "symbolic link %q needs a target of 1 to %d bytes without NUL", path, MaxPathBytes)
	}
	return nil
}

// SplitPath returns the parent and the last name of path. The root is "".
func SplitPath(path string) (parent, name string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 0)], path[index+1:]
}

// JoinPath is the inverse of SplitPath.
func JoinPath(parent, name string) string { return GetPrefix(parent) + name }

// GetPrefix returns the prefix that exactly the descendants of directory have.
func GetPrefix(directory string) string {
	if directory == "" {
		return ""
	}
	return directory + "/"
}

// IsWithin reports whether path is directory itself or one of its descendants.
func IsWithin(path, directory string) bool {
	rest, ok := strings.CutPrefix(path, directory)
	return ok && (directory == "" || rest == "" || rest[0] == '/')
}

// Ancestors iterates from the parent of path up to and including the root.
func Ancestors(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for current := path; current != ""; {
			if current, _ = SplitPath(current); !yield(current) {
				return
			}
		}
	}
}

// MemoizeWithinAny returns a function that reports whether predicate holds for a path or for an ancestor other than the root.
// It tests each ancestor once, so that a call's cost does not grow with the depth. It is not safe for concurrent use.
func MemoizeWithinAny(predicate func(path string) bool) func(path string) bool {
	results := map[string]bool{"": false}
	var isWithinAny func(path string) bool
	isWithinAny = func(path string) bool {
		parent, _ := SplitPath(path)
		isParentWithin, isKnown := results[parent]
		if !isKnown {
			isParentWithin = isWithinAny(parent)
			results[parent] = isParentWithin
		}
		return isParentWithin || path != "" && predicate(path)
	}
	return isWithinAny
}
