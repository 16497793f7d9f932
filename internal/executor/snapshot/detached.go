package snapshot

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// The reasons for which an entry is saved without some of its properties.
const (
	ReasonACL        = "saved without its ACL"
	ReasonAttributes = "saved without its extended attributes"
	ReasonHardLink   = "hard link saved as a separate file"
)

// NewCapture returns the capture of content that is in no directory. None of its directories counts as replaced.
func NewCapture(tree manifest.Tree, skipped []Skipped, read ChunkReader) *Capture {
	return &Capture{Tree: tree, Skipped: skipped, scanner: &Scanner{}, root: &node{}, views: new(sync.Map), read: read}
}

// ConvertTime returns the nearest modification time that an entry can have, and the reason to report if that is not modified.
func ConvertTime(modified time.Time) (nanos int64, reason string) {
	if nanos = convertToNanos(unix.Timespec{Sec: modified.Unix(), Nsec: int64(modified.Nanosecond())}); isSaturated(nanos) {
		reason = reasonTimeRange
	}
	return nanos, reason
}
