package fetch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// maxInlineBytes bounds the chunks that come with a difference, which saves a round trip.
const maxInlineBytes = 256 << 10

// maxInlineEntries is the size from which packed parts save more than that round trip.
const maxInlineEntries = 4096

// inlineBatchBytes bounds the decoded inline chunks that wait for one write.
const inlineBatchBytes = 1 << 20

var (
	errDigestMismatch = errors.New("the manifest does not match its digest")

	storageChunkBytes = packclient.FetchBytes.WithLabelValues("storage")
)

// ReadTree returns a generation's manifest, checked against request.Digest. It fetches no chunks.
func (f *Fetcher) ReadTree(ctx context.Context, request Request) (tree manifest.Tree, err error) {
	load, err := f.beginLoad(ctx, request, minTreeBytesPerEntry)
	if err != nil {
		return tree, err
	}
	defer func() { err = load.finish(err) }()
	w, err := f.acquireRoot(request)
	if err != nil {
		return tree, err
	}
	defer w.release()
	return (&operation{workspace: w, request: request}).resolveTree(load.ctx)
}

func (o *operation) getCachedTree() (manifest.Tree, bool) {
	tree, found := o.GetKeyedTree(o.request.getKey(), o.request.DigestKey)
	if found && o.request.checkTree(tree) == nil {
		return tree, true
	}
	// A new fork equals its parent. A run can forge a plain digest, so only a keyed one identifies another workspace's manifest.
	if key, found := o.FindKey(o.request.Digest); found && o.request.DigestKey != nil && len(o.request.KeyedDigest) > 0 {
		tree, _ = o.GetKeyedTree(key, o.request.DigestKey)
		return tree, o.acceptTree(tree) == nil
	}
	return tree, false
}

func (r *Request) checkTree(tree manifest.Tree) error {
	if digest := tree.PlainDigest(); digest != r.Digest {
		return fmt.Errorf("%w: generation %d has %s, expected %s", errDigestMismatch, r.Generation, digest, r.Digest)
	}
	if r.DigestKey == nil || len(r.KeyedDigest) == 0 {
		return nil
	}
	if digest := tree.ComputeKeyedDigest(r.DigestKey); !bytes.Equal(digest[:], r.KeyedDigest) {
		return fmt.Errorf("%w: generation %d has keyed digest %s, expected %x", errDigestMismatch, r.Generation, digest, r.KeyedDigest)
	}
	return nil
}

// resolveTree is loadTree, but refuses a manifest with an entry that no mount could show, unless the request accepts that.
func (o *operation) resolveTree(ctx context.Context) (manifest.Tree, error) {
	nearest, _ := o.GetTree(o.GetNearestKey(o.request.getKey()))
	tree, err := o.loadTree(ctx)
	if err != nil {
		return tree, err
	}
	return tree, o.request.checkOrphans(tree.Validate(nearest))
}

// checkOrphans returns the error of the request for a manifest whose validation gave validationErr.
func (r *Request) checkOrphans(validationErr error) error {
	if validationErr == nil || r.AcceptsOrphans {
		return nil
	}
	return apierror.New(apierror.BaseDamaged,
		"generation %d is invalid: %s; nothing is lost: `snapws restore WORKSPACE %d` commits its content, with the missing directories, as the newest generation",
		r.Generation, apierror.From(validationErr).Message, r.Generation)
}

