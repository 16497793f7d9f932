package pathrules

import (
	"path"
	"slices"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// Class is what the rules and the known stores say about one path.
type Class struct {
	// Group is the path's atomic group, or nil. One Classifier returns one pointer for equal groups.
	Group *Group
	Role  Role
	// Store names the store that gives the path a role other than Data.
	Store string
}

// A HeaderReader returns the start of a file of the Classifier's first tree. It returns nil if the file is being written.
type HeaderReader func(manifest.Entry) []byte

// A Classifier applies the rules and the table of known stores to the paths of some versions of a workspace.
// It is not safe for concurrent use.
//
// A path's group is the union of the groups that have its shortest prefix as a root, so groups never nest.
// A role is the innermost store's, and needs the store's markers or header: a name alone gives none.
type Classifier struct {
	// ReadSavedHeader, if set, returns the start of a file of the second tree, or nil if that is unknown.
	// With it, a main file that was deleted or overwritten keeps its group.
	ReadSavedHeader HeaderReader
	// IsTracked, if set, reports whether Git tracks a path of the first tree. Such a file is content, never a lock.
	IsTracked func(path string) bool
	// IsInstalled, if set, reports whether the files of a directory are omitted together with their packages. None is then a database of its own.
	IsInstalled func(directory string) bool

	rules *Rules
	// trees are the versions, newest first. A store's markers may be in any of them.
	trees       []manifest.Tree
	readHeader  HeaderReader
	directories map[string]*directoryClass
	mainFiles   map[string]mainFile
	groups      map[string]*Group
}

type directoryClass struct {
	path   string
	parent *directoryClass
	// group contains the directory itself.
	group *Group
	// stores have their markers in the directory.
	stores []*store
}

// mainFile is what is known about a file of whole pages.
type mainFile struct {
	hasWholePages bool
	// store is the one whose header the file has.
	store *store
	// savedStore is the one whose header the file had, if it has none now.
	savedStore *store
	// isUnknown says that a header could not be read, as that of a file that is being written.
	isUnknown bool
}

// NewClassifier returns a Classifier for at least one tree.
func (r *Rules) NewClassifier(readHeader HeaderReader, trees ...manifest.Tree) *Classifier {
	return &Classifier{
		rules: r, trees: trees, readHeader: readHeader,
		directories: map[string]*directoryClass{}, mainFiles: map[string]mainFile{}, groups: map[string]*Group{},
	}
}

// Classify returns the class of target.
func (c *Classifier) Classify(target string) Class {
	class := c.FindRole(target)
	class.Group = c.findPathGroup(target)
	return class
}

func (c *Classifier) findPathGroup(target string) *Group {
	parent, name := manifest.SplitPath(target)
	directory := c.classifyDirectory(parent)
	if directory.group != nil {
		return directory.group
	}
	return c.findGroup(directory, target, name, c.isOnlyDirectory(target))
}

// FindRole returns the class of target without its group. It reads no header but that of a sidecar's main file.
func (c *Classifier) FindRole(target string) (class Class) {
	if c.trees[0].Get(target).Kind == manifest.Directory {
		return class
	}
	parent, name := manifest.SplitPath(target)
	_, class.Role, class.Store = c.findMainFile(parent, name)
	for directory := c.classifyDirectory(parent); directory != nil && class.Role == Data; directory = directory.parent {
		for _, s := range directory.stores {
			for role, glob := range s.roles {
				if glob.Match(target[len(manifest.GetPrefix(directory.path)):]) {
					class.Role, class.Store = role, s.name
				}
			}
		}
	}
	if class.Role == Lock && c.IsTracked != nil && c.IsTracked(target) {
		return Class{}
	}
	return class
}

// FindGitDirectory returns the innermost Git directory that has target as a member or is target itself.
func (c *Classifier) FindGitDirectory(target string) (string, bool) {
	for directory := c.classifyDirectory(target); directory != nil; directory = directory.parent {
		members := Group{Directory: directory.path, Globs: []GroupGlob{{Name: gitStore.members}}}
		if slices.Contains(directory.stores, gitStore) && (directory.group != nil || members.Contains(target)) {
			return directory.path, true
		}
	}
	return "", false
}

// IsGitDirectory reports whether directory holds a Git repository in tree.
func IsGitDirectory(tree manifest.Tree, directory string) bool { return gitStore.isAt(tree, directory) }

func (c *Classifier) classifyDirectory(target string) *directoryClass {
	if known, ok := c.directories[target]; ok {
		return known
	}
	directory := &directoryClass{path: target}
	if target != "" {
		parent, name := manifest.SplitPath(target)
		directory.parent = c.classifyDirectory(parent)
		if directory.group = directory.parent.group; directory.group == nil {
			directory.group = c.findGroup(directory.parent, target, name, true)
		}
	}
	for _, s := range knownStores {
		if slices.ContainsFunc(c.trees, func(tree manifest.Tree) bool { return s.isAt(tree, target) }) {
			directory.stores = append(directory.stores, s)
		}
	}
	c.directories[target] = directory
	return directory
}

// isOnlyDirectory reports whether target exists, and is a directory in each tree that has it. No such path is a main file or a sidecar.
func (c *Classifier) isOnlyDirectory(target string) (isDirectory bool) {
	for _, tree := range c.trees {
		if entry := tree.Get(target); entry.Kind == manifest.Directory {
			isDirectory = true
		} else if entry.Exists() {
			return false
		}
	}
	return isDirectory
}

// findGroup returns the group that has target, which is name in directory, as a root.
func (c *Classifier) findGroup(directory *directoryClass, target, name string, isDirectory bool) *Group {
	group := c.rules.findRuleGroup(directory.path, target)
	for _, s := range directory.stores {
		if s.members.Match(name) {
			group = group.Join(&Group{Directory: directory.path, Globs: []GroupGlob{{Name: s.members}}})
		}
	}
	if !isDirectory {
		if fileGroup := c.findFileGroup(directory.path, target, name); fileGroup != nil && (c.IsInstalled == nil || !c.IsInstalled(directory.path)) {
			group = group.Join(fileGroup)
		}
	}
	if group == nil {
		return nil
	}
	key := group.GetKey()
	if c.groups[key] == nil {
		c.groups[key] = group
	}
	return c.groups[key]
}

// findFileGroup returns the group that name has as a main file or a sidecar, or nil. A sidecar is in the groups of its main file.
func (c *Classifier) findFileGroup(directory, target, name string) (group *Group) {
	mainName, _, _ := c.findMainFile(directory, name)
	mainPath := target
	if mainName != name {
		mainPath = manifest.JoinPath(directory, mainName)
		group = NewSubtreeGroup(target).Join(c.rules.findRuleGroup(directory, mainPath))
	}
	file := c.inspectMainFile(mainPath)
	// For a file whose header is unknown, a needless group only adds preconditions.
	isAssumed := file.store == nil && (file.isUnknown || mainName != name && !hasKnownExtension(mainName))
	extension := path.Ext(mainName)
	for _, s := range knownStores {
		if s.magic != "" && (s == file.store || s == file.savedStore || isAssumed || slices.Contains(s.extensions, extension)) {
			group = group.Join(c.newFileGroup(s, mainPath))
		}
	}
	return group
}

// findMainFile returns the name of the main file of which name is a sidecar, or else name itself.
func (c *Classifier) findMainFile(directory, name string) (mainName string, role Role, storeName string) {
	if !mayBeSidecar(name) {
		return name, Data, ""
	}
	for _, s := range knownStores {
		for _, candidate := range s.sidecars {
			mainName, ok := candidate.findMainName(name)
			if !ok || c.isOnlyDirectory(manifest.JoinPath(directory, mainName)) {
				continue
			}
			switch file := c.inspectMainFile(manifest.JoinPath(directory, mainName)); {
			case file.store == s && candidate.role == Lock:
				return name, Lock, s.name
			case file.store == s:
				return mainName, candidate.role, s.name
			case slices.Contains(s.extensions, path.Ext(mainName)), file.savedStore == s && candidate.role != Lock:
				return mainName, Data, ""
			case file.store == nil && file.hasWholePages && candidate.impliesGroup:
				return mainName, Data, ""
			}
		}
	}
	return name, Data, ""
}

func (c *Classifier) inspectMainFile(target string) mainFile {
	hasWholePages := func(tree manifest.Tree) bool {
		size := tree.Get(target).Size
		return size > 0 && size%minPageSize == 0
	}
	file, ok := c.mainFiles[target]
	if ok || !slices.ContainsFunc(c.trees, hasWholePages) {
		return file
	}
	file.hasWholePages = true
	if hasWholePages(c.trees[0]) {
		header := c.readHeader(c.trees[0].Get(target))
		file.store, file.isUnknown = findStore(header), header == nil
	}
	if c.ReadSavedHeader != nil && file.store == nil && !file.isUnknown && hasWholePages(c.trees[1]) {
		if saved, current := c.trees[1].Get(target), c.trees[0].Get(target); !hasWholePages(c.trees[0]) || current.Chunks[0] != saved.Chunks[0] {
			header := c.ReadSavedHeader(saved)
			file.savedStore, file.isUnknown = findStore(header), header == nil
		}
	}
	c.mainFiles[target] = file
	return file
}

// findStore returns the store whose main files start with header, or nil.
func findStore(header []byte) *store {
	if index := slices.IndexFunc(knownStores, func(s *store) bool { return s.hasMagic(header) }); index >= 0 {
		return knownStores[index]
	}
	return nil
}

func hasKnownExtension(name string) bool {
	return slices.ContainsFunc(knownStores, func(s *store) bool { return slices.Contains(s.extensions, path.Ext(name)) })
}

// newFileGroup returns the group of a main file and its sidecars, without the locks.
func (c *Classifier) newFileGroup(s *store, mainPath string) *Group {
	group := NewSubtreeGroup(mainPath)
	for _, candidate := range s.sidecars {
		if candidate.role != Lock && manifest.ValidatePath(mainPath+candidate.suffix) == nil && !c.isOnlyDirectory(mainPath+candidate.suffix) {
			group.Names = append(group.Names, group.Names[0]+candidate.suffix)
		}
	}
	slices.Sort(group.Names)
	return group
}
