package tree

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync"
)

const contentBlockBytes = 128 << 10

// Content is a seeded byte stream: incompressible, or text that compresses about as well as source code.
type Content struct {
	Seed   uint64
	Size   int64
	IsText bool
}

// WriteTo writes the Size bytes of the content.
func (c Content) WriteTo(writer io.Writer) (int64, error) {
	random := rand.NewPCG(c.Seed, 1)
	block := make([]byte, 0, min(c.Size, contentBlockBytes)+maxPhraseBytes)
	var written int64
	for written < c.Size {
		length := int(min(c.Size-written, contentBlockBytes))
		for block = block[:0]; len(block) < length; {
			value := random.Uint64()
			if c.IsText {
				// The product of two uniform values favors the first phrases.
				block = append(block, getPhrases()[(value&0xffff)*(value>>48)*phraseCount>>32]...)
			} else {
				block = binary.LittleEndian.AppendUint64(block, value)
			}
		}
		count, err := writer.Write(block[:length])
		if written += int64(count); err != nil {
			return written, err
		}
	}
	return written, nil
}

const (
	phraseCount    = 1024
	maxPhraseBytes = 20
)

var getPhrases = sync.OnceValue(func() []string {
	const letters = "eeeetttaaooiinnsrhldcumfp_ ("
	random := rand.New(rand.NewPCG(1, 2))
	phrases := make([]string, phraseCount)
	for index := range phrases {
		phrase := make([]byte, 4+random.IntN(maxPhraseBytes-4))
		for offset := range phrase {
			phrase[offset] = letters[random.IntN(len(letters))]
		}
		phrase[len(phrase)-1] = "  \n"[index%3]
		phrases[index] = string(phrase)
	}
	return phrases
})
