package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/packclient"
	"github.com/quillfern/snapws/proto/pb"
)

// maxInlineBytes bounds the chunks that come with a difference, which saves a round trip.
const maxInlineBytes = 256 << 10

// inlineBatchBytes bounds the decoded inline chunks that wait for one write.
const inlineBatchBytes = 1 << 20

var (
	errDigestMismatch = errors.New("the manifest does not match its digest")

	storageChunkBytes    = packclient.FetchBytes.WithLabelValues("storage")
	storageManifestBytes = peer.ManifestBytes.WithLabelValues("storage")
)

// ReadTree returns a generation's manifest, checked against request.Digest. It fetches no chunks.
func (f *Fetcher) ReadTree(ctx context.Context, request Request) (manifest.Tree, error) {
	w, err := f.acquire(request.WorkspaceID)
	if err != nil {
		return manifest.Tree{}, err
	}
	defer w.release()
	return (&operation{workspace: w, request: request}).resolveTree(ctx)
}

// operation is one call's work on a workspace.
type operation struct {
	*workspace
	request Request
	// needsChunks is false if only the manifest is needed.
	needsChunks bool
	// shared is set if the manifest was requested from peers. They then expect the chunks too.
	shared *peer.Download
	// earlyDownloads began while the manifest was arriving. The call is one waiter of each.
	earlyDownloads    []*download
	earlyAttemptCount int
}

func (o *operation) getCachedTree() (manifest.Tree, bool) {
	tree, found := o.GetTree(o.request.Generation)
	return tree, found && tree.Digest() == o.request.Digest
}

// resolveTree returns the requested manifest from the cheapest source, and caches it.
func (o *operation) resolveTree(ctx context.Context) (manifest.Tree, error) {
	request := o.request
	countPage(request.CatchUp)
	if tree, found := o.getCachedTree(); found {
		o.storeInlineChunks(request.CatchUp)
		return tree, nil
	}
	if base, found := o.GetTree(request.CatchUpFrom); request.CatchUp != nil && (found || request.CatchUpFrom == 0) {
		if tree, err := o.applyPage(base, request.CatchUp); err == nil && o.acceptTree(tree) == nil {
			return tree, nil
		}
	}

	// One call at a time uses the network, so that the others find a manifest near theirs.
	select {
	case o.manifestSlot <- struct{}{}:
		defer func() { <-o.manifestSlot }()
	case <-ctx.Done():
		return manifest.Tree{}, ctx.Err()
	}
	if tree, found := o.getCachedTree(); found {
		return tree, nil
	}
	baseGeneration, base := o.GetNearestTree(request.Generation)
	// Storage sends a catch-up unless the difference is large.
	isLarge := baseGeneration == 0 || request.CatchUp == nil && baseGeneration == request.CatchUpFrom
	if isLarge && o.needsChunks {
		o.shared = o.fetcher.network.StartDownload(ctx, o.Workspace, request.Generation, max(0, request.TotalBytes-base.TotalBytes()))
		defer o.shared.MarkManifestResolved()
		baseGeneration, base = o.readFromPeers(ctx, baseGeneration, base)
		if tree, found := o.getCachedTree(); found {
			return tree, nil
		}
	}
	if baseGeneration != 0 && baseGeneration != request.Generation {
		tree, err := o.readFromStorage(ctx, baseGeneration, base)
		if !errors.Is(err, errDigestMismatch) && !apierror.HasCode(err, apierror.NotFound) {
			return tree, err
		}
		slog.Info("fetching a whole manifest", "workspace", o.ID(), "cached_generation", baseGeneration, "cause", err)
	}
	tree, err := o.readFromStorage(ctx, 0, manifest.Tree{})
	if errors.Is(err, errDigestMismatch) {
		err = apierror.New(apierror.Unavailable, "%w", err)
	}
	return tree, err
}

// readFromPeers returns a base that is nearer to the requested generation, if a peer has one.
// Only the requested generation can be checked, so no other is cached.
func (o *operation) readFromPeers(ctx context.Context, generation manifest.Generation, tree manifest.Tree) (manifest.Generation, manifest.Tree) {
	o.shared.ReadManifest(ctx, generation, o.request.Generation, func(sentGeneration manifest.Generation, page *pb.ManifestPage) error {
		changes, err := parseEntries(page.GetEntries())
		if err != nil {
			return err
		}
		sent := tree.Apply(changes)
		// The digest is a sum, which detects accidents but is not hard to forge.
		if err := sent.ValidateSince(tree); err != nil {
			return err
		}
		if sentGeneration == o.request.Generation {
			if err := o.acceptTree(sent); err != nil {
				return err
			}
		}
		generation, tree = sentGeneration, sent
		return nil
	})
	return generation, tree
}

