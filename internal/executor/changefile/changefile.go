// Package changefile stores the difference between two trees, with its content, in one local file.
//
// The file has a length-prefixed pb.CheckpointDescription with only the changed entries, and then the chunks of listChunks.
package changefile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

// listChunks yields, by entry and index, each distinct chunk of changes that base lacks at their paths.
func listChunks(base manifest.Tree, changes []manifest.Entry) iter.Seq2[manifest.Entry, int] {
	return func(yield func(manifest.Entry, int) bool) {
		isKnown := map[chunk.Hash]bool{}
		for _, entry := range changes {
			for _, hash := range base.Get(entry.Path).Chunks {
				isKnown[hash] = true
			}
		}
		for _, entry := range changes {
			for index, hash := range entry.Chunks {
				if !isKnown[hash] && !yield(entry, index) {
					return
				}
				isKnown[hash] = true
			}
		}
	}
}

// Write durably stores at path what turns base into tree. After an error the file may be incomplete.
func Write(ctx context.Context, path string, base, tree manifest.Tree, read snapshot.ChunkReader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	changes, header, writer := manifest.ListChanges(base, tree), &pb.CheckpointDescription{}, bufio.NewWriter(file)
	for _, entry := range changes {
		header.Changes = append(header.Changes, entry.ToProto())
	}
	if _, err := protodelim.MarshalTo(writer, header); err != nil {
		return err
	}
	var data []byte
	for entry, index := range listChunks(base, changes) {
		if data, err = read(ctx, entry, index, data[:0]); err != nil {
			return err
		}
		if _, err := writer.Write(data); err != nil {
			return err
		}
	}
	return errors.Join(writer.Flush(), file.Sync(), durable.SyncDirectory(filepath.Dir(path)))
}

// A BaseReader reads a chunk of the base tree.
type BaseReader func(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error)

// A File is an open change file.
type File struct {
	// Entries turn the base into the stored tree.
	Entries []manifest.Entry

	file     *os.File
	offsets  map[chunk.Hash]int64
	readBase BaseReader
}

// Open reads the entries of the file that Write stored for base.
func Open(path string, base manifest.Tree, readBase BaseReader) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, offsets: map[chunk.Hash]int64{}, readBase: readBase}
	if err := f.readEntries(base); err != nil {
		return nil, errors.Join(fmt.Errorf("read the change file %q: %w", path, err), file.Close())
	}
	return f, nil
}

func (f *File) readEntries(base manifest.Tree) error {
	header, reader := &pb.CheckpointDescription{}, bufio.NewReader(f.file)
	if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(reader, header); err != nil {
		return err
	}
	for _, message := range header.GetChanges() {
		entry, err := manifest.FromProto(message)
		if err != nil {
			return err
		}
		f.Entries = append(f.Entries, entry)
	}
	offset, err := f.file.Seek(-int64(reader.Buffered()), io.SeekCurrent)
	for entry, index := range listChunks(base, f.Entries) {
		f.offsets[entry.Chunks[index]] = offset
		offset += int64(entry.GetChunk(index).Size)
	}
	return err
}

// ReadChunk is the snapshot.ChunkReader of Entries.
func (f *File) ReadChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	ref := entry.GetChunk(index)
	offset, isStored := f.offsets[ref.Hash]
	if !isStored {
		return f.readBase(ctx, ref, buffer)
	}
	data := slices.Grow(buffer[:0], ref.Size)[:ref.Size]
	_, err := f.file.ReadAt(data, offset)
	return data, errors.Join(err, chunk.Verify(ref.Hash, data))
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }
