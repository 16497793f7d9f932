package state

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	maxManifestPageLength = 4096
	// The limits of the inline chunks that accompany entries. The reader asks for the others by hash.
	maxAttachedBytes   = 8 << 20
	maxAttachedLookups = 4096
	// lookupCost is how many paths a scan reads in the time that it takes to look up one.
	lookupCost = 4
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
	store          *store
	workspaceID    []byte
	remainingBytes int64
	seen           map[chunk.Hash]bool
}

func (s *store) newInlineCollector(workspaceID []byte, maxBytes int64) *inlineCollector {
	return &inlineCollector{store: s, workspaceID: workspaceID, remainingBytes: min(maxBytes, maxAttachedBytes), seen: map[chunk.Hash]bool{}}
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
		if data := c.store.getInlineChunk(c.workspaceID, hash); data != nil && int64(len(data)) <= c.remainingBytes {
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
	authors, inline := v.newAuthorCache(workspace), v.newInlineCollector(workspace.Id, request.MaxInlineBytes)
	for _, path := range request.Paths {
		if err := validatePathOrRoot(path); err != nil {
			return nil, err
		}
		version := rows.findVersion(string(path), workspace.Head)
		entry := version.getEntry(string(path))
		response.Entries = append(response.Entries, &pb.HeadEntry{Entry: entry, ChangedGeneration: version.generation, Author: authors.getAuthor(version.generation)})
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
	var from *pb.GenerationRecord
	if err == nil && request.FromGeneration != 0 {
		from, err = v.findGeneration(workspace, request.FromGeneration)
	}
	if err != nil {
		return err
	}
	differences, err := v.planDifference(workspace, from, to, request.IgnoresTimes, maxChangeCount)
	if err != nil {
		return err
	}
	inline := v.newInlineCollector(workspace.Id, request.MaxInlineBytes)
	page, budget := &pb.ManifestPage{}, pageBudget{}
	for entry, existed := range differences {
		for !budget.add(entry, maxManifestPageLength) {
			if err := send(page); err != nil {
				return err
			}
			page, budget = &pb.ManifestPage{}, pageBudget{}
		}
		page.Entries = append(page.Entries, entry)
		page.InlineChunks = inline.appendChunks(page.InlineChunks, entry)
		if from != nil {
			page.Existed = append(page.Existed, existed)
		}
	}
	return send(page)
}

// planDifference returns the entries of to that differ from those of from, each with whether its path exists in from.
func (v *View) planDifference(workspace *pb.WorkspaceRecord, from, to *pb.GenerationRecord, ignoresTimes bool, maxChangeCount *int64) (iter.Seq2[*pb.Entry, bool], error) {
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
	var paths []string
	isListed := false
	if older != nil && changeCount <= max(scanCount/lookupCost, manifest.MaxBatchChanges) {
		paths, isListed = v.listChangedPaths(workspace, olderGeneration, newerGeneration)
	}
	if maxChangeCount != nil && !isListed && scanCount > *maxChangeCount {
		return nil, errLargeDifference
	}
	return func(yield func(*pb.Entry, bool) bool) {
		rows := v.openRows(workspace)
		defer rows.close()
		candidates := slices.Values(paths)
		if !isListed {
			candidates = rows.scanPaths(nil)
		}
		for path := range candidates {
			var before, after row
			if isListed {
				after = rows.findVersion(path, newerGeneration)
			} else {
				after, _ = rows.advance(path, newerGeneration)
			}
			if after.generation <= olderGeneration {
				continue
			}
			if older != nil {
				before, _ = rows.advance(path, olderGeneration)
			}
			if older == to {
				before, after = after, before
			}
			isEqual := before.getKind() == after.getKind() && (after.getKind() == manifest.Absent || proto.Equal(before.Entry, after.Entry) ||
				ignoresTimes && before.parseEntry(path).HasSameContent(after.parseEntry(path)))
			if !isEqual && !yield(after.getEntry(path), before.getKind() != manifest.Absent) {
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
