package fetch

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// fakeStorage holds one workspace, and counts what it sends.
type fakeStorage struct {
	workspaceID id.Workspace
	membership  *pb.Membership
	// beforeChunk, if set, runs before each chunk is delivered, and can block or fail it.
	beforeChunk atomic.Pointer[func(context.Context, chunk.Ref) error]
	// down fails all manifest reads.
	down                      atomic.Bool
	sentBytes, sentEntryCount atomic.Int64
	chunkCallCount            atomic.Int64

	mutex  sync.Mutex
	random *rand.ChaCha8
	head   manifest.Generation
	trees  map[manifest.Generation]manifest.Tree
	chunks map[chunk.Hash][]byte
}

func newStorage() *fakeStorage {
	return &fakeStorage{
		workspaceID: id.New[id.Workspace](), random: rand.NewChaCha8([32]byte{}),
		trees: map[manifest.Generation]manifest.Tree{0: {}}, chunks: make(map[chunk.Hash][]byte),
	}
}

func getFileName(index int) string { return fmt.Sprintf("file%06d", index) }

// commit writes count files of size random bytes from firstIndex on.
func (s *fakeStorage) commit(firstIndex, count, size int) Request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var changes []manifest.Entry
	for index := firstIndex; index < firstIndex+count; index++ {
		data := make([]byte, size)
		_, _ = s.random.Read(data)
		entry := manifest.Entry{Path: getFileName(index), Kind: manifest.File, Mode: 0o644, Size: int64(size), Chunks: chunk.Split(data)}
		for position, ref := range entry.AllChunks() {
			s.chunks[ref.Hash] = data[position*chunk.MaxSize:][:ref.Size]
		}
		changes = append(changes, entry)
	}
	s.head++
	s.trees[s.head] = s.trees[s.head-1].Apply(changes)
	return Request{WorkspaceID: s.workspaceID, Generation: s.head, Digest: s.trees[s.head].PlainDigest()}
}

func (s *fakeStorage) setBeforeChunk(hook func(context.Context, chunk.Ref) error) {
	s.beforeChunk.Store(&hook)
}

func (s *fakeStorage) getChunk(hash chunk.Hash) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.chunks[hash]
}

func (s *fakeStorage) GetMembership() *pb.Membership { return s.membership }

