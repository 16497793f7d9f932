package gitindex

import (
	"context"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// An index may lack the fingerprint of a few clean files, such as one that was touched, or staged, edited, saved and then restored.
// Up to these bounds they are hashed when it is shown.
const (
	maxHashedFiles = 16
	maxHashedBytes = 1 << 20
)

// Shown is an index with the stat data of a mount.
type Shown struct {
	// Data has the length of the stored index.
	Data []byte
	// NewestSeconds is the latest modification time that Data holds. Git reads the files that are not older than the index file.
	NewestSeconds int64
	Dependencies  Dependencies
}

// ConvertToShown returns a stored index of the tree as a mount shows it. getStat returns the mount's stat data of a file, and is called in path order.
//
// The index file's time must not be later than the moment from which a file can be edited.
// Git compares whole seconds, and relies on that time to find an edit within the second of the previous one.
func (s Source) ConvertToShown(ctx context.Context, indexFile manifest.Entry, getStat func(file manifest.Entry) (Stat, bool)) (Shown, error) {
	data, err := s.ReadFile(ctx, indexFile)
	if err != nil {
		return Shown{}, err
	}
	shown := Shown{Data: data, NewestSeconds: math.MinInt64}
	c, err := s.openCheckout(ctx, indexFile.Path, data)
	if c == nil {
		return shown, err
	}
	if err := c.proveByHashing(ctx, c.listFewUnproved()); err != nil {
		return Shown{}, err
	}
	keys := make([]uint64, 0, 2*len(c.entries))
	for position, e := range c.entries {
		file, proof := c.files[position], e.getFingerprint()
		if !file.Exists() {
			file.Path = c.prefix + string(e.name)
		}
		key := pathKey(maphash.String(pathSeed, file.Path))
		if proof == (fingerprint{}) {
			keys = append(keys, key.addSize(e.getField(sizeOffset)))
		} else {
			keys = append(keys, key.addContent(proof.content))
		}
		stat, isClean := Stat{}, false
		if c.isProvedClean(position, proof) {
			stat, isClean = getStat(file)
		}
		if e.clearStat(); isClean {
			e.setStat(stat, getSize(file))
			shown.NewestSeconds = max(shown.NewestSeconds, getSeconds(stat.ModifiedNanos))
			keys = append(keys, key.addSizeAndTime(file))
		} else if e.mayMatch(file) {
			e.setField(sizeOffset, 0)
		}
	}
	shown.Dependencies = newDependencies(keys)
	c.updateChecksum()
	return shown, nil
}

func (c *checkout) listFewUnproved() (positions []int) {
	var byteCount int64
	for position, e := range c.entries {
		file, proof := c.files[position], e.getFingerprint()
		if !e.mayMatch(file) || c.attributes[position].mayConvert || c.isProvedClean(position, proof) {
			continue
		}
		if proof == (fingerprint{}) || proof.content == computeContentID(file) {
			if positions, byteCount = append(positions, position), byteCount+file.Size; len(positions) > maxHashedFiles || byteCount > maxHashedBytes {
				return nil
			}
		}
	}
	return positions
}

func (e entry) setStat(stat Stat, size uint32) {
	bigEndian.PutUint64(e.record[changedOffset:], encodeTime(stat.ChangedNanos))
	bigEndian.PutUint64(e.record[modifiedOffset:], encodeTime(stat.ModifiedNanos))
	e.setField(inodeOffset, uint32(stat.Inode))
	e.setField(uidOffset, stat.UID)
	e.setField(gidOffset, stat.GID)
	e.setField(sizeOffset, size)
}

// Dependencies says which files a shown index must be converted again for. The zero value contains none.
type Dependencies struct {
	// getKeys returns the sorted hashes of each path with: its proved content, the size of an entry without a proof,
	// and the size and time that are shown, which are all that Git compares under core.checkStat=minimal.
	getKeys func() []uint64
}

// newDependencies sorts keys in the background, so that no mount waits for it.
func newDependencies(keys []uint64) Dependencies {
	getKeys := sync.OnceValue(func() []uint64 {
		slices.Sort(keys)
		return keys
	})
	go getKeys()
	return Dependencies{getKeys}
}

// pathKey is the hash of a path. Keys with equal values only cause a needless conversion.
type pathKey uint64

var pathSeed = maphash.MakeSeed()

func (k pathKey) addContent(content contentID) uint64 {
	return uint64(k) ^ bigEndian.Uint64(content[:])
}

func (k pathKey) addSize(size uint32) uint64 { return uint64(k) ^ uint64(size) }

func (k pathKey) addSizeAndTime(file manifest.Entry) uint64 {
	return k.addSize(getSize(file)) ^ uint64(getSeconds(file.ModifiedNanos))<<32
}

// Contains reports whether the index is outdated once file has a new inode. Otherwise Git rightly takes the file for modified or untracked.
func (d Dependencies) Contains(file manifest.Entry) bool {
	if d.getKeys != nil && isAttributesFile(file.Path) {
		return true
	} else if d.getKeys == nil || !file.Exists() || file.Kind == manifest.Directory {
		return false
	}
	k := pathKey(maphash.String(pathSeed, file.Path))
	return slices.ContainsFunc([]uint64{k.addContent(computeContentID(file)), k.addSize(getSize(file)), k.addSizeAndTime(file)}, func(key uint64) bool {
		_, found := slices.BinarySearch(d.getKeys(), key)
		return found
	})
}
