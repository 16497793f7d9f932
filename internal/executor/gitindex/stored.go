package gitindex

import (
	"bytes"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// ConvertToStored returns the form in which an index of the tree is saved. saved is the index that it replaces, or nil.
// getStat returns the stat data that a file had with its content in the tree, if that content is not in a lower layer.
func (s Source) ConvertToStored(ctx context.Context, indexFile manifest.Entry, saved []byte, getStat func(path string) (Stat, bool)) ([]byte, error) {
	data, err := s.ReadFile(ctx, indexFile)
	if err != nil {
		return nil, err
	}
	c, err := s.openCheckout(ctx, indexFile.Path, data)
	if c == nil {
		return data, err
	}
	var savedEntries []entry
	if x := parseIndex(saved); x != nil {
		savedEntries = x.entries
	}
	var unproved []int
	for position, e := range c.entries {
		for len(savedEntries) > 0 && bytes.Compare(savedEntries[0].name, e.name) < 0 {
			savedEntries = savedEntries[1:]
		}
		file, proof, size := c.files[position], e.getFingerprint(), e.getField(sizeOffset)
		isSeenByGit := file.Exists() && size == getSize(file) && e.hasTime(modifiedOffset, file.ModifiedNanos)
		// Only Git can tell whether a file that it converts is clean.
		isProvable := isSeenByGit || !c.attributes[position].mayConvert
		if isProvable && len(savedEntries) > 0 && bytes.Equal(savedEntries[0].name, e.name) && bytes.Equal(savedEntries[0].objectID, e.objectID) {
			savedProof, savedSize := savedEntries[0].getFingerprint(), savedEntries[0].getField(sizeOffset)
			// Git reports a file of another size than its entry's as modified, without reading it. A conversion can change the size of a clean file.
			isSizeValid := savedSize == size || !file.Exists() || savedSize == getSize(file)
			if isSizeValid && proof == (fingerprint{}) && (savedProof != fingerprint{} || size == 0) {
				proof, size = savedProof, savedSize
			}
		}
		if isProvable && file.Exists() && !c.isProvedClean(position, proof) {
			stat, isLocal := getStat(file.Path)
			switch {
			case isSeenByGit && (proof.content == computeContentID(file) || isLocal && e.isProvedBy(stat, indexFile.ModifiedNanos)):
				proof, size = c.newRecordedFingerprint(position), getSize(file)
			// A file of a lower layer may have to be fetched, unless Git has read it.
			case isLocal && e.mayMatch(file), isSeenByGit:
				unproved = append(unproved, position)
			}
		}
		e.setFingerprint(proof, size)
	}
	if err := c.proveByHashing(ctx, unproved); err != nil {
		return nil, err
	}
	c.data = slices.Concat(data[:c.entriesEnd], slices.Concat(c.listExtensionsExcept(mountExtensions...)...), c.getChecksum())
	c.updateChecksum()
	return c.data, nil
}

// isProvedBy reports whether Git recorded this version of the file as clean. Unlike hashing, that also holds for a file that passes through a filter.
// Git marks an entry that it distrusts by a size of zero.
func (e entry) isProvedBy(stat Stat, indexModifiedNanos int64) bool {
	return e.getField(sizeOffset) != 0 && e.getField(inodeOffset) == uint32(stat.Inode) && e.hasTime(changedOffset, stat.ChangedNanos) &&
		max(stat.ChangedNanos, stat.ModifiedNanos) < indexModifiedNanos
}
