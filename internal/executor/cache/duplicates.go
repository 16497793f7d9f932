package cache

import (
	"encoding/binary"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
)

// removeDuplicates keeps the first ref of each hash, in place. A set of all hashes would cost a processor cache miss
// for each, so a table of small counters first rules out most: only the hashes that share a counter enter the set.
func removeDuplicates(refs []chunk.Ref) []chunk.Ref {
	const countersPerRef = 8
	counters := make([]uint8, countersPerRef*len(refs))
	getCounter := func(ref *chunk.Ref) *uint8 {
		return &counters[binary.LittleEndian.Uint64(ref.Hash[:])%uint64(len(counters))]
	}
	for index := range refs {
		counter := getCounter(&refs[index])
		*counter = min(*counter+1, 2)
	}
	listed := make(map[chunk.Hash]struct{}, len(refs)/countersPerRef)
	return slices.DeleteFunc(refs, func(ref chunk.Ref) bool {
		if *getCounter(&ref) == 1 {
			return false
		}
		count := len(listed)
		listed[ref.Hash] = struct{}{}
		return len(listed) == count
	})
}
