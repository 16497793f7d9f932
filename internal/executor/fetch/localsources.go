package fetch

import (
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

// A download first copies the chunks that other cached workspaces have. Each workspace keeps its own copy, so eviction and purges
// are unaffected. The speed of a read tells a run whether a source has the content, so Sharing bounds the sources. See journal/cache-sharing.md.
const (
	// maxKnownSources bounds the workspaces whose names the Fetcher remembers, and maxSourceCount those that one download searches.
	maxKnownSources, maxSourceCount = 4096, 4
	copyConcurrency                 = 2
	// maxCandidateCount bounds the workspaces that one download probes for its sampleLength chunks.
	maxCandidateCount, sampleLength = 256, 64
	// A search takes as long as downloading minSearchedBytes, and loading a workspace as long as minLoadingBytes.
	minSearchedBytes, minLoadingBytes = 128 << 10, 2 << 20
)

// Sharing says which workspaces a download may copy chunks from.
type Sharing string

// The values of Sharing. The zero value is ShareNamespace.
const (
	ShareNone Sharing = "none"
	// ShareNamespace selects the workspaces whose names are equal up to the last slash, so that a token's prefix covers all or none of them.
	ShareNamespace Sharing = "namespace"
	ShareAll       Sharing = "all"
)

var sharedBytes = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "snapws_cache_shared_bytes_total", Help: "Bytes that downloads copied from other cached workspaces.",
})

// getScope returns a key that is equal for the workspaces that may share, or "" if name shares with none.
func (s Sharing) getScope(name string) string {
	switch s {
	case ShareAll:
		return "/"
	case ShareNone:
		return ""
	}
	return name[:strings.LastIndexByte(name, '/')+1]
}

// localSource is a workspace that was opened since the Fetcher's start.
type localSource struct {
	scope           string
	cacheID, forkID id.Workspace
}

func (f *Fetcher) recordLocalSource(request Request) {
	if scope := f.config.Sharing.getScope(request.Name); scope != "" {
		f.localSources.Add(request.WorkspaceID, localSource{scope, request.getCacheID(), request.getKey().ForkID})
	}
}

// sourceCandidate is a loaded localSource. Bit i of sampleMask is set if it has chunk i of the download's sample.
type sourceCandidate struct {
	localSource
	sampleMask uint64
}

// listLocalSources returns the workspaces of the download's scope to search, at most one for each other cache.Workspace.
// Those that are loaded are chosen by a sample of their chunks. The most recent of the others take the remaining positions.
func (d *download) listLocalSources() []localSource {
	f := d.workspace.fetcher
	if d.scope == "" || d.totalBytes < minSearchedBytes {
		return nil
	}
	var candidates []sourceCandidate
	var unloaded []localSource
	sample, isListed := d.sampleChunks(), map[id.Workspace]bool{d.workspace.ID(): true}
	for _, source := range slices.Backward(f.localSources.Values()) {
		if source.scope != d.scope || isListed[source.cacheID] {
			continue
		}
		isListed[source.cacheID] = true
		if cached := f.cache.AcquireIfLoaded(source.cacheID); cached != nil {
			candidates = append(candidates, sourceCandidate{source, probeChunks(cached, sample)})
			cached.ReleaseUnused()
		} else if d.totalBytes >= minLoadingBytes && f.cache.HasWorkspace(source.cacheID) {
			unloaded = append(unloaded, source)
		}
		if len(isListed) > maxCandidateCount {
			break
		}
	}
	sources, coveredMask := selectCoveringSources(candidates)
	if coveredMask != math.MaxUint64 {
		sources = append(sources, unloaded[:min(len(unloaded), maxSourceCount-len(sources))]...)
	}
	return sources
}

// sampleChunks returns the chunks at evenly spaced byte offsets of the download.
func (d *download) sampleChunks() (sample [sampleLength]chunk.Hash) {
	count, end := 0, int64(0)
	for _, ref := range d.refs {
		for end += int64(ref.Size); count < sampleLength && int64(2*count+1)*d.totalBytes < 2*sampleLength*end; count++ {
			sample[count] = ref.Hash
		}
	}
	return sample
}

