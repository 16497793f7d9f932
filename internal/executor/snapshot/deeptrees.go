package snapshot

import (
	"context"
	"strings"

	"golang.org/x/sync/semaphore"
)

// A recursive traversal holds a descriptor for each level, and a path can have 2,048 levels.
// This file keeps deep trees from using up the descriptors that all of an executor's calls share.

const (
	// maxParallelDepth is the depth from which a subtree is traversed by one worker.
	maxParallelDepth = 32
	// maxDeepTraversals bounds the concurrent traversals of such subtrees, for each kind of work.
	maxDeepTraversals = 2
)

// An import or a write can wait for another system, which must not stop the captures of mounts.
var (
	deepCaptures = semaphore.NewWeighted(maxDeepTraversals)
	deepImports  = semaphore.NewWeighted(maxDeepTraversals)
	deepWrites   = semaphore.NewWeighted(maxDeepTraversals)
)

// forEachChild is forEachLimited for the entries of the directory at path. A deep subtree first waits for one of slots.
func (w *workers) forEachChild(path string, slots *semaphore.Weighted, count, workerLimit int, function func(index int) error) error {
	depth := strings.Count(path, "/") + 1
	if depth >= maxParallelDepth {
		workerLimit = 1
	}
	if depth == maxParallelDepth {
		if slots.Acquire(w.ctx, 1) != nil {
			return context.Cause(w.ctx)
		}
		defer slots.Release(1)
	}
	return w.forEachLimited(count, workerLimit, function)
}