func (o *operation) readFromStorage(ctx context.Context, baseGeneration manifest.Generation, base manifest.Tree) (manifest.Tree, error) {
	request := &pb.ReadManifestRequest{
		MinIndex: o.request.MinIndex, WorkspaceId: o.ID().Bytes(), FromGeneration: uint64(baseGeneration), ToGeneration: uint64(o.request.Generation),
	}
	// Storage looks up each chunk to find the inline ones, which only delays a whole manifest that needs packs anyway.
	if o.needsChunks && (baseGeneration != 0 || o.request.TotalBytes <= maxInlineBytes) {
		request.MaxInlineBytes = maxInlineBytes
	}
	// Each page is applied while storage reads the next. Applying an entry twice changes nothing.
	var mutex sync.Mutex
	tree, isDone, startsEarly := base, false, baseGeneration == 0 && o.canStartEarly()
	var pageErr error
	err := o.fetcher.config.Storage.VisitManifest(ctx, request, func(page *pb.ManifestPage) {
		countPage(page)
		mutex.Lock()
		defer mutex.Unlock()
		if isDone || pageErr != nil {
			return
		}
		if tree, pageErr = o.applyPage(tree, page); pageErr == nil && startsEarly {
			o.startEarlyDownload(tree)
		}
	})
	mutex.Lock()
	defer mutex.Unlock()
	if isDone = true; cmp.Or(err, pageErr) != nil {
		return manifest.Tree{}, fmt.Errorf("read the manifest of generation %d: %w", o.request.Generation, cmp.Or(err, pageErr))
	}
	return tree, o.acceptTree(tree)
}

func countPage(page *pb.ManifestPage) {
	inlineBytes := 0
	for _, inline := range page.GetInlineChunks() {
		inlineBytes += len(inline.GetData())
	}
	storageChunkBytes.Add(float64(inlineBytes))
	storageManifestBytes.Add(float64(proto.Size(page) - inlineBytes))
}

func parseEntries(messages []*pb.Entry) (entries []manifest.Entry, err error) {
	entries = make([]manifest.Entry, len(messages))
	for index, message := range messages {
		if entries[index], err = manifest.FromProto(message); err != nil {
			return nil, fmt.Errorf("%w: %v", errDigestMismatch, err.Error())
		}
	}
	return entries, nil
}

// applyPage applies a page from storage to base. Its chunks are cached before the
// tree is, so that a concurrent call that finds the tree does not fetch them.
func (o *operation) applyPage(base manifest.Tree, page *pb.ManifestPage) (manifest.Tree, error) {
	changes, err := parseEntries(page.GetEntries())
	if err != nil {
		return manifest.Tree{}, err
	}
	o.storeInlineChunks(page)
	return base.Apply(changes), nil
}

// acceptTree caches the requested manifest, if tree is that.
func (o *operation) acceptTree(tree manifest.Tree) error {
	if tree.Digest() != o.request.Digest {
		return fmt.Errorf("%w: generation %d has %s, expected %s", errDigestMismatch, o.request.Generation, tree.Digest(), o.request.Digest)
	}
	o.PutTree(o.request.Generation, tree)
	return nil
}

// storeInlineChunks ignores failures: a download then fetches the chunk, or reports the cause.
func (o *operation) storeInlineChunks(page *pb.ManifestPage) {
	var chunks []chunk.Content
	byteCount := 0
	for _, inline := range page.GetInlineChunks() {
		if len(inline.GetHash()) == chunk.HashSize && o.HasChunk(chunk.Hash(inline.GetHash())) {
			continue
		}
		if hash, data, err := chunk.DecodeVerified(inline.GetHash(), inline.GetData()); err == nil && len(data) > 0 {
			chunks, byteCount = append(chunks, chunk.Content{Hash: hash, Data: data}), byteCount+len(data)
		}
		if byteCount >= inlineBatchBytes {
			_ = putChunks(o.Workspace, chunks...)
			chunks, byteCount = chunks[:0], 0
		}
	}
	if len(chunks) > 0 {
		_ = putChunks(o.Workspace, chunks...)
	}
}
