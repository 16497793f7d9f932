package pack

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/format/id"
)

// sequenceOffset is where a pack's ID, which is otherwise random, has 16 bits that count the packs of the process that built it.
const sequenceOffset = id.Size - 2

var (
	firstSequence = rand.Uint32()
	builtCount    atomic.Uint32
)

func newPackID() id.Pack {
	packID := id.New[id.Pack]()
	byteOrder.PutUint16(packID[sequenceOffset:], uint16(firstSequence+builtCount.Add(1)))
	return packID
}

// GetSequence returns a number that is consecutive for the packs of one upload. It is random for those of earlier releases.
func (l Layout) GetSequence() int { return int(byteOrder.Uint16(l.PackID[sequenceOffset:])) }
