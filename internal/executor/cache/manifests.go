package cache

import (
	"bytes"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	manifestPageLength = 2048
	// typicalEntryBytes sizes the buffer of a large record in advance.
	typicalEntryBytes = 128
	// minPruneWeight is how many changes a workspace accumulates before its old trees are dropped.
	minPruneWeight = 2048
)

// treeChange is one step of the manifest log.
type treeChange struct {
	generation, parentGeneration manifest.Generation
	tree, parent                 manifest.Tree
}

// encode appends the step's records to data, and returns the number of changed entries.
func (c treeChange) encode(data []byte) ([]byte, int) {
	encodePage := func(entries []manifest.Entry, digest []byte) []byte {
		record := &pb.CacheManifestRecord{Generation: uint64(c.generation), ParentGeneration: uint64(c.parentGeneration), Digest: digest}
		for _, entry := range entries {
			record.Entries = append(record.Entries, entry.ToProto())
		}
		return appendRecord(nil, record)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var pages []*[]byte
	var entries []manifest.Entry
	for _, entry := range manifest.Diff(c.parent, c.tree) {
		if len(entries) == manifestPageLength {
			page, pageEntries := new([]byte), entries
			group.Go(func() error { *page = encodePage(pageEntries, nil); return nil })
			pages, entries = append(pages, page), make([]manifest.Entry, 0, manifestPageLength)
		}
		entries = append(entries, entry)
	}
	_ = group.Wait() // No function fails.
	data = slices.Grow(data, len(pages)*manifestPageLength*typicalEntryBytes)
	for _, page := range pages {
		data = append(data, *page...)
	}
	digest := c.tree.Digest()
	return append(data, encodePage(entries, digest[:])...), len(pages)*manifestPageLength + len(entries)
}

// GetTree returns the cached manifest of a generation. The caller checks its digest.
func (w *Workspace) GetTree(generation manifest.Generation) (manifest.Tree, bool) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	tree, found := w.trees[generation]
	return tree, found
}

// GetNearestTree returns the cached manifest that is closest to generation, or generation 0 if there is none.
func (w *Workspace) GetNearestTree(generation manifest.Generation) (manifest.Generation, manifest.Tree) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	nearest := w.findNearest(generation)
	return nearest, w.trees[nearest]
}

func (w *Workspace) findNearest(generation manifest.Generation) manifest.Generation {
	nearest := w.latest
	if generation >= nearest {
		return nearest
	}
	for candidate := range w.trees {
		if max(candidate, generation)-min(candidate, generation) < max(nearest, generation)-min(nearest, generation) {
			nearest = candidate
		}
	}
	return nearest
}

// PutTree caches a manifest that the caller has checked against its digest.
func (w *Workspace) PutTree(generation manifest.Generation, tree manifest.Tree) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.putTree(generation, tree)
}

func (w *Workspace) putTree(generation manifest.Generation, tree manifest.Tree) {
	if known, found := w.trees[generation]; found && known.Digest() == tree.Digest() {
		return
	}
	parent := w.findNearest(generation)
	w.unloggedMutex.Lock()
	defer w.unloggedMutex.Unlock()
	w.unlogged = append(w.unlogged, treeChange{generation: generation, tree: tree, parentGeneration: parent, parent: w.trees[parent]})
	w.trees[generation], w.latest = tree, max(w.latest, generation)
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
		data, changeCount := change.encode(nil)
		w.manifestLog.append(data)
		if change.parentGeneration != 0 {
			w.changeWeight.Add(int64(changeCount) + 1)
		}
	}
}

// pruneManifests drops all manifests but the newest and the held ones, and returns the records of those.
func (w *Workspace) pruneManifests() []byte {
	w.flushMutex.Lock()
	w.mutex.Lock()
	kept := w.getLiveTrees()
	w.trees, w.unlogged = maps.Clone(kept), nil
	w.changeWeight.Store(0)
	w.mutex.Unlock()
	w.flushMutex.Unlock()

	var data []byte
	var change treeChange
	for _, generation := range slices.Sorted(maps.Keys(kept)) {
		change = treeChange{generation: generation, tree: kept[generation], parentGeneration: change.generation, parent: change.tree}
		data, _ = change.encode(data)
	}
	return data
}

// getLiveTrees returns the newest manifest and those of pins. The caller holds the mutex.
func (w *Workspace) getLiveTrees() map[manifest.Generation]manifest.Tree {
	live := make(map[manifest.Generation]manifest.Tree)
	for generation, tree := range w.trees {
		if generation == w.latest || w.pinCounts[generation] > 0 {
			live[generation] = tree
		}
	}
	return live
}

// manifestPage is a decoded record of the manifest log.
type manifestPage struct {
	generation, parentGeneration manifest.Generation
	changes                      []manifest.Entry
	// digest is empty unless this is a manifest's last page.
	digest []byte
	err    error
}

func decodeManifestPage(payload []byte) manifestPage {
	var record pb.CacheManifestRecord
	page := manifestPage{err: proto.Unmarshal(payload, &record)}
	page.generation, page.parentGeneration = manifest.Generation(record.GetGeneration()), manifest.Generation(record.GetParentGeneration())
	page.changes, page.digest = make([]manifest.Entry, len(record.GetEntries())), record.GetDigest()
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
			tree = w.trees[page.parentGeneration]
		}
		tree, isFirstPage = tree.Apply(page.changes), len(page.digest) > 0
		if digest := tree.Digest(); page.generation != 0 && bytes.Equal(digest[:], page.digest) {
			w.trees[page.generation], w.latest = tree, max(w.latest, page.generation)
		}
		if page.parentGeneration != 0 {
			w.changeWeight.Add(int64(len(page.changes)) + 1)
		}
	}
	// Pages without a last one would be joined to the next manifest that is appended.
	w.manifestLog.stale = w.manifestLog.stale || !isFirstPage || isMalformed
}
