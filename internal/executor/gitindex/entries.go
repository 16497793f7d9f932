package gitindex

import (
	"bytes"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// The modes of entries. Only a sparse index has ModeTree.
const (
	ModeTree       = 0o040000
	ModeFile       = 0o100644
	ModeExecutable = 0o100755
	ModeSymlink    = 0o120000
	ModeSubmodule  = 0o160000
)

// An Entry is one path of an index.
type Entry struct {
	Name, ObjectID []byte
	// Mode is 0 for an unmerged or announced path.
	Mode uint32
}

// Equal reports whether both have one name, mode and object.
func (e Entry) Equal(other Entry) bool {
	return e.Mode == other.Mode && bytes.Equal(e.Name, other.Name) && bytes.Equal(e.ObjectID, other.ObjectID)
}

// Entries are in the order of their names' bytes.
type Entries []Entry

// ReadEntries returns the entries of the index at indexPath, which need not exist. isSupported is false for an unsupported form or size.
func (s Source) ReadEntries(ctx context.Context, indexPath string) (entries Entries, isSupported bool, _ error) {
	file := s.Tree.Get(indexPath)
	if file.Kind != manifest.File {
		return nil, !file.Exists(), nil
	}
	x, err := NewTracker(s).readIndex(ctx, file)
	if x == nil {
		return nil, false, err
	}
	entries = make(Entries, len(x.entries))
	for position, e := range x.entries {
		if entries[position] = (Entry{Name: e.name, ObjectID: e.objectID}); e.hasContent {
			entries[position].Mode = e.getField(modeOffset)
		}
		if entries[position].Mode == ModeTree {
			return nil, false, nil
		}
	}
	return entries, true, nil
}

// Find returns the entry of name.
func (e Entries) Find(name string) (Entry, bool) {
	position, found := slices.BinarySearchFunc(e, []byte(name), func(entry Entry, name []byte) int { return bytes.Compare(entry.Name, name) })
	if !found {
		return Entry{}, false
	}
	return e[position], true
}
