package workspaceapi

import (
	"context"
	"math"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

const (
	// freeListBytes of each list are not counted, so that a small one never waits.
	freeListBytes = 256 << 10
	// listedEntryBytes is the memory of a decoded entry, beyond its encoding.
	listedEntryBytes = 256
)

// listMemory bounds the lists of entries and changes that calls hold until they have sent them.
type listMemory struct {
	budget *keyedsemaphore.Shared
	// A list of up to maxBytes is served, alone if it exceeds the budget.
	maxBytes int64
}

func newListMemory() *listMemory {
	capacity := memorylimit.GetBudget(4, 16<<20, 2<<30)
	return &listMemory{keyedsemaphore.NewShared(capacity, capacity/prefixShareDivisor), memorylimit.GetBudget(2, capacity, math.MaxInt64)}
}

func estimatePageBytes(page proto.Message, entryCount int) int64 {
	return int64(proto.Size(page) + entryCount*listedEntryBytes)
}

// A retainFunc charges a page of byteCount bytes. If it returns false, the reader drops the page and goes on. It is safe for concurrent use.
type retainFunc = func(byteCount int64) bool

// readList returns the result of read, whose memory stays charged until the caller calls release. After an error release does nothing.
//
// Only a read shows the size of a list, and calls that waited with a part of their memory could deadlock.
// So if the budget runs out, read only measures the rest. The call then waits for the whole, and reads again.
func readList[List any](ctx context.Context, memory *listMemory, read func(retainFunc) (List, error)) (list List, release func(), err error) {
	tenant := getTenant(ctx)
	var mutex sync.Mutex
	var releases []func()
	var byteCount int64
	isComplete := true
	releaseAll := func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, release := range releases {
			release()
		}
		releases = nil
	}
	list, err = read(func(pageBytes int64) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if byteCount += pageBytes; byteCount > freeListBytes && isComplete {
			var releasePage func()
			if releasePage, isComplete = memory.budget.TryAcquire(tenant, pageBytes); isComplete {
				releases = append(releases, releasePage)
			}
		}
		return isComplete
	})
	if err == nil && isComplete {
		return list, releaseAll, nil
	}
	list = *new(List) // The pages that were retained must not wait with the call.
	if releaseAll(); err != nil {
		return list, releaseAll, err
	} else if byteCount > memory.maxBytes {
		return list, releaseAll, apierror.New(apierror.LimitExceeded,
			"the list takes %d bytes of memory, and the server's memory limit allows %d: list a part of it", byteCount, memory.maxBytes)
	}
	if release, err = waitForMemory(ctx, memory.budget, byteCount, "large listings and differences"); err == nil {
		releases = append(releases, release)
		list, err = read(func(int64) bool { return true })
	}
	if err != nil {
		releaseAll()
	}
	return list, releaseAll, err
}
