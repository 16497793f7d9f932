// Package manifest defines the content of a generation: its entries, their
// digest, and an immutable tree of them.
package manifest

import (
	"iter"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

// Generation numbers a workspace's commits from 1, without gaps.
type Generation uint64

// Kind is the type of an entry.
type Kind uint8

// The kinds of entry. Absent stands for a deletion or a path that does not exist.
const (
	Absent    = Kind(pb.EntryKind_ENTRY_KIND_ABSENT)
	File      = Kind(pb.EntryKind_ENTRY_KIND_FILE)
	Directory = Kind(pb.EntryKind_ENTRY_KIND_DIRECTORY)
	Symlink   = Kind(pb.EntryKind_ENTRY_KIND_SYMLINK)
)

// ModeMask selects the Unix mode bits that an entry keeps.
const ModeMask = 0o7777

// Entry describes one path. Fields that do not apply to its kind are zero.
// The root has no entry. Chunks is never modified.
type Entry struct {
	Path string
	Kind Kind
	// Mode holds the Unix permission bits of a file or directory.
	Mode uint32
	// Size is the length of a file.
	Size int64
	// ModifiedNanos is the modification time. For a directory, 0 means that none was saved.
	ModifiedNanos int64
	Chunks        []chunk.Hash
	Target        string
}

// Exists reports whether the entry is not a deletion.
func (e Entry) Exists() bool { return e.Kind != Absent }

// HasSameContent compares everything but the path and the modification time.
func (e Entry) HasSameContent(other Entry) bool {
	return e.Kind == other.Kind && e.Mode == other.Mode && e.Size == other.Size && e.Target == other.Target && slices.Equal(e.Chunks, other.Chunks)
}

// Equal compares all fields.
func (e Entry) Equal(other Entry) bool {
	return e.Path == other.Path && e.ModifiedNanos == other.ModifiedNanos && e.HasSameContent(other)
}

// GetChunk returns the chunk at index, which starts at offset index * chunk.MaxSize.
func (e Entry) GetChunk(index int) chunk.Ref {
	return chunk.Ref{Hash: e.Chunks[index], Size: int(min(chunk.MaxSize, e.Size-int64(index)*chunk.MaxSize))}
}

// AllChunks iterates over a file's chunks with their indexes.
func (e Entry) AllChunks() iter.Seq2[int, chunk.Ref] {
	return func(yield func(int, chunk.Ref) bool) {
		for index := range e.Chunks {
			if !yield(index, e.GetChunk(index)) {
				return
			}
		}
	}
}

// Validate checks the path, the limits, and that the fields fit the kind.
func (e Entry) Validate() error {
	if err := ValidatePath(e.Path); err != nil {
		return err
	}
	return e.validateFields()
}

func (e *Entry) validateFields() error {
	canonical := Entry{Path: e.Path, Kind: e.Kind}
	switch e.Kind {
	case Absent:
	case Directory:
		canonical.Mode, canonical.ModifiedNanos = e.Mode&ModeMask, e.ModifiedNanos
	case Symlink:
		if err := validateTarget(e.Path, e.Target); err != nil {
			return err
		}
		canonical.Target, canonical.ModifiedNanos = e.Target, e.ModifiedNanos
	case File:
		if e.Size > MaxWorkspaceBytes {
			return apierror.New(apierror.LimitExceeded, "file %q has %d bytes, and the limit is %d", e.Path, e.Size, int64(MaxWorkspaceBytes))
		}
		if e.Size < 0 || len(e.Chunks) != chunk.Count(e.Size) {
			return apierror.New(apierror.InvalidArgument, "file %q has %d chunks for %d bytes", e.Path, len(e.Chunks), e.Size)
		}
		canonical = *e
		canonical.Mode, canonical.Target = e.Mode&ModeMask, ""
	default:
		return apierror.New(apierror.InvalidArgument, "entry %q has unknown kind %d", e.Path, e.Kind)
	}
	if !e.Equal(canonical) {
		return apierror.New(apierror.InvalidArgument, "entry %q has fields that do not apply to kind %d", e.Path, e.Kind)
	}
	return nil
}

// ToProto returns the wire form of the entry.
func (e Entry) ToProto() *pb.Entry {
	message := &pb.Entry{}
	e.FillProto(message)
	return message
}

// FillProto overwrites message with the wire form of the entry, and reuses its buffers.
func (e Entry) FillProto(message *pb.Entry) {
	message.Kind, message.Mode, message.Size, message.ModifiedNs = pb.EntryKind(e.Kind), e.Mode, e.Size, e.ModifiedNanos
	if message.DirectoryModifiedNs = 0; e.Kind == Directory {
		message.ModifiedNs, message.DirectoryModifiedNs = 0, e.ModifiedNanos
	}
	message.Path, message.Target = append(message.Path[:0], e.Path...), append(message.Target[:0], e.Target...)
	message.Chunks = slices.Grow(message.Chunks[:0], len(e.Chunks)*chunk.HashSize)
	for i := range e.Chunks {
		message.Chunks = append(message.Chunks, e.Chunks[i][:]...)
	}
}

// FromProto converts and validates the wire form of an entry.
func FromProto(message *pb.Entry) (Entry, error) {
	hashes, err := chunk.ParseHashes(message.GetChunks())
	if err != nil {
		return Entry{}, apierror.New(apierror.InvalidArgument, "entry %q: %w", message.GetPath(), err)
	}
	if _, ok := pb.EntryKind_name[int32(message.GetKind())]; !ok {
		return Entry{}, apierror.New(apierror.InvalidArgument, "entry %q has unknown kind %d", message.GetPath(), message.GetKind())
	}
	entry := Entry{
		Path: string(message.GetPath()), Kind: Kind(message.GetKind()), Mode: message.GetMode(), Size: message.GetSize(),
		ModifiedNanos: message.GetModifiedNs(), Chunks: hashes, Target: string(message.GetTarget()),
	}
	if entry.Kind == Directory {
		if entry.ModifiedNanos != 0 {
			return Entry{}, apierror.New(apierror.InvalidArgument, "entry %q has fields that do not apply to kind %d", entry.Path, entry.Kind)
		}
		entry.ModifiedNanos = message.GetDirectoryModifiedNs()
	}
	return entry, entry.Validate()
}
