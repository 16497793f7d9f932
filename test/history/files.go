package history

import (
	"cmp"
	"io/fs"
	"path"
	"slices"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// This file checks the calls that need no mount.

// PutDirectory holds the files that puts write. Each of their contents is written once, so none is ever only touched.
const PutDirectory = "_put"

// hasUnknownTime reports whether the cluster chooses the modification time at entryPath.
func hasUnknownTime(entryPath string) bool {
	return entryPath == JournalPath || isWithin(entryPath, PutDirectory)
}

// The kinds of operation without a mount. A put is a Commit with a Put.
const (
	List  Kind = "ls"
	Read  Kind = "cat"
	Watch Kind = "watch"
)

// FileCall is the request and the result of a List, Read or Watch.
type FileCall struct {
	Path        string `json:",omitempty"`
	IsRecursive bool   `json:",omitempty"`
	// RequestedGeneration is 0 for the newest.
	RequestedGeneration uint64 `json:",omitempty"`
	// IsMissing says that the call found nothing at Path, and so returned no generation.
	IsMissing bool `json:",omitempty"`
	// IsNotFile says the same of a Read that found a directory or a symbolic link.
	IsNotFile bool `json:",omitempty"`
	// Entries has no hashes. File has only the size and hash of what was read.
	Entries []tree.Entry        `json:"-"`
	File    tree.Entry          `json:"-"`
	After   *uint64             `json:",omitempty"`
	Events  []client.WatchEvent `json:",omitempty"`
}

// Put is the change of one file, whose operation has a MountPath of its own.
type Put struct {
	Path           string
	BaseGeneration uint64
	// File has the size and hash of the content, and is the zero Entry for a deletion.
	File tree.Entry `json:"-"`
}

// readsHead reports whether the operation's generation must be the newest at some instant of its call.
func (o *Operation) readsHead() bool {
	isFileRead := (o.Kind == List || o.Kind == Read) && o.File.RequestedGeneration == 0 && o.Generation != 0
	return isFileRead || o.Kind == Mount || o.Kind == Rebase || o.Kind == ReadHead
}

// preparePut makes a put look like the commit of a mount of its base, so that the same rules judge it.
func (c *checker) preparePut(operation *Operation) bool {
	put := operation.Put
	if put.BaseGeneration > c.getHead() {
		c.addViolation(operation, "P4: the put precedes its base")
		return false
	}
	base := c.generations[put.BaseGeneration].content
	content := base.toListing()
	mount := &mountState{generation: put.BaseGeneration, saved: base, bases: map[string]uint64{}, lastGeneration: put.BaseGeneration}
	mount.resetDirectories(operation, content, nil)
	if file := put.File; file.Exists() {
		if file.Mode = 0o644; content[put.Path].Exists() {
			file.Mode = content[put.Path].Mode
		}
		content[put.Path] = file
		for parent := path.Dir(put.Path); parent != "." && !content[parent].Exists(); parent = path.Dir(parent) {
			content[parent] = tree.Entry{Path: parent, Mode: fs.ModeDir | 0o755}
		}
	} else {
		delete(content, put.Path)
	}
	c.mounts[operation.MountPath], operation.Content = mount, NewSnapshot(content)
	return true
}

// checkFileCalls needs every generation in the model.
func (c *checker) checkFileCalls() {
	for _, operation := range c.operations {
		switch call := operation.File; {
		case call == nil || operation.Outcome != Succeeded:
		case operation.Kind == Watch:
			c.checkWatch(operation)
		case call.IsMissing || call.IsNotFile:
			c.checkAbsence(operation)
		case operation.Generation == 0 || operation.Generation != cmp.Or(call.RequestedGeneration, operation.Generation):
			c.addViolation(operation, "P2: the result is of another generation than the request")
		case operation.Kind == List:
			c.checkListing(operation)
		default:
			expected := c.generations[operation.Generation].content.toListing()[call.Path]
			if !expected.Exists() || !expected.Mode.IsRegular() || expected.Size != call.File.Size || expected.Hash != call.File.Hash {
				c.addViolation(operation, "P2: cat returned %v, expected %v", call.File, expected)
			}
		}
	}
}

func (c *checker) checkListing(operation *Operation) {
	call, expected, actual := operation.File, c.generations[operation.Generation].content.toListing(), tree.Listing{}
	listsChildren := call.Path == "" || expected[call.Path].Mode.IsDir()
	if !listsChildren && !expected[call.Path].Exists() {
		c.addViolation(operation, "P2: ls found a path that the generation lacks")
	}
	for entryPath, entry := range expected {
		isListed := entryPath == call.Path
		if listsChildren {
			isListed = !isListed && isWithin(entryPath, call.Path) && (call.IsRecursive || path.Dir(entryPath) == cmp.Or(call.Path, "."))
		}
		entry.Hash = tree.Entry{}.Hash
		if expected[entryPath] = entry; !isListed {
			delete(expected, entryPath)
		}
	}
	for _, entry := range call.Entries {
		actual[entry.Path] = entry
	}
	if err := CompareSnapshots(NewSnapshot(expected), NewSnapshot(actual)); err != nil || len(actual) != len(call.Entries) {
		c.addViolation(operation, "P2: ls returned %d entries, expected %d: %v", len(call.Entries), len(expected), err)
	}
}

// findHeadRange returns the oldest and the newest generation that can have been the head during the operation.
func (c *checker) findHeadRange(operation *Operation) (oldest, newest uint64) {
	oldest, newest = 1, 1
	for number := uint64(2); number <= c.getHead() && c.generations[number].operation.getStart() < operation.getEnd(); number++ {
		if newest = number; c.generations[number].operation.getEnd() < operation.getStart() {
			oldest = number
		}
	}
	return oldest, newest
}

// checkAbsence requires a generation, among those that the call may have read, that explains its error.
func (c *checker) checkAbsence(operation *Operation) {
	call := operation.File
	oldest, newest := c.findHeadRange(operation)
	if call.RequestedGeneration != 0 {
		oldest, newest = call.RequestedGeneration, call.RequestedGeneration
	}
	for _, g := range c.generations[oldest : newest+1] {
		if entry := g.content.toListing()[call.Path]; call.IsMissing && !entry.Exists() || call.IsNotFile && entry.Exists() && !entry.Mode.IsRegular() {
			return
		}
	}
	c.addViolation(operation, "P2: no generation from %d to %d explains the error", oldest, newest)
}

// checkWatch requires every matching generation from the first expected one to the last received one, with its changes.
func (c *checker) checkWatch(operation *Operation) {
	call := operation.File
	if len(call.Events) == 0 {
		return
	}
	oldest, newest := c.findHeadRange(operation)
	previous := call.Events[0].Generation - 1
	if call.After != nil {
		previous = *call.After
	} else if previous < oldest {
		c.addViolation(operation, "P2: watch began before generation %d, which was acknowledged earlier", oldest)
	}
	for _, event := range call.Events {
		if event.Generation <= previous || event.Generation > newest {
			c.addViolation(operation, "P4: watch sent generation %d after %d, and the newest was at most %d", event.Generation, previous, newest)
			return
		}
		for previous++; previous < event.Generation; previous++ {
			if call.Path == "" || len(c.listChanges(previous, call.Path)) > 0 {
				c.addViolation(operation, "P4: watch skipped generation %d", previous)
			}
		}
		creator, expected := c.generations[previous].operation, c.listChanges(previous, call.Path)
		if !slices.Equal(expected, event.Changes) || call.Path != "" && len(expected) == 0 || creator.Kind == Commit && creator.Token != event.Message {
			c.addViolation(operation, "P4: watch described generation %d wrongly, expected %q\n\tafter %v", previous, expected, creator)
		}
	}
}

// listChanges returns what generation number changed at or below directory.
func (m *model) listChanges(number uint64, directory string) []client.Change {
	changes := describeChanges(m.generations[number].changes, m.generations[number].touches)
	return slices.DeleteFunc(changes, func(change client.Change) bool { return !isWithin(change.Path, directory) })
}

// describeChanges returns changes of content and of time as the API lists them.
func describeChanges(delta map[string][2]tree.Entry, touches tree.Listing) (changes []client.Change) {
	for changedPath, change := range delta {
		kind := client.Modified
		if !change[0].Exists() {
			kind = client.Added
		} else if !change[1].Exists() {
			kind = client.Deleted
		}
		changes = append(changes, client.Change{Path: changedPath, Kind: kind})
	}
	for touchedPath := range touches {
		changes = append(changes, client.Change{Path: touchedPath, Kind: client.Touched})
	}
	slices.SortFunc(changes, func(a, b client.Change) int { return cmp.Compare(a.Path, b.Path) })
	return changes
}
