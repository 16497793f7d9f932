package cache

import (
	"bytes"
	"maps"
	"runtime"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// typicalEntryBytes sizes the buffer of a whole manifest in advance.
	typicalEntryBytes = 72
	// minPruneWeight is how many changes a workspace accumulates before its old trees are dropped.
	minPruneWeight = 2048
)

// treeChange is one step of the manifest log.
type treeChange struct {
	key, parentKey TreeKey
	tree, parent   manifest.Tree
	// records and changeCount are the result of encode, or zero.
	records     []byte
	changeCount int
}

// encode appends the step's records to data, and returns the number of changed entries.
func (c treeChange) encode(data []byte) (_ []byte, changeCount int) {
	packer := manifest.Packer{SkipsCompression: true} // A mount waits for it.
	appendPage := func(digest []byte) {
		data = appendRecord(data, &pb.CacheManifestRecord{
			Generation: uint64(c.key.Generation), ForkId: c.key.encodeForkID(),
			ParentGeneration: uint64(c.parentKey.Generation), ParentForkId: c.parentKey.encodeForkID(), PackedEntries: packer.Flush(), Digest: digest,
		})
	}
	data = slices.Grow(data, max(0, c.tree.Len()-c.parent.Len())*typicalEntryBytes)
	for entry := range manifest.AllChanges(c.parent, c.tree) {
		if changeCount++; packer.Add(*entry) {
			appendPage(nil)
		}
	}
	digest := c.tree.PlainDigest()
	appendPage(digest[:])
	return data, changeCount
}

// GetTree returns a cached manifest. The caller checks its digest.
func (w *Workspace) GetTree(key TreeKey) (manifest.Tree, bool) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	tree, found := w.trees[key]
	return tree, found
}