// loadTree returns the requested manifest from the cheapest source, and caches it.
func (o *operation) loadTree(ctx context.Context) (manifest.Tree, error) {
	progress.From(ctx).Enter(progress.PhaseManifest)
	request := o.request
	o.countPage(request.CatchUp)
	if tree, found := o.getCachedTree(); found {
		o.storeInlineChunks(request.CatchUp)
		return tree, nil
	}
	catchUpKey := cache.TreeKey{ForkID: request.getKey().ForkID, Generation: request.CatchUpFrom}
	if base, found := o.GetKeyedTree(catchUpKey, request.DigestKey); request.CatchUp != nil && (found || request.CatchUpFrom == 0) {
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
	// Storage may have erased the fork that was used last, and still have the root.
	for _, baseKey := range slices.Compact([]cache.TreeKey{o.GetNearestKey(request.getKey()), o.GetNearestKey(cache.TreeKey{Generation: newestGeneration})}) {
		base, found := o.GetKeyedTree(baseKey, request.DigestKey)
		if !found || baseKey == request.getKey() {
			break
		}
		tree, err := o.readFromStorage(ctx, baseKey, base)
		if !errors.Is(err, errDigestMismatch) && !apierror.HasCode(err, apierror.NotFound) {
			return tree, err
		}
		slog.Info("cannot update a cached manifest", "workspace", request.WorkspaceID, "cached_generation", baseKey.Generation, "cause", err)
		if baseKey.ForkID.IsZero() {
			break
		}
	}
	tree, err := o.readWholeTree(ctx)
	if errors.Is(err, errDigestMismatch) {
		err = apierror.New(apierror.Unavailable, "%w", err)
	}
	return tree, err
}

// readWholeTree reads the manifest in packed parts, unless storage is from before format version 2 or can send all the content with it.
func (o *operation) readWholeTree(ctx context.Context) (manifest.Tree, error) {
	request := o.request
	if request.DigestKey == nil || o.needsChunks && request.TotalBytes <= maxInlineBytes && request.EntryCount <= maxInlineEntries {
		return o.readFromStorage(ctx, cache.TreeKey{}, manifest.Tree{}.WithKey(request.DigestKey))
	}
	if devices := o.fetcher.config.Devices; devices != nil && request.OnDemand && request.TotalBytes >= cache.MinPlannedBytes {
		o.fetcher.startTask(func() { _, _ = devices.Connect() }) // The server starts meanwhile. The mount's own call reports a failure.
	}
	tree, receivedBytes, err := o.storage.ReadTree(ctx, storageclient.TreeRequest{
		WorkspaceID: request.WorkspaceID, Generation: request.Generation, MinIndex: request.MinIndex, EntryCount: request.EntryCount, DigestKey: request.DigestKey,
	})
	o.usage.manifestBytes.Add(receivedBytes)
	if storageManifestBytes.Add(float64(receivedBytes)); err != nil {
		return manifest.Tree{}, fmt.Errorf("read the manifest of generation %d: %w", request.Generation, err)
	}
	return tree, o.acceptTree(tree)
}

func (o *operation) readFromStorage(ctx context.Context, baseKey cache.TreeKey, base manifest.Tree) (manifest.Tree, error) {
	request := &pb.ReadManifestRequest{
		MinIndex: o.request.MinIndex, WorkspaceId: o.request.WorkspaceID.Bytes(),
		FromGeneration: uint64(baseKey.Generation), ToGeneration: uint64(o.request.Generation),
	}
	if baseKey.Generation != 0 && baseKey.ForkID != o.request.getKey().ForkID {
		request.FromWorkspaceId = cmp.Or(baseKey.ForkID, o.ID()).Bytes()
	}
	// Storage looks up each chunk to find the inline ones, which only delays a whole manifest that needs packs anyway.
	if o.needsChunks && (baseKey.Generation != 0 || o.request.TotalBytes <= maxInlineBytes) {
		request.MaxInlineBytes = maxInlineBytes
	}
	// Each page is applied while storage reads the next. Applying an entry twice changes nothing.
	var mutex sync.Mutex
	tree, isDone := base, false
	var pageErr error
	err := o.storage.VisitManifest(ctx, request, func(page *pb.ManifestPage) {
		o.countPage(page)
		mutex.Lock()
		defer mutex.Unlock()
		if isDone || pageErr != nil {
			return
		}
		tree, pageErr = o.applyPage(tree, page)
	})
	mutex.Lock()
	defer mutex.Unlock()
	if isDone = true; cmp.Or(err, pageErr) != nil {
		return manifest.Tree{}, fmt.Errorf("read the manifest of generation %d: %w", o.request.Generation, cmp.Or(err, pageErr))
	}
	return tree, o.acceptTree(tree)
}

func (w *workspace) countPage(page *pb.ManifestPage) {
	inlineBytes := 0
	for _, inline := range page.GetInlineChunks() {
		inlineBytes += len(inline.GetData())
	}
	storageChunkBytes.Add(float64(inlineBytes))
	manifestBytes := proto.Size(page) - inlineBytes
	storageManifestBytes.Add(float64(manifestBytes))
	w.usage.manifestBytes.Add(int64(manifestBytes))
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
	if err := o.request.checkTree(tree); err != nil {
		return err
	}
	_ = o.PutTree(o.request.getKey(), tree) // Only a view needs it in the cache, and calls storeTree.
	return nil
}

// storeTree fails with no_space if the cache has no room for the requested manifest.
func (o *operation) storeTree(tree manifest.Tree) error {
	err := o.PutTree(o.request.getKey(), tree)
	if err != nil && o.fetcher.stopOrphanedCompletions() {
		err = o.PutTree(o.request.getKey(), tree)
	}
	if err != nil && o.Reclaim() {
		err = o.PutTree(o.request.getKey(), tree)
	}
	return err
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
			o.usage.storageBytes.Add(int64(len(data)))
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
