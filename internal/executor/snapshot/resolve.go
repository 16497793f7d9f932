package snapshot

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// resolver turns the nodes of a pass into a tree, by the lookup rules of overlayfs.
// A plain directory is the special case in which nothing has an origin.
//
// It edits the tree of the previous capture, and enters the base only where a directory's origin
// has changed since. So a renamed or deleted directory costs its entries once, and not in every capture.
type resolver struct {
	*workers
	base, previousTree manifest.Tree
	// saved is that of the CaptureOptions.
	saved *manifest.Tree
	// isBaseLost says that base is empty in place of the one on which the upper directory was written.
	isBaseLost bool

	mutex   sync.Mutex
	changes []manifest.Entry
	skipped []Skipped
}

// origin is the base entry that shows through a node: the lower directory of a
// merged directory, or the data of a metacopy file. It is Absent if there is none.
type origin = manifest.Entry

// A directoryView determines the descendants of a path: the children of node, over those of lower.
// Without a node it says nothing about them.
type directoryView struct {
	*node
	lower origin
}

// emptyNode has no children, and is never modified.
var emptyNode = &node{}

func (v directoryView) isMerged() bool { return v.lower.Kind == manifest.Directory }

// resolveRoot returns the tree of root. previousRoot gave previousTree, and is nil for a plain directory.
func (r *resolver) resolveRoot(root, previousRoot *node) (manifest.Tree, error) {
	var rootOrigin origin
	if previousRoot != nil {
		rootOrigin.Kind = manifest.Directory
	}
	if err := r.resolveDirectory("", directoryView{root, rootOrigin}, directoryView{previousRoot, rootOrigin}); err != nil {
		return manifest.Tree{}, err
	}
	slices.SortFunc(r.changes, comparePaths)
	slices.SortFunc(r.skipped, func(a, b Skipped) int { return strings.Compare(a.Path, b.Path) })
	tree := r.previousTree.Apply(r.changes)
	return tree, manifest.ValidateTotals(int64(tree.Len()), tree.TotalBytes())
}

func comparePaths(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) }

