// Package writeback turns the content of a mount into commits: it finds the
// changes, uploads and stages them, merges after a conflict, and keeps what a
// mount needs to commit again.
package writeback

import (
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

const (
	// maxUploadBytes bounds the bytes of concurrent uploads. One upload counts for at most maxPartBytes.
	maxUploadBytes = 4 * maxPartBytes
)

// getMaxMergeBytes bounds the file contents that all merges hold in memory.
func getMaxMergeBytes() int64 { return memorylimit.GetBudget(3, 0, 512<<20) }

// Writer holds what the writebacks of one executor share.
type Writer struct {
	storage     *storageclient.Client
	packs       *packclient.Client
	fetcher     *fetch.Fetcher
	session     *session.Session
	store       *mountstore.Store
	uploadBytes *semaphore.Weighted
	mergeBytes  *semaphore.Weighted
	// reservations maps the ID of each reservation that is being renewed, as a string, to it.
	reservations  sync.Map
	conflictGlobs conflictGlobs
}

// New returns a Writer.
func New(storage *storageclient.Client, packs *packclient.Client, fetcher *fetch.Fetcher, session *session.Session, store *mountstore.Store) *Writer {
	return &Writer{
		storage: storage, packs: packs, fetcher: fetcher, session: session, store: store, conflictGlobs: newConflictGlobs(),
		uploadBytes: semaphore.NewWeighted(maxUploadBytes), mergeBytes: semaphore.NewWeighted(getMaxMergeBytes()),
	}
}

// MarkUnapplied converts the error of a preparatory command, such as a pin or a stage. Whatever became
// of that command, the request that it prepared was not sent, so its outcome is known.
func MarkUnapplied(err error) error {
	if apierror.HasCode(err, apierror.OutcomeUnknown) {
		cause := strings.Replace(err.Error(), storageclient.UnknownOutcomePrefix, "", 1)
		return apierror.New(apierror.Unavailable, "storage did not answer in time, and nothing was changed: %s", cause)
	}
	return err
}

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
