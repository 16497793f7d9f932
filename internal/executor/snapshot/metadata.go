package snapshot

import (
	"context"
	"sync"

	"github.com/quillfern/snapws/internal/format/chunk"
)

// MaxScannedSize is the size that ScanMetadata may give a larger file, since an entry needs memory for each chunk.
const MaxScannedSize = chunk.MaxSize

// ScanMetadata returns what the captured directory holds now, with the paths that CaptureOptions.Exclude left out.
// It reads no file, so the chunk hashes of the result mean nothing, and it is not atomic. The result needs no Close, and is valid until c's.
func (c *Capture) ScanMetadata(ctx context.Context) (scan *Capture, err error) {
	s := c.scanner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	scan = &Capture{BaseDirectories: c.BaseDirectories, scanner: s, directory: c.directory, views: new(sync.Map)}
	err = runWorkers(ctx, s.caller, func(w *workers) (err error) {
		if scan.root, _, err = s.walk(w, CaptureOptions{SinglePass: true, isMetadataScan: true}, nil, -1); err == nil {
			r := &resolver{workers: w, base: s.baseTree, previousTree: s.previousTree, isMetadataScan: true}
			scan.Tree, err = r.resolveRoot(scan.root, s.previousRoot)
		}
		return err
	})
	return scan, err
}
