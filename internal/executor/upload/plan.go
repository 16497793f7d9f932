package upload

import (
	"iter"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxPartChanges and maxPartPathBytes bound the memory of a part. Smaller parts would give smaller packs.
	maxPartChanges   = 16 * manifest.MaxBatchChanges
	maxPartPathBytes = 4 << 20
	// maxPartPacks bounds the packs of early uploads in a part, whose indexes the leader reads for one log entry.
	maxPartPacks = 256
	// maxChangeSources bounds the rows that apply reads for one change.
	maxChangeSources = 8
)

// maxPartBytes is uploaded and then staged as a unit, so that receipts reach the log long before they expire.
var maxPartBytes = failpoint.Override[int64]("upload.max-part-bytes", 512<<20)

// Source is a file of a pinned generation. The zero value stands for none.
type Source struct {
	Generation manifest.Generation
	Path       string
}

// Write is one change of a delta.
type Write struct {
	Entry          manifest.Entry
	BaseGeneration manifest.Generation
	// Replaced is the entry that storage has at the path if it accepts the write. Its chunks need no source.
	Replaced manifest.Entry
	// Source, if set, has all chunks of entry.
	Source Source
	// The remaining fields are those of pb.Change, and need format version 2.
	ExpectsReplaced bool
	IsTimeOnly      bool
	Role            pb.ChangeRole
	TimeRank        uint32
	// ParentBaseGeneration has no effect before format version 4.
	ParentBaseGeneration manifest.Generation
}

// Chunk is a chunk that storage must receive, in the first file that has it.
type Chunk struct {
	Entry *manifest.Entry
	Index int
}

func (m Chunk) getRef() chunk.Ref { return m.Entry.GetChunk(m.Index) }

// PackSet is the result of one upload.
type PackSet struct {
	packs []*pb.Pack
	// byteCount is the size of the chunks in packs.
	byteCount int64
	// earlyStart is when an early upload was planned.
	earlyStart time.Time
}

// A part is a run of a delta's changes, whose chunks are in sources, in missing, or in the packs of this or an earlier part.
type part struct {
	*pb.Delta
	missing      []Chunk
	missingBytes int64
	pathBytes    int
	upload       *PackSet
	isLast       bool
	isUploaded   chan struct{}
}

// planParts cuts writes into at least one part. Only the parts in flight exist in wire form.
func (u *Uploader) planParts(writes iter.Seq[Write], tracker *progress.Tracker) iter.Seq[*part] {
	return func(yield func(*part) bool) {
		var current *part
		isUsed := map[*PackSet]bool{}
		startPart := func() bool {
			if current != nil && !yield(current) {
				return false
			}
			current = &part{Delta: &pb.Delta{}, upload: &PackSet{}}
			isUsed[current.upload] = true
			return true
		}
		startPart()
		var sources []Source
		var payloadBytes int64
		for w := range writes {
			if (len(current.Changes) == maxPartChanges || current.pathBytes > maxPartPathBytes) && !startPart() {
				return
			}
			var entry *manifest.Entry
			isReplaced := w.listReplacedChunks()
			sources = sources[:0]
			for index, ref := range w.Entry.AllChunks() {
				origin := w.Source
				if origin == (Source{}) {
					origin = u.sources[ref.Hash]
				}
				switch {
				case isReplaced[ref.Hash], slices.Contains(sources, origin):
				case origin != (Source{}) && len(sources) < maxChangeSources:
					sources = append(sources, origin)
				case u.Uploaded[ref.Hash] != nil:
					if set := u.Uploaded[ref.Hash]; !isUsed[set] {
						if len(current.Packs) >= maxPartPacks && !startPart() {
							return
						}
						isUsed[set], current.Packs = true, append(current.Packs, set.packs...)
						payloadBytes += set.byteCount
					}
					tracker.Add(int64(ref.Size))
				case current.missingBytes+int64(ref.Size) > maxPartBytes && !startPart():
					return
				default:
					if entry == nil {
						entry = new(w.Entry)
					}
					current.missing, current.missingBytes = append(current.missing, Chunk{entry, index}), current.missingBytes+int64(ref.Size)
					u.Uploaded[ref.Hash] = current.upload
					payloadBytes += int64(ref.Size)
				}
			}
			change := &pb.Change{Entry: w.Entry.ToProto(), BaseGeneration: uint64(w.BaseGeneration), IsTimeOnly: w.IsTimeOnly, Role: w.Role, TimeRank: w.TimeRank}
			if change.ParentBaseGeneration = uint64(w.ParentBaseGeneration); w.ExpectsReplaced {
				change.Expected = w.Replaced.ToProto()
			}
			for _, origin := range sources {
				change.Sources = append(change.Sources, &pb.Source{Generation: uint64(origin.Generation), Path: []byte(origin.Path)})
			}
			current.Changes, current.pathBytes = append(current.Changes, change), current.pathBytes+len(w.Entry.Path)
		}
		current.isLast = true
		tracker.SetPayloadBytes(payloadBytes)
		yield(current)
	}
}

func (w Write) listReplacedChunks() (isReplaced map[chunk.Hash]bool) {
	if len(w.Entry.Chunks) > 0 && len(w.Replaced.Chunks) > 0 {
		isReplaced = make(map[chunk.Hash]bool, len(w.Replaced.Chunks))
		for _, hash := range w.Replaced.Chunks {
			isReplaced[hash] = true
		}
	}
	return isReplaced
}
