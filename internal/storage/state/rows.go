package state

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A manifest is stored as one row per version of each path. A path's rows sort newest
// first, so one seek finds its version in any generation, however many versions it has.
//
// A staged row is written before its generation is known. Its key has the lowest generation
// that the stage can still get, and the stage number. It stays invisible until a publication
// record maps that number to a generation. That never reorders the versions of a path: a stage
// is published only if no commit has changed its paths since their rows were written, and a time row moves them up.

// newestGeneration selects the newest published version of a path.
const newestGeneration = math.MaxUint64

// A step skips any number of deleted keys, so only a reader with many lookups tries steps before a seek.
const (
	minSteppingLookups = 64
	maxStepsBeforeSeek = 3
)

// rowPathOffset is the position of the path in a row's key.
const rowPathOffset = 2 + id.Size

func appendPathKey(key, workspaceID []byte, path string) []byte {
	return append(append(append(key, keyPrefix, byte(tableRow)), workspaceID...), path...)
}

// appendPathEnd appends the first key after the rows of path.
func appendPathEnd(key, workspaceID []byte, path string) []byte {
	return append(appendPathKey(key, workspaceID, path), separator[0]+1)
}

func appendRowKey(key, workspaceID []byte, path string, generation, stageNumber uint64) []byte {
	key = binary.BigEndian.AppendUint64(append(appendPathKey(key, workspaceID, path), separator...), ^generation)
	if stageNumber != 0 {
		key = binary.BigEndian.AppendUint64(key, stageNumber)
	}
	return key
}

// parseRowKey is the inverse of appendRowKey, for the part of a key after the workspace ID.
func parseRowKey(suffix []byte) (path []byte, generation, stageNumber uint64) {
	path, version, _ := bytes.Cut(suffix, separator)
	return path, ^decodeNumber(version), decodeNumber(version[8:])
}

// A row is one version of a path. The zero value stands for a path that has none.
type row struct {
	*pb.RowRecord
	generation uint64
}

func (r row) getKind() manifest.Kind { return manifest.Kind(r.GetEntry().GetKind()) }

func (r row) hasSameEntry(other row) bool {
	return r.getKind() == other.getKind() && (r.getKind() == manifest.Absent || hasSameContent(r.Entry, other.Entry) && proto.Equal(r.Entry, other.Entry))
}

// getEntry returns the row's entry with its path, also for a tombstone.
func (r row) getEntry(path string) *pb.Entry {
	entry := r.GetEntry()
	if entry == nil {
		entry = &pb.Entry{}
	}
	entry.Path = []byte(path)
	return entry
}

func (r row) parseEntry(path string) manifest.Entry {
	if r.GetEntry() == nil {
		return manifest.Entry{Path: path}
	}
	entry, err := manifest.FromProto(r.getEntry(path))
	abortOnError(err)
	return entry
}

// getForeignGeneration returns the newest generation, up to this row, that changed the path and is not a commit of w.
func (r row) getForeignGeneration(w writer) uint64 {
	if isOwnCommit(w, r.GetWriter(), r.getContentGeneration()) {
		return r.GetOtherGeneration()
	}
	return r.getContentGeneration()
}

// A layerReader looks up the rows of one workspace, without its bases, with one iterator.
type layerReader struct {
	*store
	workspace *pb.WorkspaceRecord
	iterator  *pebble.Iterator
	// limit ends the path of a lookup, so that the iterator does not skip the deleted keys after it. A scan has none.
	key, limit  []byte
	lookupCount int
	// publications caches the generations of stages, with 0 for one that is not published.
	publications map[uint64]uint64
}

func (r *layerReader) close() {
	if r.iterator != nil {
		closeIterator(r.iterator)
	}
}

// openOnce opens the iterator over all rows of the workspace.
func (r *layerReader) openOnce() {
	if r.iterator == nil {
		prefix := makeKey(tableRow, r.workspace.Id)
		r.iterator = r.openIterator(prefix, getPrefixEnd(prefix))
	}
}

func (r *layerReader) seek(key []byte) {
	r.counts.addRead()
	r.iterator.SeekGEWithLimit(key, r.limit)
	abortOnError(r.iterator.Error())
}

func (r *layerReader) step() {
	r.counts.addRead()
	r.iterator.NextWithLimit(r.limit)
	abortOnError(r.iterator.Error())
}

// seekPath moves to the first row of path that is not newer than generation, if there is one.
// The paths of a large batch are mostly adjacent.
func (r *layerReader) seekPath(path string, generation uint64) {
	r.openOnce()
	r.key = appendRowKey(r.key[:0], r.workspace.Id, path, generation, 0)
	r.limit = appendPathEnd(r.limit[:0], r.workspace.Id, path)
	if r.lookupCount++; r.lookupCount > minSteppingLookups && r.isBefore(r.key) {
		r.moveForward(r.key)
	} else {
		r.seek(r.key)
	}
}

