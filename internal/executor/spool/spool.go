// Package spool holds files that arrive as a stream until they are committed.
package spool

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// Each running upload has a buffer of writeBufferBytes.
const writeBufferBytes = 256 << 10

// A Guard calls write, unless the disk lacks room for byteCount more bytes.
type Guard = func(byteCount int64, write func() error) error

// Spool stores each distinct chunk once, in a file without a name, so that nothing of it outlasts the process.
type Spool struct {
	file    *os.File
	writer  *bufio.Writer
	size    int64
	offsets map[chunk.Hash]int64
	buffer  []byte

	unpacked unpackedSize
	parts    partReporter
}

type guardedWriter struct {
	file  *os.File
	guard Guard
}

func (w guardedWriter) Write(data []byte) (count int, _ error) {
	err := w.guard(int64(len(data)), func() (err error) { count, err = w.file.Write(data); return err })
	return count, err
}

// New returns a spool on the file system of directory. The caller closes it.
func New(directory string, guard Guard) (*Spool, error) {
	file, err := os.CreateTemp(directory, "spool")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	writer := bufio.NewWriterSize(guardedWriter{file, guard}, writeBufferBytes)
	return &Spool{file: file, writer: writer, offsets: map[chunk.Hash]int64{}, buffer: make([]byte, chunk.MaxSize)}, nil
}

// AddFile stores all of content, and returns entry with its size and chunks.
func (s *Spool) AddFile(entry manifest.Entry, content io.Reader) (manifest.Entry, error) {
	for entry.Size, entry.Chunks = 0, nil; entry.Size%chunk.MaxSize == 0; {
		// io.ReadFull would report a truncated source like a short last chunk.
		count, err := 0, error(nil)
		for readCount := 0; count < len(s.buffer) && err == nil; count += readCount {
			readCount, err = content.Read(s.buffer[count:])
		}
		if err != nil && err != io.EOF { //nolint:errorlint // A wrapped EOF is a failure of the reader.
			return entry, err
		} else if count == 0 {
			break
		}
		hash := chunk.ComputeHash(s.buffer[:count])
		entry.Size, entry.Chunks = entry.Size+int64(count), append(entry.Chunks, hash)
		if err := cmp.Or(manifest.ValidateTotals(1, entry.Size), s.unpacked.addBytes(&s.unpacked.contentBytes, count)); err != nil {
			return entry, err
		}
		if _, isStored := s.offsets[hash]; !isStored {
			s.offsets[hash], s.size = s.size, s.size+int64(count)
			if _, err := s.writer.Write(s.buffer[:count]); err != nil {
				return entry, err
			}
			if err := s.addToPart(chunk.Ref{Hash: hash, Size: count}); err != nil {
				return entry, err
			}
		}
	}
	return entry, nil
}

// Flush follows the last AddFile, and precedes ReadChunk.
func (s *Spool) Flush() error { return s.writer.Flush() }

// HasChunk reports whether a file that was added has the chunk.
func (s *Spool) HasChunk(hash chunk.Hash) bool {
	_, isStored := s.offsets[hash]
	return isStored
}

// ReadChunk is a snapshot.ChunkReader for the files that were added. It is safe for concurrent use.
func (s *Spool) ReadChunk(_ context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	return s.readChunkAt(entry.GetChunk(index), s.offsets[entry.Chunks[index]], buffer)
}

func (s *Spool) readChunkAt(ref chunk.Ref, offset int64, buffer []byte) ([]byte, error) {
	data := slices.Grow(buffer[:0], ref.Size)[:ref.Size]
	if _, err := s.file.ReadAt(data, offset); err != nil {
		return nil, err
	}
	return data, chunk.Verify(ref.Hash, data)
}

// Close frees the disk space.
func (s *Spool) Close() { _ = s.file.Close() } // Its data is no longer needed.
