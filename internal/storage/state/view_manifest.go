package state

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	maxManifestPageLength = 4096
	// The limits of the inline chunks that accompany entries. The reader asks for the others by hash.
	maxAttachedBytes   = 8 << 20
	maxAttachedLookups = 4096
	// lookupCost is how many paths a scan reads in the time that it takes to look up one.
	lookupCost = 4
	// maxListedChanges bounds the memory of the paths that replace the rest of a scan.
	maxListedChanges = 1 << 20
	// A scan sends a page, which may be empty, once it has passed maxSilentPaths without one. The deleted paths of a history can take
	// longer than a reader waits for progress, and only a failed page ends the scan of a reader that has left.
	maxSilentPaths = 1 << 15
)

// A pageBudget counts the elements of one page.
type pageBudget struct{ length, size int }

// add reports whether element belongs on the page. The first one always does.
func (p *pageBudget) add(element proto.Message, maxLength int) bool {
	p.length, p.size = p.length+1, p.size+proto.Size(element)
	return p.length == 1 || p.length <= maxLength && p.size <= maxPageBytes
}

// An inlineCollector finds the inline chunks of the entries of one response.
type inlineCollector struct {
	getChunk       func(hash []byte) []byte
	remainingBytes int64
	seen           map[chunk.Hash]bool
}

func (v *View) newInlineCollector(workspace *pb.WorkspaceRecord, maxBytes int64) *inlineCollector {
	ownerIDs := listLayerIDs(workspace)
	getChunk := func(hash []byte) []byte { return v.getInlineChunk(ownerIDs, hash) }
	if v.deltaCache != nil {
		getChunk = func(hash []byte) []byte { return v.deltaCache.getInlineChunk(&v.store, ownerIDs, hash) }
	}
	return &inlineCollector{getChunk: getChunk, remainingBytes: min(maxBytes, maxAttachedBytes), seen: map[chunk.Hash]bool{}}
}

func (c *inlineCollector) appendChunks(chunks []*pb.InlineChunk, entry *pb.Entry) []*pb.InlineChunk {
	for hash := range slices.Chunk(entry.Chunks, chunk.HashSize) {
		if c.remainingBytes <= 0 || len(c.seen) >= maxAttachedLookups {
			break
		}
		if c.seen[chunk.Hash(hash)] {
			continue
		}
		c.seen[chunk.Hash(hash)] = true
		if data := c.getChunk(hash); data != nil && int64(len(data)) <= c.remainingBytes {
			c.remainingBytes -= int64(len(data))
			chunks = append(chunks, &pb.InlineChunk{Hash: hash, Data: data})
		}
	}
	return chunks
}

// ReadEntries returns single paths at the head.
func (v *View) ReadEntries(request *pb.ReadEntriesRequest) (_ *pb.ReadEntriesResponse, err error) {
	defer catchFailure(&err)
	workspace, err := v.findWorkspaceByID(request.GetWorkspaceId())
	if err := cmp.Or(err, checkLimit("the number of paths", len(request.GetPaths()), manifest.MaxEntryCount)); err != nil {
		return nil, err
	}
	rows := v.openRows(workspace)
	defer rows.close()
	response := &pb.ReadEntriesResponse{Index: v.getGlobal().Index, HeadGeneration: workspace.Head}
	authors, inline := v.newAuthorCache(workspace), v.newInlineCollector(workspace, request.MaxInlineBytes)
	for _, path := range request.Paths {
		if err := validatePathOrRoot(path); err != nil {
			return nil, err
		}
		version := rows.findVersion(string(path), workspace.Head)
		entry, generation := version.getEntry(string(path)), version.getContentGeneration()
		author, labels := authors.describeGeneration(generation)
		response.Entries = append(response.Entries, &pb.HeadEntry{Entry: entry, ChangedGeneration: generation, Author: author, Labels: labels})
		if version.getKind() == manifest.Directory {
			response.Entries[len(response.Entries)-1].ReplacedGeneration = v.getSummary(workspace, string(path)).ReplacedGeneration
			response.Entries[len(response.Entries)-1].CreatedGeneration = version.getCreatedGeneration()
		} else {
			response.Entries[len(response.Entries)-1].RequiredGeneration = version.getRequiredGeneration()
		}
		response.InlineChunks = inline.appendChunks(response.InlineChunks, entry)
	}
	return response, nil
}