// moveForward is seek for a key after the iterator's that is probably near, where steps are cheaper.
func (r *layerReader) moveForward(key []byte) {
	for range maxStepsBeforeSeek {
		if r.step(); !r.isBefore(key) {
			return
		}
	}
	r.seek(key)
}

func (r *layerReader) isBefore(key []byte) bool {
	return r.iterator.Valid() && bytes.Compare(r.iterator.Key(), key) < 0
}

func (r *layerReader) isAtPath(path string) bool {
	if !r.iterator.Valid() {
		return false
	}
	suffix := r.iterator.Key()[rowPathOffset:]
	return len(suffix) > len(path) && suffix[len(path)] == 0 && string(suffix[:len(path)]) == path
}

func (s *store) getPublication(workspaceID []byte, stageNumber uint64) *pb.PublicationRecord {
	return getRecord[pb.PublicationRecord](s, makeKey(tablePublication, workspaceID, encodeNumber(stageNumber)))
}

func (r *layerReader) getPublishedGeneration(stageNumber uint64) uint64 {
	generation, ok := r.publications[stageNumber]
	if !ok {
		generation = r.getPublication(r.workspace.Id, stageNumber).GetGeneration()
		if r.publications == nil {
			r.publications = map[uint64]uint64{}
		}
		r.publications[stageNumber] = generation
	}
	return generation
}

// advance moves the iterator forward among the rows of path, to its version in generation.
func (r *layerReader) advance(path string, generation uint64) (version, staged row) {
	for r.isAtPath(path) {
		_, rowGeneration, stageNumber := parseRowKey(r.iterator.Key()[rowPathOffset:])
		if rowGeneration > generation {
			r.key = appendRowKey(r.key[:0], r.workspace.Id, path, generation, 0)
			r.moveForward(r.key)
			continue
		}
		current := row{decodeRecord[pb.RowRecord](getValue(r.iterator)), rowGeneration}
		if stageNumber == 0 {
			return current, staged
		}
		if stageNumber == getPublishingStage(r.workspace).GetNumber() {
			staged = current
		} else if current.generation = r.getPublishedGeneration(stageNumber); current.generation != 0 && current.generation <= generation && !current.IsGuard {
			return current, staged
		}
		r.step()
	}
	return row{}, staged
}

// startScan moves to the first row whose path is at least start.
func (r *layerReader) startScan(start []byte) {
	r.openOnce()
	r.limit = nil
	r.seek(makeKey(tableRow, r.workspace.Id, start))
}

// getPath returns the path at the iterator, or nil at the end. It is valid until the iterator moves.
func (r *layerReader) getPath() []byte {
	if !r.iterator.Valid() {
		return nil
	}
	path, _, _ := bytes.Cut(r.iterator.Key()[rowPathOffset:], separator)
	return path
}

// skipPath moves past the rows of path, if the iterator is at one.
func (r *layerReader) skipPath(path string) {
	if r.isAtPath(path) {
		r.key = appendPathEnd(r.key[:0], r.workspace.Id, path)
		r.moveForward(r.key)
	}
}

// maxPlainSummaryPathBytes keeps the keys of a path's ancestors from growing with the square of its depth.
const maxPlainSummaryPathBytes = 128

// makeSummaryKey also accepts, as directory, the suffix of a key that it has made.
func makeSummaryKey(workspace *pb.WorkspaceRecord, directory string) []byte {
	if !workspace.HashesSummaryKeys || len(directory) <= maxPlainSummaryPathBytes {
		return makeKey(tableSummary, workspace.Id, []byte(directory))
	}
	hash := chunk.ComputeHash([]byte(directory))
	return makeKey(tableSummary, workspace.Id, separator, hash[:])
}

// getSummary returns the summary of directory, in which only the stage that is being published can be pending.
func (s *store) getSummary(workspace *pb.WorkspaceRecord, directory string) *pb.SummaryRecord {
	summary := decodeRecord[pb.SummaryRecord](s.get(makeSummaryKey(workspace, directory)))
	if summary.PendingStage == 0 || summary.PendingStage == getPublishingStage(workspace).GetNumber() {
		return summary
	}
	if publication := s.getPublication(workspace.Id, summary.PendingStage); publication != nil && summary.PendingChangeCount > 0 {
		summary.ChildCount += summary.PendingChildCount
		recordChange(summary, publication.Generation, publication)
	}
	summary.PendingStage, summary.PendingChildCount, summary.PendingChangeCount = 0, 0, 0
	return summary
}

func recordChange(summary *pb.SummaryRecord, generation uint64, w writer) {
	summary.OtherGeneration = getForeignSubtreeGeneration(summary, w)
	summary.Generation, summary.Writer = generation, w.GetWriter()
}

// getForeignSubtreeGeneration returns the newest generation that changed a descendant and is not a commit of w.
func getForeignSubtreeGeneration(summary *pb.SummaryRecord, w writer) uint64 {
	if isOwnCommit(w, summary.Writer, summary.Generation) {
		return summary.OtherGeneration
	}
	return summary.Generation
}