func (s *fakeStorage) ReadManifest(_ context.Context, request *pb.ReadManifestRequest) (*pb.ManifestPage, error) {
	if s.down.Load() {
		return nil, errOutage
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	from, found := s.trees[manifest.Generation(request.GetFromGeneration())]
	if !found {
		return nil, apierror.New(apierror.NotFound, "generation %d was collected", request.GetFromGeneration())
	}
	page := &pb.ManifestPage{}
	for _, entry := range manifest.Diff(from, s.trees[manifest.Generation(request.GetToGeneration())]) {
		page.Entries = append(page.Entries, entry.ToProto())
	}
	s.sentEntryCount.Add(int64(len(page.Entries)))
	return page, nil
}

// VisitManifest sends pages of 400 entries, each twice, as a hedged read can.
func (s *fakeStorage) VisitManifest(ctx context.Context, request *pb.ReadManifestRequest, visit func(*pb.ManifestPage)) error {
	page, err := s.ReadManifest(ctx, request)
	for entries := range slices.Chunk(page.GetEntries(), 400) {
		visit(&pb.ManifestPage{Entries: entries})
		visit(&pb.ManifestPage{Entries: entries})
	}
	return err
}

func (s *fakeStorage) ReadTree(_ context.Context, request storageclient.TreeRequest) (manifest.Tree, int64, error) {
	if s.down.Load() {
		return manifest.Tree{}, 0, errOutage
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tree := s.trees[request.Generation]
	s.sentEntryCount.Add(int64(tree.Len()))
	return tree.WithKey(request.DigestKey), 0, nil
}

// addCatchUp adds what storage sends with the result of OpenMount.
func (s *fakeStorage) addCatchUp(t testing.TB, request Request, from manifest.Generation) Request {
	page, err := s.ReadManifest(t.Context(), &pb.ReadManifestRequest{FromGeneration: uint64(from), ToGeneration: uint64(request.Generation)})
	require.NoError(t, err)
	for _, entry := range page.GetEntries() {
		page.InlineChunks = append(page.InlineChunks, &pb.InlineChunk{Hash: entry.GetChunks(), Data: chunk.Encode(nil, s.getChunk(chunk.Hash(entry.GetChunks())))})
	}
	request.CatchUp, request.CatchUpFrom = page, from
	return request
}

var errOutage = apierror.New(apierror.Unavailable, "storage is down")

func (s *fakeStorage) ReadFrames(ctx context.Context, _ id.Workspace, _ uint64, refs []chunk.Ref, deliver packclient.DeliverFrameFunc) error {
	s.chunkCallCount.Add(1)
	for _, ref := range refs {
		if hook := s.beforeChunk.Load(); hook != nil && *hook != nil {
			if err := (*hook)(ctx, ref); err != nil {
				return err
			}
		}
		s.sentBytes.Add(int64(ref.Size))
		if err := deliver([]chunk.Content{{Hash: ref.Hash, Data: s.getChunk(ref.Hash)}}); err != nil {
			return err
		}
	}
	return nil
}

// LocateChunks knows no location, which leaves every read to ReadFrames.
func (s *fakeStorage) LocateChunks(
	_ context.Context, _ id.Workspace, _ uint64, refs []chunk.Ref, _ packclient.DeliverFrameFunc,
) ([]packclient.Location, error) {
	return make([]packclient.Location, len(refs)), nil
}

func (s *fakeStorage) ReadLocated(context.Context, []chunk.Ref, []packclient.Location, uint64, packclient.DeliverFrameFunc) error {
	return nil
}

func (s *fakeStorage) ReachesEveryPack(context.Context) bool { return true }

func (s *fakeStorage) WarmConnections(context.Context) {}

// gate blocks callers until it is opened.
type gate struct {
	reached, opened         context.Context
	markReached, markOpened context.CancelFunc
}

func newGate() *gate {
	g := &gate{}
	g.reached, g.markReached = context.WithCancel(context.Background())
	g.opened, g.markOpened = context.WithCancel(context.Background())
	return g
}

func (g *gate) wait(ctx context.Context, _ chunk.Ref) error {
	g.markReached()
	select {
	case <-g.opened.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *fakeStorage) findStorage(id.Workspace) (Storage, ChunkReader, error) { return s, s, nil }

func openFetcher(t testing.TB, storage *fakeStorage, config Config) *Fetcher {
	config.ListCells = func() []packclient.Cluster { return []packclient.Cluster{storage} }
	if config.FindStorage = storage.findStorage; config.Directory == "" {
		config.Directory = t.TempDir()
	}
	f, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	return f
}

// checkSegments compares a complete view, as the kernel would read it, with storage.
func checkSegments(view *View, storage *fakeStorage, request Request) error {
	if view.Tree().PlainDigest() != request.Digest {
		return fmt.Errorf("the view has digest %s, expected %s", view.Tree().PlainDigest(), request.Digest)
	}
	files := make(map[string][]byte)
	for entry := range view.Tree().All() {
		for _, ref := range entry.AllChunks() {
			path, offset, _ := view.LocateChunkFile(ref.Hash)
			if files[path] == nil {
				var err error
				if files[path], err = os.ReadFile(path); err != nil {
					return err
				}
			}
			if !bytes.Equal(storage.getChunk(ref.Hash), files[path][offset:][:ref.Size]) {
				return fmt.Errorf("%q has wrong content", entry.Path)
			}
		}
	}
	return nil
}

// mountOnce opens, checks and releases a view.
func mountOnce(ctx context.Context, f *Fetcher, storage *fakeStorage, request Request) error {
	view, err := f.OpenView(ctx, request)
	if err != nil {
		return err
	}
	defer view.Release()
	return checkSegments(view, storage, request)
}
