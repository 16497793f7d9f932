package packstore

import "golang.org/x/sync/semaphore"

// SetLargeUploadLimit must be called before the first upload.
func (s *Store) SetLargeUploadLimit(limit int64) {
	s.admission.largeUploads.limit, s.admission.largeUploads.slots = limit, semaphore.NewWeighted(limit)
}
