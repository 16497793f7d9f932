// Package writeback turns the content of a mount into commits: it finds the
// changes, uploads and stages them, merges after a conflict, and keeps what a
// mount needs to commit again.
package writeback

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/diskmonitor"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

// getMaxMergeBytes bounds the file contents that all merges hold in memory.
func getMaxMergeBytes() int64 { return memorylimit.GetBudget(3, 0, 512<<20) }

// Writer holds what the writebacks of one executor share in one cell.
type Writer struct {
	cell       int
	cells      Cells
	storage    Storage
	packs      Packs
	session    Session
	store      Store
	disk       *diskmonitor.Monitor
	uploads    *upload.Client
	mergeBytes *semaphore.Weighted
	// reservations maps the ID of each reservation that is being renewed, as a string, to it.
	reservations  sync.Map
	conflictGlobs conflictGlobs
}

// New returns a Writer.
func New(storage Storage, packs Packs, fetcher upload.Fetcher, session Session, store Store) *Writer {
	return &Writer{
		storage: storage, packs: packs, session: session, store: store, disk: &diskmonitor.Monitor{}, conflictGlobs: newConflictGlobs(),
		uploads: upload.NewClient(storage, packs, fetcher, session), mergeBytes: semaphore.NewWeighted(getMaxMergeBytes()),
	}
}

// GetDiskMonitor returns the monitor whose conditions end reservations. They are never set unless the caller runs it.
func (w *Writer) GetDiskMonitor() *diskmonitor.Monitor { return w.disk }

// isExpiry reports whether storage refused a command only for its age, so that a new one can succeed.
func isExpiry(err error) bool {
	return apierror.HasCode(err, apierror.RequestExpired) || apierror.HasCode(err, apierror.UploadExpired)
}

// maxExpiryCount bounds how often one request starts again after isExpiry.
const maxExpiryCount = 4

// retryExpired repeats attempt after isExpiry.
func retryExpired[T any](attempt func() (T, error)) (T, error) {
	for count := 1; ; count++ {
		result, err := attempt()
		if !isExpiry(err) {
			return result, err
		}
		if count == maxExpiryCount {
			return result, apierror.New(apierror.Unavailable, "the request or its upload expired %d times: %w", count, err)
		}
	}
}
