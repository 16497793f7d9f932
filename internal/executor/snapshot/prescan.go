package snapshot

import (
	"context"
	"time"
)

// minQuiescentAge is how long a file must be unchanged before a prescan reads it.
const minQuiescentAge = 300 * time.Millisecond

const reasonBeingWritten = "still being written"

// Prescan is a capture with CaptureOptions.SinglePass that runs on few threads, and skips the files that are open for writing or were just changed.
// It fills the stat cache, so that the next capture need not hash those files.
func (s *Scanner) Prescan(ctx context.Context, options CaptureOptions) (capture *Capture, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() { hashedBytesTotal.Add(float64(s.hashedBytes.Swap(0))) }()
	options.SinglePass = true
	err = runBackgroundWorkers(ctx, func(w *workers) (err error) {
		capture, err = s.attemptCapture(w, options)
		return err
	})
	return capture, err
}

func isQuiescent(version fileVersion) bool {
	return time.Since(time.Unix(0, version.changedNanos)).Abs() >= minQuiescentAge
}