// ReadManifest sends at least one page. It reads the change lists between the two generations or scans the
// workspace, whichever is cheaper. to_generation 0 is the head.
func (v *View) ReadManifest(request *pb.ReadManifestRequest, send func(*pb.ManifestPage) error) error {
	return v.readManifest(request, nil, send)
}

var errLargeDifference = errors.New("the difference is large")

// ReadSmallDifference returns the answer of ReadManifest as one page, or nil if more than
// maxChangeCount rows lie between the generations or the entries need several pages.
func (v *View) ReadSmallDifference(request *pb.ReadManifestRequest, maxChangeCount int64) (page *pb.ManifestPage, err error) {
	err = v.readManifest(request, &maxChangeCount, func(next *pb.ManifestPage) error {
		if page != nil {
			return errLargeDifference
		}
		page = next
		return nil
	})
	if errors.Is(err, errLargeDifference) {
		return nil, nil
	}
	return page, err
}

func (v *View) readManifest(request *pb.ReadManifestRequest, maxChangeCount *int64, send func(*pb.ManifestPage) error) (err error) {
	defer catchFailure(&err)
	workspace, err := v.findWorkspaceByID(request.GetWorkspaceId())
	if err != nil {
		return err
	}
	to, err := v.findGeneration(workspace, request.ToGeneration)
	fromWorkspace := workspace
	if err == nil && len(request.FromWorkspaceId) > 0 {
		fromWorkspace, err = v.findStoredWorkspace(request.FromWorkspaceId)
	}
	var from *pb.GenerationRecord
	if err == nil && request.FromGeneration != 0 {
		from, err = v.findGeneration(fromWorkspace, request.FromGeneration)
	}
	if err != nil {
		return err
	}
	var differences iter.Seq2[*pb.Entry, row]
	if from == nil || bytes.Equal(fromWorkspace.Id, workspace.Id) {
		differences, err = v.planDifference(workspace, from, to, maxChangeCount)
	} else {
		differences, err = v.planForkDifference(fromWorkspace, workspace, from, to)
	}
	if err != nil {
		return err
	}
	inline := v.newInlineCollector(workspace, request.MaxInlineBytes)
	page, budget, silentCount := &pb.ManifestPage{}, pageBudget{}, 0
	sendPage := func() error {
		full := page
		page, budget, silentCount = &pb.ManifestPage{}, pageBudget{}, 0
		return send(full)
	}
	for entry, before := range differences {
		if silentCount++; silentCount > maxSilentPaths {
			if err := sendPage(); err != nil {
				return err
			}
		}
		isTouched := entry != nil && request.IgnoresTimes && hasSameContent(before.GetEntry(), entry)
		if entry == nil || isTouched && (!request.ListsTouches || entry.Kind == pb.EntryKind_ENTRY_KIND_DIRECTORY) {
			continue
		}
		for !budget.add(entry, maxManifestPageLength) {
			if err := sendPage(); err != nil {
				return err
			}
		}
		page.Entries = append(page.Entries, entry)
		page.InlineChunks = inline.appendChunks(page.InlineChunks, entry)
		if from != nil {
			page.Existed = append(page.Existed, before.getKind() != manifest.Absent)
		}
		if request.ListsTouches {
			page.IsTouched = append(page.IsTouched, isTouched)
		}
	}
	return send(page)
}

func hasSameContent(a, b *pb.Entry) bool {
	return a.GetKind() == b.GetKind() && a.GetMode() == b.GetMode() && a.GetSize() == b.GetSize() &&
		bytes.Equal(a.GetChunks(), b.GetChunks()) && bytes.Equal(a.GetTarget(), b.GetTarget())
}

