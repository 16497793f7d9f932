package packstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxInlineResponseBytes bounds the inline chunks of one response.
	maxInlineResponseBytes = 1 << 20
	// maxInlineFirstCount is the largest request that looks at inline rows before pack indexes.
	// A few chunks are usually recent edits; for many, a row lookup each costs more than the indexes.
	maxInlineFirstCount = 256
	// maxParallelIndexLoads bounds the indexes that one search reads at once.
	maxParallelIndexLoads = 16
	indexLoadTimeout      = 8 * time.Second
)

// LoadIndex returns a pack's index, from the cache or from its holders.
func (s *Store) LoadIndex(ctx context.Context, record *pb.Pack) (*pack.Index, error) {
	layout, err := pack.ParseLayout(record)
	if err != nil {
		return nil, err
	}
	if item := s.indexes.Get(layout); item != nil {
		return item.Value(), nil
	}
	index, err, _ := s.indexLoads.Do(fmt.Sprint(layout), func() (any, error) {
		// Concurrent callers share the load, so it must outlive the first one.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), indexLoadTimeout)
		defer cancel()
		index, err := s.config.Client.ReadIndex(ctx, record)
		if err == nil {
			s.indexes.add(layout, index)
		}
		return index, err
	})
	return index.(*pack.Index), err
}

// chunkSearch looks for chunks in one source after another.
type chunkSearch struct {
	hashes []chunk.Hash
	// missing has the indexes of the hashes that are not found yet, in order.
	missing []int
	// loadErr is the first failure to read an index. It matters only if a chunk stays missing.
	loadErr error
}

func newChunkSearch(hashes []chunk.Hash) *chunkSearch {
	search := &chunkSearch{hashes: hashes, missing: make([]int, len(hashes))}
	for index := range hashes {
		search.missing[index] = index
	}
	return search
}

// searchPacks tries records in order, and loads only as many indexes as it needs, in growing groups.
func (s *Store) searchPacks(
	ctx context.Context, search *chunkSearch, records []*pb.Pack, onFound func(hashIndex int, record *pb.Pack, location pack.Location),
) {
	groupSize := min(maxParallelIndexLoads, 2+len(search.missing)/64)
	for ; len(records) > 0 && len(search.missing) > 0; groupSize = min(2*groupSize, maxParallelIndexLoads) {
		if search.loadErr = cmp.Or(search.loadErr, ctx.Err()); ctx.Err() != nil {
			return
		}
		group := records[:min(groupSize, len(records))]
		records = records[len(group):]
		indexes, errs := make([]*pack.Index, len(group)), make([]error, len(group))
		var loads sync.WaitGroup
		for position, record := range group {
			loads.Go(func() { indexes[position], errs[position] = s.LoadIndex(ctx, record) })
		}
		loads.Wait()
		for position, index := range indexes {
			if errs[position] != nil {
				search.loadErr = cmp.Or(search.loadErr, errs[position])
				continue
			}
			search.missing = slices.DeleteFunc(search.missing, func(hashIndex int) bool {
				entry, isFound := index.Find(search.hashes[hashIndex])
				if isFound {
					onFound(hashIndex, group[position], index.GetLocation(entry))
				}
				return isFound
			})
		}
	}
}

// resolveChunks reports not_found only for a chunk that one snapshot has neither inline nor in any pack.
func (s *Store) resolveChunks(ctx context.Context, workspaceID id.Workspace, hashes []chunk.Hash) (*pb.ResolveChunksResponse, error) {
	count := len(hashes)
	response := &pb.ResolveChunksResponse{
		PackNumbers: make([]uint32, count), FrameOffsets: make([]uint32, count), FrameLengths: make([]uint32, count), ChunkOffsets: make([]uint32, count),
	}
	search, isSearched := newChunkSearch(hashes), map[id.Pack]bool{}
	for isInlineSearched := count <= maxInlineFirstCount; len(search.missing) > 0; isInlineSearched = true {
		records, err := readCatalog(s, func(catalog Catalog) ([]*pb.Pack, error) {
			if isInlineSearched {
				if err := s.admission.searchInline(ctx, catalog, workspaceID, search, response); err != nil || len(search.missing) == 0 {
					return nil, err
				}
			}
			return catalog.ListWorkspacePacks(workspaceID)
		})
		if err != nil {
			return nil, err
		}
		records = slices.DeleteFunc(records, func(record *pb.Pack) bool { return isSearched[id.Pack(record.GetId())] })
		if isInlineSearched && len(records) == 0 && len(search.missing) > 0 {
			if search.loadErr != nil {
				return nil, apierror.New(apierror.Unavailable, "%w", search.loadErr)
			}
			return nil, apierror.New(apierror.NotFound, "workspace %s has no chunk %s", workspaceID, hashes[search.missing[0]])
		}
		for _, record := range records {
			isSearched[id.Pack(record.GetId())] = true
		}
		slices.SortFunc(records, func(a, b *pb.Pack) int { return cmp.Compare(b.GetWrittenIndex(), a.GetWrittenIndex()) })
		s.searchPacks(ctx, search, records, func(hashIndex int, record *pb.Pack, location pack.Location) {
			if len(response.Packs) == 0 || response.Packs[len(response.Packs)-1] != record {
				response.Packs = append(response.Packs, record)
			}
			response.PackNumbers[hashIndex], response.ChunkOffsets[hashIndex] = uint32(len(response.Packs)), location.ChunkOffset
			response.FrameOffsets[hashIndex], response.FrameLengths[hashIndex] = location.FrameOffset, location.FrameLength
		})
	}
	if len(response.Packs) > 0 {
		response.Membership = s.config.Replica.GetMembership()
	}
	return response, nil
}

