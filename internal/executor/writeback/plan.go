package writeback

import (
	"iter"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxPartBytes is uploaded and then staged as a unit, so that receipts reach the log long before they expire.
	maxPartBytes = 512 << 20
	// maxPartChanges and maxPartPathBytes bound the memory of a part. Smaller parts would give smaller packs.
	maxPartChanges   = 16 * manifest.MaxBatchChanges
	maxPartPathBytes = 4 << 20
	// maxChangeSources bounds the rows that apply reads for one change.
	maxChangeSources = 8
)

// source is a file of a pinned generation. The zero value stands for none.
type source struct {
	generation manifest.Generation
	path       string
}

// write is one change of a delta.
type write struct {
	entry          manifest.Entry
	baseGeneration manifest.Generation
	// replaced is the entry that storage has at the path if it accepts the write. Its chunks need no source.
	replaced manifest.Entry
	// source, if set, has all chunks of entry.
	source source
	// The remaining fields are those of pb.Change, and need format version 2.
	expectsReplaced bool
	isTimeOnly      bool
	role            pb.ChangeRole
	timeRank        uint32
}

// missingChunk is a chunk that storage must receive, in the first file that has it.
type missingChunk struct {
	entry *manifest.Entry
	index int
}

func (m missingChunk) getRef() chunk.Ref { return m.entry.GetChunk(m.index) }

// packSet is the result of one upload.
type packSet struct {
	packs []*pb.Pack
	// earlyStart is when an early upload was planned.
	earlyStart time.Time
}

// A part is a run of a delta's changes, whose chunks are in sources, in missing, or in the packs of this or an earlier part.
type part struct {
	*pb.Delta
	missing      []missingChunk
	missingBytes int64
	pathBytes    int
	upload       *packSet
	isLast       bool
	isUploaded   chan struct{}
}

// planParts cuts writes into at least one part. Only the parts in flight exist in wire form.
func (u *uploader) planParts(writes iter.Seq[write], tracker *progress.Tracker) iter.Seq[*part] {
	return func(yield func(*part) bool) {
		var current *part
		isUsed := map[*packSet]bool{}
		startPart := func() bool {
			if current != nil && !yield(current) {
				return false
			}
			current = &part{Delta: &pb.Delta{}, upload: &packSet{}}
			isUsed[current.upload] = true
			return true
		}
		startPart()
		var sources []source
		for w := range writes {
			if (len(current.Changes) == maxPartChanges || current.pathBytes > maxPartPathBytes) && !startPart() {
				return
			}
			var entry *manifest.Entry
			isReplaced := w.listReplacedChunks()
			sources = sources[:0]
			for index, ref := range w.entry.AllChunks() {
				origin := w.source
				if origin == (source{}) {
					origin = u.sources[ref.Hash]
				}
				switch {
				case isReplaced[ref.Hash], slices.Contains(sources, origin):
				case origin != (source{}) && len(sources) < maxChangeSources:
					sources = append(sources, origin)
				case u.uploaded[ref.Hash] != nil:
					if set := u.uploaded[ref.Hash]; !isUsed[set] {
						isUsed[set], current.Packs = true, append(current.Packs, set.packs...)
					}
					tracker.Add(int64(ref.Size))
				case current.missingBytes+int64(ref.Size) > maxPartBytes && !startPart():
					return
				default:
					if entry == nil {
						entry = new(w.entry)
					}
					current.missing, current.missingBytes = append(current.missing, missingChunk{entry, index}), current.missingBytes+int64(ref.Size)
					u.uploaded[ref.Hash] = current.upload
				}
			}
			change := &pb.Change{Entry: w.entry.ToProto(), BaseGeneration: uint64(w.baseGeneration), IsTimeOnly: w.isTimeOnly, Role: w.role, TimeRank: w.timeRank}
			if w.expectsReplaced {
				change.Expected = w.replaced.ToProto()
			}
			for _, origin := range sources {
				change.Sources = append(change.Sources, &pb.Source{Generation: uint64(origin.generation), Path: []byte(origin.path)})
			}
			current.Changes, current.pathBytes = append(current.Changes, change), current.pathBytes+len(w.entry.Path)
		}
		current.isLast = true
		yield(current)
	}
}

func (w write) listReplacedChunks() (isReplaced map[chunk.Hash]bool) {
	if len(w.entry.Chunks) > 0 && len(w.replaced.Chunks) > 0 {
		isReplaced = make(map[chunk.Hash]bool, len(w.replaced.Chunks))
		for _, hash := range w.replaced.Chunks {
			isReplaced[hash] = true
		}
	}
	return isReplaced
}
