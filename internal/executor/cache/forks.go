package cache

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A root workspace and its forks are the members of one Workspace, which has the root's ID. They share segments, and so the page cache.
// Each member keeps its newest manifest, and with it that manifest's chunks. Unrelated workspaces share nothing.

// maxMemberCount bounds the members whose newest manifest is kept without a pin.
const maxMemberCount = 64

// A TreeKey names a manifest. The zero value is the empty one.
type TreeKey struct {
	// ForkID is zero for the root.
	ForkID     id.Workspace
	Generation manifest.Generation
}

// GetRootGeneration returns the generation under which trackers know the manifest. That of a fork counts as the root's first.
func (k TreeKey) GetRootGeneration() manifest.Generation {
	if k.ForkID.IsZero() {
		return k.Generation
	}
	return 1
}

func (k TreeKey) encodeForkID() []byte {
	if k.ForkID.IsZero() {
		return nil
	}
	return k.ForkID.Bytes()
}

func decodeKey(forkID []byte, generation uint64) TreeKey {
	key := TreeKey{Generation: manifest.Generation(generation)}
	copy(key.ForkID[:], forkID)
	return key
}

func compareKeys(a, b TreeKey) int {
	return cmp.Or(bytes.Compare(a.ForkID[:], b.ForkID[:]), cmp.Compare(a.Generation, b.Generation))
}

// A member is guarded by its Workspace's mutex, which the callers of the unexported methods below hold.
type member struct {
	// latest is in Workspace.trees.
	latest TreeKey
	// completeGeneration is the newest that was found complete in the current segments, or 0.
	completeGeneration manifest.Generation
}

func (w *Workspace) findMember(forkID id.Workspace) *member {
	for _, m := range slices.Backward(w.members) {
		if m.latest.ForkID == forkID {
			return m
		}
	}
	return nil
}

// getRecentKey returns the newest manifest of the member that was used last.
func (w *Workspace) getRecentKey() TreeKey {
	if len(w.members) == 0 {
		return TreeKey{}
	}
	return w.members[len(w.members)-1].latest
}

// touchMember records a use of a cached manifest. It may remove the least recently used fork.
func (w *Workspace) touchMember(key TreeKey) {
	m := cmp.Or(w.findMember(key.ForkID), &member{latest: key})
	m.latest.Generation = max(m.latest.Generation, key.Generation)
	w.members = append(slices.DeleteFunc(w.members, func(other *member) bool { return other == m }), m)
	if len(w.members) > maxMemberCount {
		index := slices.IndexFunc(w.members, func(other *member) bool { return !other.latest.ForkID.IsZero() })
		w.cache.setSummary(w.slot, TreeKey{ForkID: w.members[index].latest.ForkID}, false)
		w.members = slices.Delete(w.members, index, index+1)
	}
}

// removeIdleMembers makes the chunks dead that only members without a pin have. It keeps the member that was used last.
func (w *Workspace) removeIdleMembers() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isKept := map[id.Workspace]bool{w.getRecentKey().ForkID: true}
	for key := range w.pinCounts {
		isKept[key.ForkID] = true
	}
	w.members = slices.DeleteFunc(w.members, func(m *member) bool { return !isKept[m.latest.ForkID] })
	w.cache.retainSummaries(w.slot, func(forkID id.Workspace) bool { return isKept[forkID] })
}

// summarizeMembers updates the summaries of a workspace that is being loaded.
func (w *Workspace) summarizeMembers() {
	w.cache.retainSummaries(w.slot, func(forkID id.Workspace) bool { return forkID.IsZero() || w.findMember(forkID) != nil })
	for _, m := range w.members {
		w.markComplete(m.latest, w.trees[m.latest])
	}
}

// recheckMembers finds out which members are still complete after segments were replaced.
func (w *Workspace) recheckMembers() {
	lastKey, lastTree := w.completeKey, w.complete
	w.planned, w.complete, w.completeKey = manifest.Tree{}, manifest.Tree{}, TreeKey{}
	for _, m := range w.members {
		key := TreeKey{m.latest.ForkID, m.completeGeneration}
		tree, found := w.trees[key]
		if key == lastKey {
			tree, found = lastTree, true
		}
		if m.completeGeneration = 0; key.Generation != 0 && (!found || !w.markComplete(key, tree)) {
			w.cache.setSummary(w.slot, key, false)
		}
	}
}

// FindKey returns a cached manifest that has the plain digest. It prefers the newest ones of the members.
func (w *Workspace) FindKey(digest manifest.Digest) (TreeKey, bool) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	for _, m := range slices.Backward(w.members) {
		if w.trees[m.latest].PlainDigest() == digest {
			return m.latest, true
		}
	}
	for key, tree := range w.trees {
		if tree.PlainDigest() == digest {
			return key, true
		}
	}
	return TreeKey{}, false
}

// ListPinnedKeys returns the manifests of all pins, the root's first. One of an earlier process's pin may not be cached.
func (w *Workspace) ListPinnedKeys() (keys []TreeKey) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	for key := range w.pinCounts {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, compareKeys)
	return keys
}

// HasHolder reports whether the pin of holder is in the Workspace with this ID.
func (c *Cache) HasHolder(holder id.Mount, workspaceID id.Workspace) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h, found := c.holders[holder]
	return found && h.pin.workspaceID == workspaceID
}
