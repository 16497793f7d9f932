package statetest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// NewCommand wraps an operation.
func NewCommand(operation proto.Message) *pb.Command {
	command := &pb.Command{}
	fields := command.ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for i := range fields.Len() {
		if fields.Get(i).Message() == operation.ProtoReflect().Descriptor() {
			command.ProtoReflect().Set(fields.Get(i), protoreflect.ValueOfMessage(operation.ProtoReflect()))
		}
	}
	return command
}

// NewID returns the wire form of a random ID of any kind.
func NewID() []byte { return id.New[id.Request]().Bytes() }

// ParseEntry returns the entry and the content that text describes: "path=content" is a file of
// at most one chunk, "path/" and "path/:700" are directories, and "-path" is a deletion.
func ParseEntry(text string) (manifest.Entry, []byte) {
	if path, content, ok := strings.Cut(text, "="); ok {
		return manifest.Entry{Path: path, Kind: manifest.File, Mode: 0o644, Size: int64(len(content)), Chunks: chunk.Split([]byte(content))}, []byte(content)
	}
	if path, ok := strings.CutPrefix(text, "-"); ok {
		return manifest.Entry{Path: path}, nil
	}
	path, modeText, _ := strings.Cut(text, ":")
	mode, _ := strconv.ParseUint(cmp.Or(modeText, "755"), 8, 32)
	return manifest.Entry{Path: strings.TrimSuffix(path, "/"), Kind: manifest.Directory, Mode: uint32(mode)}, nil
}

// NewDelta returns the sorted changes that ParseEntry reads from texts, with their content inline.
func NewDelta(texts ...string) *pb.Delta {
	delta := &pb.Delta{}
	for _, text := range texts {
		entry, content := ParseEntry(text)
		delta.Changes = append(delta.Changes, &pb.Change{Entry: entry.ToProto()})
		if len(content) > 0 {
			delta.InlineChunks = append(delta.InlineChunks, &pb.InlineChunk{Hash: entry.Chunks[0][:], Data: chunk.Encode(nil, content)})
		}
	}
	slices.SortFunc(delta.Changes, func(a, b *pb.Change) int { return slices.Compare(a.Entry.Path, b.Entry.Path) })
	return delta
}

// MoveToPack uploads the inline chunks of delta as a pack instead.
func (c *Cluster) MoveToPack(delta *pb.Delta) *pb.Delta {
	var contents [][]byte
	for _, inline := range delta.InlineChunks {
		_, content, err := chunk.DecodeVerified(inline.Hash, inline.Data)
		require.NoError(c.T, err)
		contents = append(contents, content)
	}
	if len(contents) > 0 {
		delta.InlineChunks, delta.Packs = nil, append(delta.Packs, c.StorePack(contents))
	}
	return delta
}

// Create imports a workspace of any size from sorted texts, with its content in packs, and returns its ID.
func (c *Cluster) Create(name string, texts ...string) []byte {
	workspaceID, payload := NewID(), &pb.Payload{}
	for batch := range slices.Chunk(texts, manifest.MaxBatchChanges) {
		if payload.StageId == nil {
			payload.StageId = NewID()
		}
		c.Accept(NewCommand(&pb.StageDelta{
			StageId: payload.StageId, BatchIndex: payload.BatchCount, WorkspaceId: workspaceID, Delta: c.MoveToPack(NewDelta(batch...)),
		}))
		payload.BatchCount++
	}
	c.Accept(NewCommand(&pb.CreateWorkspace{Name: name, WorkspaceId: workspaceID, Payload: payload, Source: &pb.CreationSource{}}))
	return workspaceID
}

// Mount is an open mount.
type Mount struct {
	ID, WorkspaceID []byte
	Generation      uint64
}

// Open mounts a generation, or the head for 0.
func (c *Cluster) Open(workspace string, generation uint64) Mount {
	mountID := NewID()
	result := c.Accept(NewCommand(&pb.OpenMount{MountId: mountID, Workspace: workspace, Generation: generation}))
	return Mount{mountID, result.Workspace.Id, result.Generation.Generation}
}

// Close closes a mount.
func (c *Cluster) Close(mount Mount) {
	c.Accept(NewCommand(&pb.CloseMounts{MountIds: [][]byte{mount.ID}}))
}

// NewCommit returns a Commit of this mount.
func (m Mount) NewCommit(delta *pb.Delta) *pb.Command {
	return NewCommand(&pb.Commit{MountId: m.ID, WorkspaceId: m.WorkspaceID, Payload: &pb.Payload{Delta: delta}})
}

// Commit commits delta from a mount of the head, which it closes again.
func (c *Cluster) Commit(workspace string, delta *pb.Delta) uint64 {
	mount := c.Open(workspace, 0)
	defer c.Close(mount)
	return c.Accept(mount.NewCommit(delta)).Generation.Generation
}

// ReadChanges joins the pages of ReadManifest, which must be the same through a cache that has seen all earlier calls.
func (c *Cluster) ReadChanges(workspaceID []byte, from, to uint64) (entries []manifest.Entry, existed []bool, err error) {
	request := &pb.ReadManifestRequest{WorkspaceId: workspaceID, FromGeneration: from, ToGeneration: to}
	entries, existed, err = c.joinPages(c.GetView(), request)
	if from != 0 {
		cachedEntries, cachedExisted, cachedErr := c.joinPages(c.GetView().UseDeltaCache(c.deltaCache), request)
		require.Equal(c.T, []any{entries, existed, err}, []any{cachedEntries, cachedExisted, cachedErr})
	}
	return entries, existed, err
}

func (c *Cluster) joinPages(view *state.View, request *pb.ReadManifestRequest) (entries []manifest.Entry, existed []bool, err error) {
	err = view.ReadManifest(request, func(page *pb.ManifestPage) error {
		for _, message := range page.Entries {
			entry, err := manifest.FromProto(message)
			require.NoError(c.T, err)
			entries = append(entries, entry)
		}
		existed = append(existed, page.Existed...)
		return nil
	})
	return entries, existed, err
}

// ReadTexts returns ReadChanges in the notation of ParseEntry. It fails if a chunk is missing.
func (c *Cluster) ReadTexts(workspaceID []byte, from, to uint64) (texts []string, err error) {
	entries, _, err := c.ReadChanges(workspaceID, from, to)
	var refs []chunk.Ref
	for _, entry := range entries {
		if entry.Size > 0 {
			refs = append(refs, entry.GetChunk(0))
		}
	}
	contents := map[chunk.Hash]string{}
	if err := cmp.Or(err, c.ReadChunks(c.T.Context(), id.Workspace(workspaceID), 0, refs, func(hash chunk.Hash, data []byte) error {
		contents[hash] = string(data)
		return nil
	})); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		switch {
		case !entry.Exists():
			texts = append(texts, "-"+entry.Path)
		case entry.Kind == manifest.Directory:
			texts = append(texts, strings.TrimSuffix(fmt.Sprintf("%s/:%o", entry.Path, entry.Mode), ":755"))
		case entry.Size == 0:
			texts = append(texts, entry.Path+"=")
		default:
			texts = append(texts, entry.Path+"="+contents[entry.Chunks[0]])
		}
	}
	return texts, nil
}
