package writeback

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
)

var lineHashSeed = maphash.MakeSeed()

// A lineIndex has the distinct lines of some samples, so that one pass compares a file with all of them.
type lineIndex struct {
	// entries is sorted by hash.
	entries     []lineEntry
	sampleCount int
}

// A lineEntry has the total size of the occurrences of one line in one sample.
type lineEntry struct {
	hash                   uint64
	sampleIndex, byteCount int32
}

func newLineIndex(samples ...[]byte) lineIndex {
	var entries []lineEntry
	byteCounts := map[uint64]int32{}
	for i, sample := range samples {
		clear(byteCounts)
		for line := range bytes.Lines(sample) {
			byteCounts[maphash.Bytes(lineHashSeed, line)] += int32(len(line))
		}
		for hash, byteCount := range byteCounts {
			entries = append(entries, lineEntry{hash, int32(i), byteCount})
		}
	}
	slices.SortFunc(entries, compareLineHashes)
	return lineIndex{entries, len(samples)}
}

func compareLineHashes(a, b lineEntry) int { return cmp.Compare(a.hash, b.hash) }

// countSharedBytes returns, for each sample, the size of the lines that it shares with the one sample of original.
func (index lineIndex) countSharedBytes(original lineIndex) []int {
	byteCounts := make([]int, index.sampleCount)
	for _, line := range original.entries {
		start, _ := slices.BinarySearchFunc(index.entries, line, compareLineHashes)
		for _, entry := range index.entries[start:] {
			if entry.hash != line.hash {
				break
			}
			byteCounts[entry.sampleIndex] += int(min(entry.byteCount, line.byteCount))
		}
	}
	return byteCounts
}

// countSharedEndBytes returns the length of the common prefix and suffix, which suits binary files and single lines.
func countSharedEndBytes(original, edited []byte) int {
	limit, prefix, suffix := min(len(original), len(edited)), 0, 0
	for prefix < limit && original[prefix] == edited[prefix] {
		prefix++
	}
	for prefix+suffix < limit && original[len(original)-1-suffix] == edited[len(edited)-1-suffix] {
		suffix++
	}
	return prefix + suffix
}