// GetKeyedTree is GetTree for a tree that maintains the keyed sum of digestKey, which may be nil.
// A manifest from the log has none, so its first use hashes its entries, once for all callers.
func (w *Workspace) GetKeyedTree(key TreeKey, digestKey *manifest.DigestKey) (manifest.Tree, bool) {
	if tree, found := w.GetTree(key); !found || tree.HasKey(digestKey) {
		return tree.WithKey(digestKey), found
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tree, found := w.trees[key]
	if tree = tree.WithKey(digestKey); found {
		w.trees[key] = tree
	}
	return tree, found
}

// GetNearestKey returns the cached generation that is closest to key in its own workspace,
// or else the newest of the member that was used last, or generation 0 if nothing is cached.
func (w *Workspace) GetNearestKey(key TreeKey) TreeKey {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.findNearest(key)
}

func (w *Workspace) findNearest(key TreeKey) TreeKey {
	if m := w.findMember(key.ForkID); m != nil && key.Generation >= m.latest.Generation {
		return m.latest
	}
	getDistance := func(other TreeKey) manifest.Generation {
		return max(other.Generation, key.Generation) - min(other.Generation, key.Generation)
	}
	nearest, isOwn := w.getRecentKey(), false
	for candidate := range w.trees {
		if candidate.ForkID == key.ForkID && (!isOwn || getDistance(candidate) < getDistance(nearest)) {
			nearest, isOwn = candidate, true
		}
	}
	return nearest
}

// PutTree caches a manifest that the caller has checked against its digest. It evicts unused workspaces if it must, and otherwise fails with no_space.
func (w *Workspace) PutTree(key TreeKey, tree manifest.Tree) error {
	w.mutex.RLock()
	change, isNew := w.newTreeChange(key, tree)
	w.mutex.RUnlock()
	if isNew {
		change.records, change.changeCount = change.encode(nil)
		byteCount := int64(len(change.records))
		if err := w.cache.reserveManifest(byteCount); err != nil {
			return err
		}
		defer w.cache.reserved.Add(-byteCount)
		defer w.FlushManifests()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.putTree(change)
	return nil
}

// hasTree needs the mutex.
func (w *Workspace) hasTree(key TreeKey, tree manifest.Tree) bool {
	known, found := w.trees[key]
	return found && known.Digest() == tree.Digest()
}

// newTreeChange needs the mutex. isNew is false if the log has tree under key.
func (w *Workspace) newTreeChange(key TreeKey, tree manifest.Tree) (_ treeChange, isNew bool) {
	if w.hasTree(key, tree) && !w.isMemoryOnly[key] {
		return treeChange{key: key, tree: tree}, false
	}
	parent := w.findNearest(key)
	if w.isMemoryOnly[parent] {
		parent = TreeKey{}
	}
	return treeChange{key: key, tree: tree, parentKey: parent, parent: w.trees[parent]}, true
}

// putTree needs the mutex. It keeps the records of prepared, unless their parent is no longer cached.
func (w *Workspace) putTree(prepared treeChange) {
	defer w.touchMember(prepared.key)
	change, isNew := w.newTreeChange(prepared.key, prepared.tree)
	if !isNew {
		return
	} else if prepared.records != nil && w.trees[prepared.parentKey].Digest() == prepared.parent.Digest() {
		change = prepared
	}
	w.unloggedMutex.Lock()
	defer w.unloggedMutex.Unlock()
	w.unlogged = append(w.unlogged, change)
	w.trees[change.key] = change.tree
	delete(w.isMemoryOnly, change.key)
}

// FlushManifests writes the manifests that PutTree added. It does not sync them.
func (w *Workspace) FlushManifests() {
	w.flushMutex.Lock()
	defer w.flushMutex.Unlock()
	w.unloggedMutex.Lock()
	changes := w.unlogged
	w.unlogged = nil
	w.unloggedMutex.Unlock()
	for _, change := range changes {
		if change.records == nil {
			change.records, change.changeCount = change.encode(nil)
		}
		w.manifestLog.append(change.records)
		if change.parentKey.Generation != 0 {
			w.changeWeight.Add(int64(change.changeCount) + 1)
		}
	}
}

// pruneManifests drops all manifests but the newest and the held ones, and returns the records of those.
func (w *Workspace) pruneManifests() []byte {
	w.flushMutex.Lock()
	w.mutex.Lock()
	kept := w.getLiveTrees()
	w.trees, w.unlogged = maps.Clone(kept), nil
	maps.DeleteFunc(kept, func(key TreeKey, _ manifest.Tree) bool { return w.isMemoryOnly[key] })
	maps.DeleteFunc(w.isMemoryOnly, func(key TreeKey, _ bool) bool { _, found := w.trees[key]; return !found })
	w.changeWeight.Store(0)
	w.mutex.Unlock()
	w.flushMutex.Unlock()

	var data []byte
	var change treeChange
	for _, key := range slices.SortedFunc(maps.Keys(kept), compareKeys) {
		change = treeChange{key: key, tree: kept[key], parentKey: change.key, parent: change.tree}
		data, _ = change.encode(data)
	}
	return data
}

// reclaimManifests rewrites the log if it has manifests that are not live, and reports whether it did.
func (w *Workspace) reclaimManifests() bool {
	w.slot.loadMutex.Lock() // Rewrites of the log must not overlap.
	defer w.slot.loadMutex.Unlock()
	w.mutex.RLock()
	hasDeadTrees := len(w.getLiveTrees()) < len(w.trees)
	w.mutex.RUnlock()
	return hasDeadTrees && w.manifestLog.rewrite(w.pruneManifests) == nil
}

// getLiveTrees returns the newest manifest of each member and those of pins. The caller holds the mutex.
func (w *Workspace) getLiveTrees() map[TreeKey]manifest.Tree {
	live := make(map[TreeKey]manifest.Tree)
	for _, m := range w.members {
		live[m.latest] = w.trees[m.latest]
	}
	for key := range w.pinCounts {
		if tree, found := w.trees[key]; found {
			live[key] = tree
		}
	}
	return live
}

// manifestPage is a decoded record of the manifest log.
type manifestPage struct {
	key, parentKey TreeKey
	changes        []manifest.Entry
	// digest is empty unless this is a manifest's last page.
	digest []byte
	err    error
}

func decodeManifestPage(payload []byte) manifestPage {
	var record pb.CacheManifestRecord
	page := manifestPage{err: proto.Unmarshal(payload, &record)}
	page.key, page.parentKey = decodeKey(record.GetForkId(), record.GetGeneration()), decodeKey(record.GetParentForkId(), record.GetParentGeneration())
	if page.digest = record.GetDigest(); record.GetPackedEntries() != nil && page.err == nil {
		page.changes, page.err = manifest.Unpack(record.GetPackedEntries())
		return page
	}
	page.changes = make([]manifest.Entry, len(record.GetEntries()))
	for index := 0; index < len(page.changes) && page.err == nil; index++ {
		page.changes[index], page.err = manifest.FromProto(record.GetEntries()[index])
	}
	return page
}

// loadManifests replays the manifest log. It skips a manifest whose parent is missing or whose digest is wrong.
func (w *Workspace) loadManifests() {
	// A mount waits for this after the workspace was unloaded, so pages are decoded in parallel and applied in order.
	pages := make(chan chan manifestPage, runtime.GOMAXPROCS(0))
	go func() {
		defer close(pages)
		w.manifestLog.replay(func(payload []byte) error {
			decoded, payload := make(chan manifestPage, 1), bytes.Clone(payload)
			pages <- decoded
			go func() { decoded <- decodeManifestPage(payload) }()
			return nil
		})
	}()
	var tree manifest.Tree
	isFirstPage, isMalformed := true, false
	for decoded := range pages {
		page := <-decoded
		if isMalformed = isMalformed || page.err != nil; isMalformed {
			continue
		}
		if isFirstPage {
			tree = w.trees[page.parentKey]
		}
		tree, isFirstPage = tree.Apply(page.changes), len(page.digest) > 0
		if digest := tree.PlainDigest(); page.key.Generation != 0 && bytes.Equal(digest[:], page.digest) {
			w.trees[page.key] = tree
			w.touchMember(page.key)
		}
		if page.parentKey.Generation != 0 {
			w.changeWeight.Add(int64(len(page.changes)) + 1)
		}
	}
	// Pages without a last one would be joined to the next manifest that is appended.
	w.manifestLog.stale = w.manifestLog.stale || !isFirstPage || isMalformed
}
