package chunk

import "github.com/zeebo/blake3"

// A Splitter is Split for content that is written to it in parts.
type Splitter struct {
	hasher *blake3.Hasher
	// hashes has those of the complete chunks.
	hashes []Hash
	size   int64
}

// NewSplitter returns a Splitter without content.
func NewSplitter() *Splitter { return &Splitter{hasher: blake3.New()} }

// Write implements io.Writer, and never fails.
func (s *Splitter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count, _ := s.hasher.Write(rest[:min(len(rest), MaxSize-int(s.size%MaxSize))])
		if rest, s.size = rest[count:], s.size+int64(count); s.size%MaxSize == 0 {
			s.hashes = append(s.hashes, Hash(s.hasher.Sum(nil)))
			s.hasher.Reset()
		}
	}
	return len(data), nil
}

// GetSize returns the number of bytes written.
func (s *Splitter) GetSize() int64 { return s.size }

// ListHashes returns the hashes of the chunks of the content so far.
func (s *Splitter) ListHashes() []Hash {
	if s.size%MaxSize == 0 {
		return s.hashes
	}
	return append(s.hashes[:len(s.hashes):len(s.hashes)], Hash(s.hasher.Sum(nil)))
}