// planDifference returns the entries of to that differ from those of from, each with its path's row in from.
// It yields a nil entry for each other path that it reads.
func (v *View) planDifference(workspace *pb.WorkspaceRecord, from, to *pb.GenerationRecord, maxChangeCount *int64) (iter.Seq2[*pb.Entry, row], error) {
	older, newer := from, to
	if from.GetInfo().GetGeneration() > to.Info.Generation {
		older, newer = to, from
	}
	olderGeneration, newerGeneration := older.GetInfo().GetGeneration(), newer.Info.Generation
	changeCount := max(newer.ChangeCount-older.GetChangeCount(), int64(newerGeneration-olderGeneration))
	scanCount := max(older.GetInfo().GetEntryCount(), newer.Info.EntryCount)
	if maxChangeCount != nil && changeCount > *maxChangeCount {
		return nil, errLargeDifference
	}
	if v.deltaCache != nil && older != nil && older == from && changeCount <= maxCachedDifferenceChanges {
		if differences, isMerged := v.mergeDeltas(workspace, olderGeneration, newerGeneration, changeCount); isMerged {
			return differences, nil
		}
	}
	var paths []string
	isListed := false
	if older != nil && changeCount <= max(scanCount/lookupCost, manifest.MaxBatchChanges) {
		paths, isListed = v.listChangedPaths(workspace, olderGeneration, newerGeneration)
	}
	if maxChangeCount != nil && !isListed && scanCount > *maxChangeCount {
		return nil, errLargeDifference
	}
	return func(yield func(*pb.Entry, row) bool) {
		rows := v.openRows(workspace)
		defer rows.close()
		// compare takes the path's row in the newer generation, at which rows is.
		compare := func(path string, after row) bool {
			var before row
			if after.generation <= olderGeneration {
				return yield(nil, row{})
			} else if older != nil {
				before, _ = rows.advance(path, olderGeneration)
			}
			if older == to {
				before, after = after, before
			}
			if before.hasSameEntry(after) {
				return yield(nil, row{})
			}
			return yield(after.getEntry(path), before)
		}
		if !isListed {
			candidates := rows.scanUpperPaths(nil, 1) // Both generations inherit the same rows.
			if older == nil {
				candidates = rows.scanPaths(nil)
			}
			var scannedCount int64
			for path := range candidates {
				// Deleted paths make a scan longer than scanCount. Once it has cost as much as the lists would, those give the rest.
				if scannedCount++; older != nil && scannedCount == scanCount+lookupCost*changeCount && changeCount <= maxListedChanges {
					if paths, isListed = v.listChangedPaths(workspace, olderGeneration, newerGeneration); isListed {
						first, _ := slices.BinarySearch(paths, path)
						paths = paths[first:]
						break
					}
				}
				if after, _ := rows.advance(path, newerGeneration); !compare(path, after) {
					return
				}
			}
		}
		for index := 0; isListed && index < len(paths); index++ {
			if !compare(paths[index], rows.findVersion(paths[index], newerGeneration)) {
				return
			}
		}
	}, nil
}

// listChangedPaths returns the sorted paths that the generations after older, up to newer, changed.
// It fails if one of them has expired.
func (v *View) listChangedPaths(workspace *pb.WorkspaceRecord, older, newer uint64) ([]string, bool) {
	paths := map[string]bool{}
	last := older
	for suffix, value := range v.scan(makeKey(tableGeneration, workspace.Id), encodeNumber(older+1)) {
		if last == newer || decodeNumber(suffix) != last+1 {
			break
		}
		last++
		v.visitChangedPaths(workspace, decodeRecord[pb.GenerationRecord](value), func(path []byte) bool {
			paths[string(path)] = true
			return true
		})
	}
	return slices.Sorted(maps.Keys(paths)), last == newer
}
