package snapshot

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/manifest"
)

// resolver turns the nodes of a pass into changes against the base, by the lookup rules
// of overlayfs. A plain directory is the special case in which nothing has an origin.
type resolver struct {
	*workers
	base manifest.Tree
	// saved is CaptureOptions.Saved.
	saved *manifest.Tree

	mutex   sync.Mutex
	changes []manifest.Entry
	skipped []Skipped
}

// origin is the base entry that shows through a node: the lower directory of a
// merged directory, or the data of a metacopy file. It is Absent if there is none.
type origin = manifest.Entry

func (r *resolver) resolveRoot(root *node, isUpper bool) (manifest.Tree, error) {
	var rootOrigin origin
	if isUpper {
		rootOrigin.Kind = manifest.Directory
	}
	if err := r.resolveDirectory(root, "", rootOrigin); err != nil {
		return manifest.Tree{}, err
	}
	slices.SortFunc(r.changes, comparePaths)
	slices.SortFunc(r.skipped, func(a, b Skipped) int { return strings.Compare(a.Path, b.Path) })
	tree := r.base.Apply(r.changes)
	return tree, manifest.ValidateTotals(int64(tree.Len()), tree.TotalBytes())
}

func comparePaths(a, b manifest.Entry) int { return strings.Compare(a.Path, b.Path) }

func (r *resolver) resolveDirectory(n *node, path string, lower origin) error {
	prefix := manifest.GetPrefix(path)
	err := r.forEach(len(n.children), func(index int) error {
		return r.resolveNode(&n.children[index], prefix+n.children[index].name, lower)
	})
	isMerged := lower.Kind == manifest.Directory
	if err != nil || isMerged && lower.Path == path {
		return err // The base's other children stay where they are.
	}
	if isMerged {
		for entry := range r.base.Children(lower.Path) {
			if _, name := manifest.SplitPath(entry.Path); n.findChild(name) == nil {
				moved := entry
				moved.Path = prefix + name
				if err := r.setEntry(moved, &node{}, entry); err != nil {
					return err
				}
			}
		}
	}
	for entry := range r.base.Children(path) {
		name := entry.Path[len(prefix):]
		if n.findChild(name) == nil && (!isMerged || !r.base.Get(manifest.JoinPath(lower.Path, name)).Exists()) {
			if err := r.setEntry(manifest.Entry{Path: entry.Path}, nil, origin{}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *resolver) resolveNode(n *node, path string, parentOrigin origin) error {
	entry := manifest.Entry{Path: path, Kind: n.kind}
	var lower origin
	switch n.kind {
	case manifest.Directory:
		entry.Mode, lower = n.version.mode&manifest.ModeMask, r.findOrigin(n, parentOrigin)
	case manifest.Symlink:
		entry.Target, entry.ModifiedNanos = n.target, n.version.modifiedNanos
	case manifest.File:
		entry.Mode, entry.ModifiedNanos, entry.Size, entry.Chunks = n.version.mode&manifest.ModeMask, n.version.modifiedNanos, n.version.size, n.chunks
		if n.isMetacopy {
			if lower = r.findOrigin(n, parentOrigin); lower.Kind != manifest.File {
				return fmt.Errorf("upper file %q takes its data from %q, which is not a file of the base", path, lower.Path)
			}
			entry.Size, entry.Chunks = lower.Size, lower.Chunks
		}
	case manifest.Absent:
		if n.skipReason != "" {
			r.mutex.Lock()
			r.skipped = append(r.skipped, Skipped{Path: path, Reason: n.skipReason})
			r.mutex.Unlock()
		}
	}
	return r.setEntry(entry, n, lower)
}

func (r *resolver) findOrigin(n *node, parentOrigin origin) origin {
	switch absolutePath, isAbsolute := strings.CutPrefix(n.redirect, "/"); {
	case isAbsolute:
		return r.base.Get(absolutePath)
	case n.isOpaque || parentOrigin.Kind != manifest.Directory:
		return origin{}
	case n.redirect != "":
		return r.base.Get(manifest.JoinPath(parentOrigin.Path, n.redirect))
	default:
		return r.base.Get(manifest.JoinPath(parentOrigin.Path, n.name))
	}
}

// setEntry records what is at a path and below it. n and lower apply to a directory.
func (r *resolver) setEntry(entry manifest.Entry, n *node, lower origin) error {
	if before := r.base.Get(entry.Path); !before.HasSameContent(entry) || r.isRevert(before, entry) {
		if err := entry.Validate(); err != nil {
			return err
		}
		r.mutex.Lock()
		r.changes = append(r.changes, entry)
		if before.Kind == manifest.Directory && entry.Kind != manifest.Directory {
			for descendant := range r.base.Descendants(entry.Path) {
				r.changes = append(r.changes, manifest.Entry{Path: descendant.Path})
			}
		}
		r.mutex.Unlock()
	}
	if entry.Kind != manifest.Directory {
		return nil
	}
	return r.resolveDirectory(n, entry.Path, lower)
}

// isRevert reports whether entry brings back the base's content after another one was saved.
// That is a change, so it keeps its own modification time.
func (r *resolver) isRevert(base, entry manifest.Entry) bool {
	return r.saved != nil && base.ModifiedNanos != entry.ModifiedNanos && !r.saved.Get(entry.Path).HasSameContent(entry)
}
