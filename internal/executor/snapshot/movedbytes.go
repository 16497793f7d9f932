package snapshot

import (
	"encoding/hex"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A file of the base that the run moves, links or gives another mode takes no space in that overlay, but WriteChanges copies it
// into the next one. Each file of a base is exempt from the size limit at most once, so that links cannot multiply the limit.

// ExemptFiles has the number of changed files that do not count against the size limit, by the key of their content.
type ExemptFiles = map[string]int64

// contentChanges describes the differences between two trees that concern one content.
type contentChanges struct {
	size int64
	// removedCount is the number of files that leave their entry. addedPaths are those that get a new one.
	removedCount int64
	addedPaths   []string
}

func computeContentKey(entry manifest.Entry) string {
	var hashes []byte
	for _, hash := range entry.Chunks {
		hashes = append(hashes, hash[:]...)
	}
	hash := chunk.ComputeHash(hashes)
	return hex.EncodeToString(hash[:])
}

func groupChangesByContent(base, tree manifest.Tree) map[string]contentChanges {
	groups := map[string]contentChanges{}
	for before, after := range manifest.Diff(base, tree) {
		for side, entry := range []manifest.Entry{before, after} {
			if entry.Kind != manifest.File || entry.Size == 0 || before.HasSameContent(after) {
				continue
			}
			key := computeContentKey(entry)
			group := groups[key]
			if group.size = entry.Size; side == 0 {
				group.removedCount++
			} else {
				group.addedPaths = append(group.addedPaths, entry.Path)
			}
			groups[key] = group
		}
	}
	return groups
}

// CountExemptFiles returns the exempt files of c's mount. inherited is the result of CountMovedBytes with which the mount was created.
func (c *Capture) CountExemptFiles(base manifest.Tree, inherited ExemptFiles) ExemptFiles {
	exempt := ExemptFiles{}
	for key, group := range groupChangesByContent(base, c.Tree) {
		count := max(group.removedCount, inherited[key])
		for _, path := range group.addedPaths {
			if count == 0 && !c.root.findDescendant(path).hasLocalData() { // A hard link has no data of its own, unlike a copy.
				count = 1
			}
		}
		if count = min(count, int64(len(group.addedPaths))); count > 0 {
			exempt[key] = count
		}
	}
	return exempt
}

// entryMetadataBytes is about what the inode and the name of one entry take in the pool.
const entryMetadataBytes = 1 << 10

// TransientBytesPerEntry bounds what the pool's quota counts for a new entry until the next transaction commit, beyond its data.
const TransientBytesPerEntry = 128 << 10

// countExemptEntries returns the entries that only get another time, which a rebase gives to the files that it brings in,
// and an upper bound of the moved ones: each move removes one path of base, and adds one.
func countExemptEntries(base, tree manifest.Tree) int64 {
	var removedCount, addedCount, touchedCount int64
	for before, after := range manifest.Diff(base, tree) {
		if !after.Exists() {
			removedCount++
		} else if !before.Exists() {
			addedCount++
		} else if before.HasSameContent(after) {
			touchedCount++
		}
	}
	return touchedCount + min(removedCount, addedCount)
}

// CountMovedBytes returns the metadata of moved and touched entries, and the blocks of the files of changes that are moved files of base,
// or were exempt in the previous mount. inherited is the part of exempt that base does not account for.
func CountMovedBytes(base manifest.Tree, changes []manifest.Entry, exempt ExemptFiles) (byteCount int64, inherited ExemptFiles) {
	inherited = ExemptFiles{}
	tree := base.Apply(changes)
	byteCount = countExemptEntries(base, tree) * entryMetadataBytes
	for key, group := range groupChangesByContent(base, tree) {
		count := min(max(group.removedCount, exempt[key]), int64(len(group.addedPaths)))
		if count > group.removedCount {
			inherited[key] = count
		}
		byteCount += count * countBlockBytes(manifest.Entry{Size: group.size})
	}
	return byteCount, inherited
}
