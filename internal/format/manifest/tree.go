package manifest

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/apierror"
)

// Tree is an immutable set of entries, sorted by path. The zero value is the empty tree.
//
// It is a persistent treap whose priorities are hashes of the paths, so its
// shape depends only on the set of paths. Apply shares all untouched subtrees
// with its receiver and Diff skips shared subtrees, so both cost
// O(changes * log(entries)) between trees that derive from one another.
type Tree struct {
	root       *node
	entryCount int64
	totalBytes int64
	sums       digestSums
	// key is that of sums.keyed, or nil.
	key *DigestKey
}

type node struct {
	entry       Entry
	priority    uint64
	left, right *node
	// isValid is set once Validate has accepted the tree whose root this is.
	isValid atomic.Bool
}

var prioritySeed = maphash.MakeSeed()

func newNode(entry Entry) *node {
	return &node{entry: entry, priority: maphash.String(prioritySeed, entry.Path)}
}

// isAbove is a total order on distinct paths, which makes the shape unique.
func (n *node) isAbove(other *node) bool {
	return n.priority > other.priority || n.priority == other.priority && n.entry.Path < other.entry.Path
}

func (n *node) withChildren(left, right *node) *node {
	if left == n.left && right == n.right {
		return n
	}
	return &node{entry: n.entry, priority: n.priority, left: left, right: right}
}

// Len returns the number of entries.
func (t Tree) Len() int { return int(t.entryCount) }

// TotalBytes returns the sum of the file sizes.
func (t Tree) TotalBytes() int64 { return t.totalBytes }

// Get returns the entry at path, or an Absent entry with that path.
func (t Tree) Get(path string) Entry {
	for n := t.root; n != nil; {
		switch strings.Compare(path, n.entry.Path) {
		case -1:
			n = n.left
		case 1:
			n = n.right
		default:
			return n.entry
		}
	}
	return Entry{Path: path}
}

// All iterates over the entries in path order.
func (t Tree) All() iter.Seq[Entry] { return t.Descendants("") }

// Descendants iterates over the entries below directory, in path order.
func (t Tree) Descendants(directory string) iter.Seq[Entry] {
	prefix := GetPrefix(directory)
	return func(yield func(Entry) bool) {
		t.root.ascend(prefix, func(entry Entry) bool { return strings.HasPrefix(entry.Path, prefix) && yield(entry) })
	}
}

// Children iterates over the entries directly in directory, in path order.
func (t Tree) Children(directory string) iter.Seq[Entry] {
	prefix := GetPrefix(directory)
	return func(yield func(Entry) bool) {
		for start, more := prefix, true; more; {
			more = false
			t.root.ascend(start, func(entry Entry) bool {
				rest, ok := strings.CutPrefix(entry.Path, prefix)
				if !ok {
					return false
				}
				if name, _, nested := strings.Cut(rest, "/"); nested {
					start, more = prefix+name+"0", true // "0" follows "/", so this skips the subtree.
					return false
				}
				return yield(entry)
			})
		}
	}
}

func (n *node) ascend(start string, yield func(Entry) bool) bool {
	for ; n != nil; n = n.right {
		if n.entry.Path >= start {
			if !n.left.ascend(start, yield) || !yield(n.entry) {
				return false
			}
			start = ""
		}
	}
	return true
}

// Apply returns the tree with each change's path set to it, or removed if it is Absent.
// Of several changes to one path the last wins. It is fastest for changes in path order.
// It does not remove the descendants of a deleted directory.
func (t Tree) Apply(changes []Entry) Tree {
	for len(changes) > 0 {
		length := 1
		for length < len(changes) && changes[length-1].Path < changes[length].Path {
			length++
		}
		t.root = t.applySorted(t.root, changes[:length])
		changes = changes[length:]
	}
	return t
}

// applySorted applies strictly ascending changes to the subtree n and updates the totals of t.
func (t *Tree) applySorted(n *node, changes []Entry) *node {
	if len(changes) == 0 {
		return n
	}
	if n == nil {
		return t.buildSorted(changes)
	}
	index, found := slices.BinarySearchFunc(changes, n.entry.Path, func(entry Entry, path string) int { return strings.Compare(entry.Path, path) })
	left := t.applySorted(n.left, changes[:index])
	if !found {
		return joinAround(left, n, t.applySorted(n.right, changes[index:]))
	}
	change, right := changes[index], t.applySorted(n.right, changes[index+1:])
	if change.Equal(n.entry) {
		return joinAround(left, n, right)
	}
	t.entryCount, t.totalBytes, t.sums = t.entryCount-1, t.totalBytes-n.entry.Size, t.sums.subtract(computeSums(n.entry, t.key))
	if !change.Exists() {
		return join(left, right)
	}
	t.addToTotals(change)
	return joinAround(left, newNode(change), right)
}

func (t *Tree) addToTotals(entry Entry) {
	t.entryCount, t.totalBytes, t.sums = t.entryCount+1, t.totalBytes+entry.Size, t.sums.add(computeSums(entry, t.key))
}

func (t *Tree) buildSorted(entries []Entry) *node {
	var spine rightSpine
	t.sums = t.sums.add(sumEntries(entries, t.key))
	for _, entry := range entries {
		if !entry.Exists() {
			continue
		}
		t.entryCount, t.totalBytes = t.entryCount+1, t.totalBytes+entry.Size
		spine = spine.appendNode(newNode(entry))
	}
	return spine.getRoot()
}

// rightSpine links nodes that arrive in path order, in linear time. It starts at the root.
type rightSpine []*node