// searchInline adds inline chunks to response. Once that is full, the client asks again for whatever is missing.
// The chunks count against maxUnsentInlineBytes until ctx ends, which is when the response is written. It fails as busy if none fits.
func (a admission) searchInline(ctx context.Context, catalog Catalog, workspaceID id.Workspace, search *chunkSearch, response *pb.ResolveChunksResponse) error {
	byteCount, missing := 0, search.missing[:0]
	var acquiredBytes int64
	defer func() {
		if acquiredBytes > 0 {
			context.AfterFunc(ctx, func() { a.unsentInlineBytes.slots.Release(acquiredBytes) })
		}
	}()
	for _, hashIndex := range search.missing {
		if byteCount >= maxInlineResponseBytes {
			missing = nil
			break
		}
		data, err := catalog.GetInlineChunk(workspaceID, search.hashes[hashIndex])
		if err != nil {
			return err
		}
		if data == nil {
			missing = append(missing, hashIndex)
			continue
		}
		if byteCount += len(data); byteCount > uncountedInlineBytes {
			if !a.unsentInlineBytes.slots.TryAcquire(int64(len(data))) {
				if len(response.InlineChunks) == 0 {
					rejectedCount.WithLabelValues(a.unsentInlineBytes.name).Inc()
					return apierror.New(apierror.Busy, "responses with up to %d bytes of inline chunks are in progress", a.unsentInlineBytes.limit)
				}
				missing = nil
				break
			}
			acquiredBytes += int64(len(data))
		}
		response.InlineChunks = append(response.InlineChunks, &pb.InlineChunk{Hash: search.hashes[hashIndex][:], Data: data})
	}
	search.missing = missing
	return nil
}

// CheckPacksContain is the part of commit rule 3 that apply cannot check, because indexes are not
// replicated state: each of hashes must be in one of records. It fails with invalid_argument or unavailable.
// It passes a command whose packs are unreadable and whose receipts have expired, so that apply records the refusal.
func (s *Store) CheckPacksContain(ctx context.Context, records []*pb.Pack, hashes []chunk.Hash) error {
	search := newChunkSearch(hashes)
	s.searchPacks(ctx, search, records, func(int, *pb.Pack, pack.Location) {})
	switch {
	case len(search.missing) == 0:
		return nil
	case search.loadErr == nil:
		return apierror.New(apierror.InvalidArgument, "chunk %s is not inline, in a named source or in an uploaded pack", hashes[search.missing[0]])
	}
	return s.classifyLoadError(records, search.loadErr)
}

// classifyLoadError returns the verdict on a command with records after an index could not be loaded. It is nil if apply will refuse the command.
func (s *Store) classifyLoadError(records []*pb.Pack, loadErr error) error {
	if apierror.HasCode(loadErr, apierror.InvalidArgument) {
		return loadErr
	}
	horizon, err := readCatalog(s, Catalog.GetUploadHorizon)
	isCounted := func(shard *pb.Shard, member *pb.Member) bool {
		return shard.GetBootId() == member.GetBootId() && shard.GetStoredClock() >= horizon
	}
	if err == nil && slices.ContainsFunc(records, func(record *pb.Pack) bool {
		return record.GetVersion() == 0 && !redundancy.IsDurable(s.config.Replica.GetMembership(), record, isCounted)
	}) {
		return nil
	}
	return apierror.New(apierror.Unavailable, "check the uploaded packs: %w", loadErr)
}