func (r *resolver) resolveDirectory(path string, current, previous directoryView) error {
	prefix := manifest.GetPrefix(path)
	if err := r.forEach(len(current.children), func(index int) error {
		return r.resolveNode(&current.children[index], prefix+current.children[index].name, current.lower, previous)
	}); err != nil {
		return err
	}
	// showLower puts lower, which may be Absent, at a name that has no node.
	showLower := func(name string, lower origin) error {
		entry := lower
		entry.Path = prefix + name
		return r.setEntry(entry, directoryView{emptyNode, lower}, previous)
	}
	if previous.node != nil && current.isMerged() == previous.isMerged() && (!current.isMerged() || current.lower.Path == previous.lower.Path) {
		// The origin's other children are where they were.
		for index := range previous.children {
			if name := previous.children[index].name; current.findChild(name) == nil {
				if err := showLower(name, r.findLower(current.lower, name)); err != nil {
					return err
				}
			}
		}
		return nil
	}
	if current.isMerged() {
		for entry := range r.base.Children(current.lower.Path) {
			if _, name := manifest.SplitPath(entry.Path); current.findChild(name) == nil {
				if err := showLower(name, entry); err != nil {
					return err
				}
			}
		}
	}
	for entry := range r.previousTree.Children(path) {
		if name := entry.Path[len(prefix):]; current.findChild(name) == nil && !r.findLower(current.lower, name).Exists() {
			if err := showLower(name, origin{}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *resolver) resolveNode(n *node, path string, parentOrigin origin, previousParent directoryView) error {
	if n.watch != nil && previousParent.node != nil && parentOrigin.Kind == previousParent.lower.Kind && parentOrigin.Path == previousParent.lower.Path {
		if previous := previousParent.findChild(n.name); previous != nil && previous.watch == n.watch {
			return nil
		}
	}
	entry := manifest.Entry{Path: path, Kind: n.kind}
	var lower origin
	var skipReason string
	switch n.kind {
	case manifest.Directory:
		entry.Mode, entry.ModifiedNanos, lower = n.version.mode&manifest.ModeMask, n.version.modifiedNanos, r.findOrigin(n, parentOrigin)
	case manifest.Symlink:
		entry.Target, entry.ModifiedNanos = n.target, n.version.modifiedNanos
	case manifest.File:
		entry.Mode, entry.ModifiedNanos, entry.Size, entry.Chunks = n.version.mode&manifest.ModeMask, n.version.modifiedNanos, n.version.size, n.chunks
		if n.isMetacopy && r.isBaseLost {
			entry, skipReason = manifest.Entry{Path: path}, reasonLostData
		} else if n.isMetacopy {
			if lower = r.findOrigin(n, parentOrigin); lower.Kind != manifest.File {
				return fmt.Errorf("upper file %q takes its data from %q, which is not a file of the base", path, lower.Path)
			}
			entry.Size, entry.Chunks = lower.Size, lower.Chunks
		}
	case manifest.Absent:
		skipReason = n.skipReason
	}
	if isSaturated(entry.ModifiedNanos) && r.getSaved(path).ModifiedNanos != entry.ModifiedNanos {
		skipReason = reasonTimeRange
	}
	if skipReason != "" {
		r.mutex.Lock()
		r.skipped = append(r.skipped, Skipped{Path: path, Reason: skipReason})
		r.mutex.Unlock()
	}
	return r.setEntry(entry, directoryView{n, lower}, previousParent)
}

func (r *resolver) findOrigin(n *node, parentOrigin origin) origin {
	switch absolutePath, isAbsolute := strings.CutPrefix(n.redirect, "/"); {
	case isAbsolute:
		return r.base.Get(absolutePath)
	case n.isOpaque:
		return origin{}
	default:
		return r.findLower(parentOrigin, cmp.Or(n.redirect, n.name))
	}
}

func (r *resolver) findLower(parentOrigin origin, name string) origin {
	if parentOrigin.Kind != manifest.Directory {
		return origin{}
	}
	return r.base.Get(manifest.JoinPath(parentOrigin.Path, name))
}

func (r *resolver) findChildView(parent directoryView, name string) directoryView {
	if parent.node == nil {
		return directoryView{}
	}
	switch child := parent.findChild(name); {
	case child == nil:
		return directoryView{emptyNode, r.findLower(parent.lower, name)}
	case child.kind == manifest.Directory:
		return directoryView{child, r.findOrigin(child, parent.lower)}
	default:
		return directoryView{node: emptyNode}
	}
}

// setEntry records what is at a path and below it. current applies to a directory.
func (r *resolver) setEntry(entry manifest.Entry, current, previousParent directoryView) error {
	before := r.previousTree.Get(entry.Path)
	if !before.Equal(entry) && current.node != nil {
		if saved := r.getSaved(entry.Path); saved.HasSameContent(entry) && isRoundedTime(saved.ModifiedNanos, current.version) {
			entry = saved
		}
	}
	if !before.Equal(entry) {
		if err := entry.Validate(); err != nil {
			return err
		}
		r.mutex.Lock()
		r.changes = append(r.changes, entry)
		if before.Kind == manifest.Directory && entry.Kind != manifest.Directory {
			for descendant := range r.previousTree.Descendants(entry.Path) {
				r.changes = append(r.changes, manifest.Entry{Path: descendant.Path})
			}
		}
		r.mutex.Unlock()
	}
	if entry.Kind != manifest.Directory {
		return nil
	}
	_, name := manifest.SplitPath(entry.Path)
	return r.resolveDirectory(entry.Path, current, r.findChildView(previousParent, name))
}

func (r *resolver) getSaved(path string) manifest.Entry {
	return cmp.Or(r.saved, &r.base).Get(path)
}
