package fetch

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// The cache, the layers and the peers know a fork under the ID of its root. Storage resolves manifests and chunks in the fork itself.

const (
	maxKnownForks    = 1 << 14
	newestGeneration = ^manifest.Generation(0)
)

func (r *Request) getCacheID() id.Workspace { return cmp.Or(r.RootID, r.WorkspaceID) }

func (r *Request) getKey() cache.TreeKey {
	if r.RootID.IsZero() {
		return cache.TreeKey{Generation: r.Generation}
	}
	return cache.TreeKey{ForkID: r.WorkspaceID, Generation: r.Generation}
}

func (f *Fetcher) acquireRoot(request Request) (*workspace, error) {
	if !request.RootID.IsZero() {
		f.rootIDs.Add(request.WorkspaceID, request.RootID)
	}
	return f.acquire(request.getCacheID())
}

// newKnownRequest names the newest generation of a workspace. A fork that was not used recently is taken for a root, which only loses a cache hit.
func (f *Fetcher) newKnownRequest(workspaceID id.Workspace) *Request {
	rootID, _ := f.rootIDs.Get(workspaceID)
	return &Request{WorkspaceID: workspaceID, RootID: rootID, Generation: newestGeneration}
}

// readFromMembers reads refs from storage. Forks share segments and downloads, so refs may have chunks that from lacks,
// or it may have been erased. Each of those is then read in a workspace whose pinned manifest has it.
func (w *workspace) readFromMembers(ctx context.Context, from origin, refs []chunk.Ref, deliver packclient.DeliverFrameFunc) error {
	packs := w.packs
	err := packs.ReadFrames(ctx, from.workspaceID, from.minIndex, refs, deliver)
	if !apierror.HasCode(err, apierror.NotFound) {
		return err
	}
	keys := w.ListPinnedKeys()
	if !slices.ContainsFunc(keys, func(key cache.TreeKey) bool { return cmp.Or(key.ForkID, w.ID()) != from.workspaceID }) {
		return err
	}
	var mutex sync.Mutex
	missing := make(map[chunk.Hash]chunk.Ref, len(refs))
	for _, ref := range w.selectMissing(refs) {
		missing[ref.Hash] = ref
	}
	// searched has no missing chunk, so only the difference from it is searched.
	var searched manifest.Tree
	for _, key := range keys {
		tree, isCached := w.GetTree(key)
		selected := selectRefs(missing, searched, tree, !isCached)
		if len(selected) == 0 {
			searched = tree
			continue
		}
		switch memberErr := packs.ReadFrames(ctx, cmp.Or(key.ForkID, w.ID()), w.minIndex.Load(), selected, func(chunks []chunk.Content) error {
			mutex.Lock()
			for _, content := range chunks {
				delete(missing, content.Hash)
			}
			mutex.Unlock()
			return deliver(chunks)
		}); {
		case memberErr == nil:
			searched = tree
		case !apierror.HasCode(memberErr, apierror.NotFound):
			return memberErr
		}
	}
	if len(missing) > 0 {
		return err
	}
	return nil
}

// selectRefs returns the chunks of refs that are in an entry in which tree differs from searched, or with selectsAll every one.
func selectRefs(refs map[chunk.Hash]chunk.Ref, searched, tree manifest.Tree, selectsAll bool) []chunk.Ref {
	if selectsAll || len(refs) == 0 {
		return slices.Collect(maps.Values(refs))
	}
	selected := map[chunk.Hash]chunk.Ref{}
	for _, entry := range manifest.Diff(searched, tree) {
		for _, hash := range entry.Chunks {
			if ref, found := refs[hash]; found {
				selected[hash] = ref
			}
		}
	}
	return slices.Collect(maps.Values(selected))
}

// locateFork lists the holders of a fork, and then with generation 0 the executors that hold only its root or other forks of that.
func (f *Fetcher) locateFork(ctx context.Context, forkID, rootID id.Workspace) ([]*pb.ExecutorLocation, error) {
	var locations, relatives []*pb.ExecutorLocation
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) { locations, err = f.network.Locate(ctx, forkID); return err })
	group.Go(func() (err error) { relatives, err = f.network.Locate(ctx, rootID); return err })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for _, location := range locations {
		isListed[location.GetName()] = true
	}
	for _, relative := range relatives {
		if !isListed[relative.GetName()] {
			relative.Generation, relative.Complete = 0, false
			locations = append(locations, relative)
		}
	}
	return locations, nil
}