func probeChunks(cached *cache.Workspace, sample [sampleLength]chunk.Hash) (mask uint64) {
	for index, hash := range sample {
		if cached.HasChunk(hash) {
			mask |= 1 << index
		}
	}
	return mask
}

// selectCoveringSources repeatedly takes the candidate that adds the most of the sample.
func selectCoveringSources(candidates []sourceCandidate) (sources []localSource, coveredMask uint64) {
	countAdded := func(c sourceCandidate) int { return bits.OnesCount64(c.sampleMask &^ coveredMask) }
	for len(candidates) > 0 && len(sources) < maxSourceCount {
		best := slices.MaxFunc(candidates, func(a, b sourceCandidate) int { return countAdded(a) - countAdded(b) })
		if countAdded(best) == 0 {
			break
		}
		sources, coveredMask = append(sources, best.localSource), coveredMask|best.sampleMask
	}
	return sources, coveredMask
}

// startLocalCopies returns once the chunks that local sources have are claimed. They are copied while the rest is downloaded.
func (d *download) startLocalCopies() {
	var searches sync.WaitGroup
	for _, source := range d.listLocalSources() {
		searches.Go(func() {
			cached, err := d.workspace.fetcher.cache.Acquire(source.cacheID)
			if err != nil {
				return // The chunks are downloaded instead.
			}
			positions := d.claimCachedChunks(cached, source.forkID)
			d.tasks.Go(func() {
				d.copyChunks(cached, positions)
				cached.ReleaseUnused()
				d.mutex.Lock()
				defer d.mutex.Unlock()
				d.releaseClaims(positions)
				d.missCount--
				d.wake()
			})
		})
	}
	searches.Wait()
}

// claimCachedChunks counts as a miss. It searches only the newest manifest of forkID, because cached also has forks of other scopes.
func (d *download) claimCachedChunks(cached *cache.Workspace, forkID id.Workspace) (positions []int32) {
	if key := cached.GetNearestKey(cache.TreeKey{ForkID: forkID, Generation: newestGeneration}); key.ForkID == forkID {
		tree, _ := cached.GetTree(key) // The empty tree has no chunks.
		required := d.getPositions()
		for entry := range tree.All() {
			for _, hash := range entry.Chunks {
				if position, found := required.Get(hash); found && cached.HasChunk(hash) {
					positions = append(positions, position)
				}
			}
		}
	}
	slices.Sort(positions)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.missCount++
	positions = slices.DeleteFunc(slices.Compact(positions), func(position int32) bool { return d.claims[position] != unclaimed })
	for _, position := range positions {
		d.claims[position] = claimedByBatch
	}
	return positions
}

// copyChunks skips the chunks that cached cannot verify.
func (d *download) copyChunks(cached *cache.Workspace, positions []int32) {
	group, ctx := errgroup.WithContext(d.ctx)
	group.SetLimit(copyConcurrency)
	for len(positions) > 0 && ctx.Err() == nil {
		count, byteCount := 0, 0
		for ; count < len(positions) && byteCount < batchBytes; count++ {
			byteCount += d.refs[positions[count]].Size
		}
		batch := positions[:count]
		positions = positions[count:]
		group.Go(func() error {
			buffer := pool.Get(byteCount)
			defer pool.Put(buffer)
			chunks, free := make([]chunk.Content, 0, len(batch)), buffer
			for _, position := range batch {
				ref := d.refs[position]
				if data, err := cached.ReadChunk(ref.Hash, free[:0:ref.Size]); err == nil {
					chunks, free = append(chunks, chunk.Content{Hash: ref.Hash, Data: data}), free[ref.Size:]
				}
			}
			sharedBytes.Add(float64(len(buffer) - len(free)))
			return d.deliver(chunks)
		})
	}
	_ = group.Wait() // deliver has recorded its error.
}