func (s rightSpine) appendNode(n *node) rightSpine {
	for len(s) > 0 && n.isAbove(s[len(s)-1]) {
		n.left, s = s[len(s)-1], s[:len(s)-1]
	}
	if len(s) > 0 {
		s[len(s)-1].right = n
	}
	return append(s, n)
}

func (s rightSpine) getRoot() *node {
	if len(s) == 0 {
		return nil
	}
	return s[0]
}

// joinAround joins left, the entry of middle and right, which are in path order.
func joinAround(left, middle, right *node) *node {
	if (left == nil || middle.isAbove(left)) && (right == nil || middle.isAbove(right)) {
		return middle.withChildren(left, right)
	}
	return join(join(left, middle.withChildren(nil, nil)), right)
}

func join(left, right *node) *node {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.isAbove(right):
		return left.withChildren(left.left, join(left.right, right))
	default:
		return right.withChildren(join(left, right.left), right.right)
	}
}

// split returns the entries before and after path, which n does not contain.
func (n *node) split(path string) (before, after *node) {
	if n == nil {
		return nil, nil
	}
	if n.entry.Path < path {
		before, after = n.right.split(path)
		return n.withChildren(n.left, before), after
	}
	before, after = n.left.split(path)
	return before, n.withChildren(after, n.right)
}

// Diff iterates in path order over the pairs of entries that differ, modification
// times included. The side that lacks a path is Absent.
func Diff(from, to Tree) iter.Seq2[Entry, Entry] {
	return func(yield func(before, after Entry) bool) {
		diffNodes(from.root, to.root, func(difference Difference) bool { return yield(difference.GetEntries()) })
	}
}

// A Difference is a pair of Diff. It points into the two trees, so a long list of them is small.
type Difference struct {
	// The side that lacks the path is nil.
	before, after *node
}

// AllDifferences is Diff for a caller that keeps the pairs.
func AllDifferences(from, to Tree) iter.Seq[Difference] {
	return func(yield func(Difference) bool) { diffNodes(from.root, to.root, yield) }
}

// NewAddition returns the difference that adds entry.
func NewAddition(entry Entry) Difference { return Difference{after: &node{entry: entry}} }

// GetPath returns the path of both entries.
func (d Difference) GetPath() string { return cmp.Or(d.after, d.before).entry.Path }

// GetEntries returns the pair.
func (d Difference) GetEntries() (before, after Entry) {
	switch {
	case d.before == nil:
		return Entry{Path: d.after.entry.Path}, d.after.entry
	case d.after == nil:
		return d.before.entry, Entry{Path: d.before.entry.Path}
	default:
		return d.before.entry, d.after.entry
	}
}

func diffNodes(from, to *node, yield func(Difference) bool) bool {
	switch {
	case from == to:
		return true
	case from == nil:
		return to.visitAdditions(yield)
	case to != nil && from.entry.Path == to.entry.Path:
		return diffNodes(from.left, to.left, yield) && (from.entry.Equal(to.entry) || yield(Difference{from, to})) && diffNodes(from.right, to.right, yield)
	case to == nil || from.isAbove(to):
		// The root with the higher priority cannot occur in the other subtree.
		left, right := to.split(from.entry.Path)
		return diffNodes(from.left, left, yield) && yield(Difference{before: from}) && diffNodes(from.right, right, yield)
	default:
		left, right := from.split(to.entry.Path)
		return diffNodes(left, to.left, yield) && yield(Difference{after: to}) && diffNodes(right, to.right, yield)
	}
}

func (n *node) visitAdditions(yield func(Difference) bool) bool {
	for ; n != nil; n = n.right {
		if n.left != nil && !n.left.visitAdditions(yield) || !yield(Difference{after: n}) {
			return false
		}
	}
	return true
}

// AllChanges iterates over the second entries of Diff without copying them. The caller must not modify them.
func AllChanges(from, to Tree) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		diffNodes(from.root, to.root, func(difference Difference) bool {
			if difference.after == nil {
				return yield(&Entry{Path: difference.GetPath()})
			}
			return yield(&difference.after.entry)
		})
	}
}

// ListChanges returns the changes for which from.Apply(changes) equals to.
func ListChanges(from, to Tree) []Entry {
	var changes []Entry
	for _, after := range Diff(from, to) {
		changes = append(changes, after)
	}
	return changes
}

// ValidateSince checks that t is well-formed, given that previous is: each entry's
// parent is a directory, and only directories have descendants.
func (t Tree) ValidateSince(previous Tree) error {
	// directories is a stack of paths that are directories in t, in path order. It spares most lookups of a parent.
	directories := []string{""}
	for difference := range AllDifferences(previous, t) {
		path, kind := difference.GetPath(), difference.after.getKind()
		if parent, _ := SplitPath(path); kind != Absent && parent != directories[len(directories)-1] {
			for directories[len(directories)-1] > parent {
				directories = directories[:len(directories)-1]
			}
			if directories[len(directories)-1] != parent {
				if t.Get(parent).Kind != Directory {
					return apierror.New(apierror.InvalidArgument, "the parent of %q is not a directory", path)
				}
				directories = append(directories, parent)
			}
		}
		if kind == Directory {
			directories = append(directories, path)
		} else if difference.before.getKind() == Directory {
			for descendant := range t.Descendants(path) {
				return apierror.New(apierror.InvalidArgument, "%q is below %q, which is not a directory", descendant.Path, path)
			}
		}
	}
	return nil
}

func (n *node) getKind() Kind {
	if n == nil {
		return Absent
	}
	return n.entry.Kind
}
