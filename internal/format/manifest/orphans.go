package manifest

import "fmt"

// An orphan is an entry with an ancestor that is no directory. The commit rules of format version 1 could publish one.

// recoveredSuffix ends the name of the directory that takes the orphans of a file or a symbolic link.
const recoveredSuffix = ".recovered"

// Validate is ValidateSince for any other tree. It remembers a success, and costs O(difference) if it has accepted other.
func (t Tree) Validate(other Tree) error {
	if t.root == nil || t.root.isValid.Load() {
		return nil
	}
	if other.root != nil && !other.root.isValid.Load() {
		other = Tree{}
	}
	err := t.ValidateSince(other)
	t.root.isValid.Store(err == nil)
	return err
}

// IsOrphan reports whether an ancestor of path is no directory.
func (t Tree) IsOrphan(path string) bool {
	for ancestor := range Ancestors(path) {
		if ancestor != "" && t.Get(ancestor).Kind != Directory {
			return true
		}
	}
	return false
}

// RepairOrphans returns a valid tree with all entries of t, and the path in t of each entry that it moved.
// It creates each missing parent. The descendants of a file or a symbolic link move to a new directory beside it.
func (t Tree) RepairOrphans() (repaired Tree, originalPaths map[string]string) {
	repaired, originalPaths = t, map[string]string{}
	if t.Validate(Tree{}) == nil {
		return repaired, originalPaths
	}
	// directories maps a parent in t to its path in repaired.
	directories := map[string]string{"": ""}
	var repairParent func(path string) string
	repairParent = func(path string) string {
		parent, name := SplitPath(path)
		directory, isKnown := directories[parent]
		if !isKnown {
			directory = repairParent(parent)
			if kind := t.Get(parent).Kind; kind != Directory {
				if kind != Absent {
					directory = findUnusedPath(t, repaired, parent, directory)
				}
				repaired = repaired.Apply([]Entry{{Path: directory, Kind: Directory, Mode: 0o755}})
			}
			directories[parent] = directory
		}
		return JoinPath(directory, name)
	}
	for entry := range t.All() {
		moved := entry
		if moved.Path = repairParent(entry.Path); moved.Path != entry.Path {
			repaired, originalPaths[moved.Path] = repaired.Apply([]Entry{{Path: entry.Path}, moved}), entry.Path
		}
	}
	return repaired, originalPaths
}

// findUnusedPath returns a sibling of repairedPath whose name is unused, also beside originalPath.
func findUnusedPath(original, repaired Tree, originalPath, repairedPath string) string {
	originalParent, name := SplitPath(originalPath)
	repairedParent, _ := SplitPath(repairedPath)
	for suffix, number := recoveredSuffix, 2; ; suffix, number = fmt.Sprint(recoveredSuffix, number), number+1 {
		candidate := name[:min(len(name), MaxNameBytes-len(suffix))] + suffix
		if !original.isUsed(JoinPath(originalParent, candidate)) && !repaired.isUsed(JoinPath(repairedParent, candidate)) {
			return JoinPath(repairedParent, candidate)
		}
	}
}

func (t Tree) isUsed(path string) bool {
	for range t.Descendants(path) {
		return true
	}
	return t.Get(path).Exists()
}
