package executor

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// startInodeCount is enough for one start. The reserve lasts for several, in case a run takes what each leaves.
	startInodeCount      = 48
	reservedInodeCount   = 3 * startInodeCount
	inodeReserveInterval = 5 * time.Second
)

// An inodeReserve is the path of a directory of empty directories. Deleting them lets the executor start and
// remove mounts after a run without a size limit, or another program, has used up the file system's inodes.
type inodeReserve string

// countFreeInodes returns false for a file system that does not limit inodes.
func (r inodeReserve) countFreeInodes() (uint64, bool) {
	var status unix.Statfs_t
	err := unix.Statfs(filepath.Dir(string(r)), &status)
	return status.Ffree, err == nil && status.Files > 0
}

// releaseIfNeeded frees startInodeCount inodes if fewer are free.
func (r inodeReserve) releaseIfNeeded() {
	if freeCount, isLimited := r.countFreeInodes(); !isLimited || freeCount >= startInodeCount {
		return
	}
	entries, _ := os.ReadDir(string(r)) // There may be no reserve yet.
	slog.Error("the file system has no free inodes; using the reserved ones", "path", string(r), "reserved_count", len(entries))
	for _, entry := range entries[:min(len(entries), startInodeCount)] {
		_ = os.Remove(filepath.Join(string(r), entry.Name())) // Any that remains can serve the next start.
	}
}

// refill completes the reserve while inodes are plentiful. The next call repeats what fails.
func (r inodeReserve) refill() {
	if freeCount, isLimited := r.countFreeInodes(); !isLimited || freeCount < 2*reservedInodeCount {
		return
	}
	if entries, _ := os.ReadDir(string(r)); len(entries) < reservedInodeCount {
		for index := range reservedInodeCount {
			_ = os.MkdirAll(filepath.Join(string(r), strconv.Itoa(index)), 0o700)
		}
	}
}

// maintain refills the reserve until ctx ends, and releases it while a write of the mount store is waiting.
func (r inodeReserve) maintain(ctx context.Context, isWaiting func() bool) {
	for ticks := time.Tick(inodeReserveInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if isWaiting() {
			r.releaseIfNeeded()
		} else {
			r.refill()
		}
	}
}
