package workspaceapi

import (
	"context"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/proto/pb"
)

const maxChargedSend = 2 * time.Second

// watchMemory bounds the encoded generations that watches begin to send at once.
// One whose reader stalls leaves it after maxChargedSend, so that it delays no other watch, unless the heap is too full for that: mounts go first.
type watchMemory struct {
	budget      *keyedsemaphore.Shared
	isHeapSmall func(addedBytes int64) bool
}

func getWatchCapacity() int64 { return memorylimit.GetCacheBudget(4, 16<<20, math.MaxInt64) }

func newWatchMemory(capacity int64) watchMemory {
	return watchMemory{keyedsemaphore.NewShared(capacity, capacity/prefixShareDivisor), func(addedBytes int64) bool {
		return memorylimit.GetHeap().Check(memorylimit.Optional, addedBytes, storageclient.ChangesSubject) == nil
	}}
}

// admitChanges waits for the memory of an encoding of changes, which the caller releases once that is sent.
func (m watchMemory) admitChanges(ctx context.Context, changes *pb.GenerationChanges) (release func(), err error) {
	const maxUnchargedBytes, encodingFactor = 48 << 10, 3 // JSON is larger, and its buffer grows by copying.
	byteCount := encodingFactor * int64(proto.Size(changes))
	if byteCount <= maxUnchargedBytes {
		return func() {}, nil
	}
	if release, err = waitForMemory(ctx, m.budget, byteCount, "watches"); err != nil {
		return nil, err
	}
	// The encoding is in the measured heap before the reader can stall, so no reservation outlasts this check.
	releaseHeap, err := memorylimit.GetHeap().Reserve(ctx, memorylimit.Capturing, byteCount, storageclient.ChangesSubject)
	if err != nil {
		release()
		return nil, err
	}
	releaseHeap()
	releaseOnce := sync.OnceFunc(release)
	timer := time.AfterFunc(maxChargedSend, func() {
		if m.isHeapSmall(byteCount) {
			releaseOnce()
		}
	})
	return func() { timer.Stop(); releaseOnce() }, nil
}
