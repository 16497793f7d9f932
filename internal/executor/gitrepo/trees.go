package gitrepo

import (
	"bytes"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/quillfern/snapws/internal/executor/gitindex"
)

// A treeEntry is a child of a tree object. descendants is set only for a directory of an index.
type treeEntry struct {
	mode        uint32
	objectID    []byte
	descendants gitindex.Entries
}

// MatchesTree reports whether index has exactly the paths of the tree with treeID, apart from those at or below a name for which isExempt is true.
// It reads only the tree objects that differ from the index.
func (r *Repository) MatchesTree(index gitindex.Entries, treeID []byte, isExempt func(name string) bool) bool {
	return treeID != nil && r.matchesSubtree("", index, treeID, len(treeID), isExempt)
}

// HasPath reports whether the tree with treeID has name, which may have slashes.
func (r *Repository) HasPath(treeID []byte, name string) bool {
	for part := range strings.SplitSeq(name, "/") {
		children, _ := r.readTree(treeID)
		treeID = children[part].objectID
	}
	return treeID != nil
}

// matchesSubtree is MatchesTree below prefix, with which all names of index start. A nil treeID stands for a missing tree.
func (r *Repository) matchesSubtree(prefix string, index gitindex.Entries, treeID []byte, hashSize int, isExempt func(name string) bool) bool {
	staged := map[string]treeEntry{}
	if bytes.Equal(hashTree(len(prefix), index, hashSize, staged), treeID) {
		return true
	}
	committed, isValid := r.readTree(treeID)
	children := maps.Clone(staged)
	maps.Copy(children, committed)
	for name := range children {
		stagedChild, isStaged := staged[name]
		committedChild, isCommitted := committed[name]
		switch {
		case !isValid:
		case stagedChild.mode == committedChild.mode && bytes.Equal(stagedChild.objectID, committedChild.objectID), isExempt(prefix + name):
		case isStaged && stagedChild.mode != gitindex.ModeTree, isCommitted && committedChild.mode != gitindex.ModeTree:
			return false
		default:
			isValid = r.matchesSubtree(prefix+name+"/", stagedChild.descendants, committedChild.objectID, hashSize, isExempt)
		}
	}
	return isValid
}

// hashTree returns the ID that `git write-tree` gives the directory of index, whose names start with its prefixLength bytes.
// It fills children unless that is nil. An index is in the order of its trees.
func hashTree(prefixLength int, index gitindex.Entries, hashSize int, children map[string]treeEntry) []byte {
	var content []byte
	for len(index) > 0 {
		child, count := treeEntry{mode: index[0].Mode, objectID: index[0].ObjectID}, 1
		name, _, isDirectory := bytes.Cut(index[0].Name[prefixLength:], []byte("/"))
		if isDirectory {
			prefix := index[0].Name[:prefixLength+len(name)+1]
			for count < len(index) && bytes.HasPrefix(index[count].Name, prefix) {
				count++
			}
			child = treeEntry{gitindex.ModeTree, hashTree(len(prefix), index[:count], hashSize, nil), index[:count]}
		}
		if children != nil {
			children[string(name)] = child
		}
		content, index = fmt.Appendf(content, "%o %s\x00%s", child.mode, name, child.objectID), index[count:]
	}
	return computeObjectID(hashSize, "tree", content)
}

func (r *Repository) readTree(treeID []byte) (children map[string]treeEntry, isValid bool) {
	if treeID == nil || bytes.Equal(treeID, computeObjectID(len(treeID), "tree", nil)) { // Git need not store the empty tree.
		return nil, true
	}
	children = map[string]treeEntry{}
	for content := r.readObject("tree", treeID); len(content) > 0; {
		header, rest, _ := bytes.Cut(content, []byte{0})
		modeText, name, _ := bytes.Cut(header, []byte(" "))
		mode, err := strconv.ParseUint(string(modeText), 8, 32)
		if err != nil || len(rest) < len(treeID) {
			return nil, false
		}
		children[string(name)], content = treeEntry{mode: uint32(mode), objectID: rest[:len(treeID)]}, rest[len(treeID):]
	}
	return children, len(children) > 0
}
