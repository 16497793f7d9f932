package snapshot

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A Selection is the part of a directory that a capture must take at one instant. Its methods are called concurrently.
// Outside it, writers cannot make the capture busy, and Capture.Tree is only fit for display.
type Selection interface {
	// Contains reports whether path is selected. The descendants of a selected path are selected too.
	Contains(path string) bool
	// IsAncestor reports whether path is a directory above a selected path. That holds for the root.
	IsAncestor(path string) bool
}

// isIgnored reports whether path is neither selected nor above a selected path.
func (o CaptureOptions) isIgnored(path string) bool {
	return o.Selection != nil && !o.Selection.Contains(path) && !o.Selection.IsAncestor(path)
}

// CheckUnchanged returns busy if a selected path is no longer as c saw it. It examines no other path.
func (c *Capture) CheckUnchanged(ctx context.Context, selection Selection) error {
	s := c.scanner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.watcher != nil {
		s.watcher.readEvents()
	}
	err := runWorkers(ctx, s.caller, func(w *workers) error {
		pass, root := walker{Scanner: s, workers: w, options: CaptureOptions{Selection: selection}, skipsIgnored: true}, &node{}
		pass.hashBudget.Store(math.MaxInt64)
		if err := pass.listMappings(); err != nil {
			return err
		}
		if err := pass.walkNode(s.Root, ".", "", root, c.root); err != nil {
			return err
		}
		c.removeCopiedUp(c.root, root, "", selection)
		if path, found := pass.options.findSelectedDifference(c.root, root, ""); found {
			return changedError{path}
		}
		return nil
	})
	if changed, ok := errors.AsType[changedError](err); ok {
		return apierror.New(apierror.Busy, "%q keeps changing: try again when its writer has finished", "./"+changed.path)
	}
	return err
}

// removeCopiedUp removes from second the unselected directories that an overlay has copied up since first, if nothing selected has changed in them.
func (c *Capture) removeCopiedUp(first, second *node, path string, selection Selection) {
	if !c.scanner.IsUpper || second.watch != nil {
		return
	}
	var kept []node
	for _, child := range second.children {
		childPath, earlier := manifest.JoinPath(path, child.name), first.findChild(child.name)
		if !selection.Contains(childPath) && !selection.IsAncestor(childPath) {
			continue
		} else if child.kind == manifest.Directory && !selection.Contains(childPath) {
			c.removeCopiedUp(cmp.Or(earlier, emptyNode), &child, childPath, selection)
			entry := c.Tree.Get(childPath)
			isPlainCopy := !child.isOpaque && child.redirect == "" && entry.Kind == manifest.Directory && entry.Mode == child.version.mode&manifest.ModeMask
			if earlier == nil && isPlainCopy && len(child.children) == 0 {
				continue
			}
		}
		kept = append(kept, child)
	}
	second.children = kept
}

// findSelectedDifference is findDifference for the selected paths at and below path. Of an ancestor it compares only the identity and mode.
func (o CaptureOptions) findSelectedDifference(first, second *node, path string) (_ string, found bool) {
	switch {
	case o.isIgnored(path):
		return "", false
	case first == nil || second == nil:
		return path, first != second
	case o.Selection == nil || o.Selection.Contains(path) || first.kind != manifest.Directory:
		relative, found := findDifference(first, second, o.AllowOpenFiles)
		return strings.TrimSuffix(manifest.JoinPath(path, relative), "/"), found
	case first.version.inode != second.version.inode || first.version.mode != second.version.mode:
		return path, true
	}
	var names []string
	for _, parent := range []*node{first, second} {
		for index := range parent.children {
			names = append(names, parent.children[index].name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if changed, found := o.findSelectedDifference(first.findChild(name), second.findChild(name), manifest.JoinPath(path, name)); found {
			return changed, true
		}
	}
	return "", false
}
