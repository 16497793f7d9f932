package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// MaxReservedPaths bounds the paths of one Reserve or ReadEntries request.
	MaxReservedPaths = manifest.MaxBatchChanges
	// maxHeadInlineBytes bounds the file content that comes with the reserved entries.
	maxHeadInlineBytes = 4 << 20
)

// headEntry is a path as storage had it at readGeneration.
type headEntry struct {
	entry                                  manifest.Entry
	changedGeneration, readGeneration      manifest.Generation
	author                                 string
	labels                                 map[string]string
	replacedGeneration, requiredGeneration manifest.Generation
	createdGeneration                      manifest.Generation
}

// headReading is what a writer has learned about the head, from one or more responses.
type headReading struct {
	entries map[string]headEntry
	chunks  map[chunk.Hash][]byte
	// The oldest and newest heads among the responses, and the newest log index.
	firstGeneration, lastGeneration manifest.Generation
	index                           uint64
}

func (l *CommitState) newEntriesRequest(paths []string) *pb.ReadEntriesRequest {
	request := &pb.ReadEntriesRequest{MinIndex: l.getMinIndex(), WorkspaceId: l.workspaceID.Bytes()}
	for _, path := range paths {
		request.Paths = append(request.Paths, []byte(path))
	}
	return request
}

// readHead reads the current entries of paths.
func (l *CommitState) readHead(ctx context.Context, paths []string) (*headReading, error) {
	head := &headReading{entries: map[string]headEntry{}, chunks: map[chunk.Hash][]byte{}}
	for page := range slices.Chunk(paths, MaxReservedPaths) {
		request := l.newEntriesRequest(page)
		request.MinIndex = 0
		response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.ReadEntries, request)
		if err == nil {
			err = head.add(response)
		}
		if err != nil {
			return nil, err
		}
	}
	return head, nil
}

func (h *headReading) add(response *pb.ReadEntriesResponse) error {
	h.lastGeneration, h.index = manifest.Generation(response.GetHeadGeneration()), response.GetIndex()
	if h.firstGeneration == 0 {
		h.firstGeneration = h.lastGeneration
	}
	for _, message := range response.GetEntries() {
		entry, err := manifest.FromProto(message.GetEntry())
		if err != nil {
			return err
		}
		h.entries[entry.Path] = headEntry{
			entry: entry, changedGeneration: manifest.Generation(message.GetChangedGeneration()), readGeneration: h.lastGeneration, author: message.GetAuthor(),
			replacedGeneration: manifest.Generation(message.GetReplacedGeneration()), labels: message.GetLabels(),
			requiredGeneration: manifest.Generation(message.GetRequiredGeneration()), createdGeneration: manifest.Generation(message.GetCreatedGeneration()),
		}
	}
	for _, inline := range response.GetInlineChunks() {
		hash, data, err := chunk.DecodeVerified(inline.GetHash(), inline.GetData())
		if err != nil {
			return apierror.New(apierror.Unavailable, "storage sent a damaged chunk: %w", err)
		}
		h.chunks[hash] = data
	}
	return nil
}

// readChanges returns the entries that turn one generation into another, in pages.
func (w *Writer) readChanges(ctx context.Context, request *pb.ReadManifestRequest) ([][]manifest.Entry, error) {
	return storageclient.ConvertManifest(ctx, w.storage, request, func(page *pb.ManifestPage) (entries []manifest.Entry, err error) {
		entries = make([]manifest.Entry, len(page.GetEntries()))
		for index, message := range page.GetEntries() {
			if entries[index], err = manifest.FromProto(message); err != nil {
				return nil, err
			}
		}
		return entries, nil
	})
}

// findChangeWithin returns path, unless changedPaths, which is sorted, lacks it and has a descendant. Then it returns the first one.
func findChangeWithin(changedPaths []string, path string) string {
	_, isChanged := slices.BinarySearch(changedPaths, path)
	index, _ := slices.BinarySearch(changedPaths, manifest.GetPrefix(path))
	if !isChanged && index < len(changedPaths) && manifest.IsWithin(changedPaths[index], path) {
		return changedPaths[index]
	}
	return path
}

// newUnresolvedError describes the conflicts that m left. It fails if it cannot read who changed them.
func (l *CommitState) newUnresolvedError(ctx context.Context, m *merge.Merger, headGeneration manifest.Generation, mergeAdvice string) error {
	paths := sortKeys(m.Unresolved)
	paths = paths[:min(len(paths), MaxReservedPaths)]
	// A path below a deleted directory has no history of its own, so the directory stands for it.
	causingPaths := make([]string, len(paths))
	var upstreamPaths []string
	for c := range changeset.ListContentChanges(m.Saved, m.Head).All() {
		upstreamPaths = append(upstreamPaths, c.After.Path)
	}
	for index, path := range paths {
		causingPaths[index] = findChangeWithin(upstreamPaths, path)
		for ancestor := range manifest.Ancestors(path) {
			if ancestor != "" && m.Saved.Get(ancestor).Kind == manifest.Directory && m.Head.Get(ancestor).Kind != manifest.Directory {
				causingPaths[index] = ancestor
			}
		}
	}
	head, err := l.readHead(ctx, slices.Compact(slices.Sorted(slices.Values(causingPaths))))
	if err != nil {
		return err
	}
	conflicts := make([]*pb.Conflict, len(paths))
	for index, path := range paths {
		conflicts[index] = &pb.Conflict{Path: []byte(path), Generation: uint64(headGeneration)}
		if head.entries[causingPaths[index]].changedGeneration != 0 {
			entry := head.entries[causingPaths[index]]
			conflicts[index].Generation, conflicts[index].Author, conflicts[index].Labels = uint64(entry.changedGeneration), entry.author, entry.labels
		}
	}
	return l.newConflictError(conflicts, m.Unresolved, mergeAdvice)
}
