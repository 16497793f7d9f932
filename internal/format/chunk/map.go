package chunk

import "hash/maphash"

const mapPageLength, minSlotCount = 1024, 8

// mapSeed keeps a run from choosing content whose hashes collide in a Map.
var mapSeed = maphash.MakeSeed()

// Map is a map from hashes that only grows. The zero value is empty. Like a built-in map, it allows concurrent reads.
//
// It stores its entries in insertion order, and finds them through a table of 4-byte slots that fits the processor's cache.
// So a pass over a manifest's chunks reads memory sequentially, where a built-in map has a cache miss for each. See journal/cold-mount-cycles.md.
type Map[V any] struct {
	// slots has a power-of-two length, and uses linear probing. A slot is 0 if it is free. Otherwise its bits
	// below that length are the entry's index plus 1, and the others are the same bits of the entry's key.
	slots      []uint32
	pages      [][]mapEntry[V]
	entryCount uint32
}

type mapEntry[V any] struct {
	hash  Hash
	value V
}

// Len returns the number of entries.
func (m *Map[V]) Len() int { return int(m.entryCount) }

// Get returns the value of hash, or the zero value and false.
func (m *Map[V]) Get(hash Hash) (value V, found bool) {
	if m.entryCount > 0 {
		if entry, _ := m.findEntry(&hash, computeKey(&hash)); entry != nil {
			return entry.value, true
		}
	}
	return value, false
}

// Add inserts value unless hash has one. It returns the stored value, which the caller may modify until the next Add.
func (m *Map[V]) Add(hash Hash, value V) (stored *V, isNew bool) {
	if int(m.entryCount) >= len(m.slots)/4*3 {
		m.growSlots()
	}
	key := computeKey(&hash)
	entry, freeSlot := m.findEntry(&hash, key)
	if entry != nil {
		return &entry.value, false
	}
	if m.entryCount%mapPageLength == 0 { // The first page grows with its entries, because most maps are small.
		m.pages = append(m.pages, make([]mapEntry[V], 0, min(m.entryCount, mapPageLength)))
	}
	page := &m.pages[len(m.pages)-1]
	*page = append(*page, mapEntry[V]{hash, value})
	m.entryCount++
	*freeSlot = key&^m.getMask() | m.entryCount
	return &(*page)[len(*page)-1].value, true
}

func computeKey(hash *Hash) uint32 { return uint32(maphash.Bytes(mapSeed, hash[:])) }

func (m *Map[V]) getMask() uint32 { return uint32(len(m.slots) - 1) }

// findEntry returns the entry of hash, or else nil and the slot for it.
func (m *Map[V]) findEntry(hash *Hash, key uint32) (_ *mapEntry[V], freeSlot *uint32) {
	mask := m.getMask()
	for position := key; ; position++ {
		slot := &m.slots[position&mask]
		if *slot == 0 {
			return nil, slot
		} else if (*slot^key)&^mask == 0 {
			index := *slot&mask - 1
			if entry := &m.pages[index/mapPageLength][index%mapPageLength]; entry.hash == *hash {
				return entry, nil
			}
		}
	}
}

// growSlots quadruples the table, which is small beside the entries.
func (m *Map[V]) growSlots() {
	m.slots = make([]uint32, max(minSlotCount, 4*len(m.slots)))
	for pageIndex, page := range m.pages {
		for index := range page {
			key := computeKey(&page[index].hash)
			_, freeSlot := m.findEntry(&page[index].hash, key)
			*freeSlot = key&^m.getMask() | uint32(pageIndex*mapPageLength+index+1)
		}
	}
}
