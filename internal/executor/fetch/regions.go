package fetch

import "github.com/quillfern/snapws/internal/format/manifest"

// A search often skips directories that have most of a workspace, such as its dependencies. So a scan makes only the regions urgent that it has entered.
// A region is a directory with at least one in regionDivisor batches, less the regions in it. See journal/bulk-transfer.md.
const (
	regionDivisor, minRegionLength = 8, 8
	// A scan enters a region with misses in entryBatchCount of its batches. One may only border on what it reads.
	entryBatchCount = 2
	// The whole download is urgent once one in wholeScanDivisor batches is in an entered region.
	wholeScanDivisor = 4
	// So are the batches within scanRadius of a miss. beyondScanPriority is added to the distance of those that are not urgent.
	scanRadius, beyondScanPriority = 4, backgroundPriority / 8
)

type region struct {
	batchCount int
	// missedBatches has the indexes of up to entryBatchCount batches.
	missedBatches map[int]struct{}
}

func (r *region) isEntered() bool { return len(r.missedBatches) >= entryBatchCount }

// scanRegions records where scans have read.
type scanRegions struct {
	// getTree returns the manifest that names the download's chunks.
	getTree func() manifest.Tree
	// regions has that of each batch. It is nil until a scan starts.
	regions []*region
	// enteredCount is the number of batches in entered regions.
	enteredCount int
}

func (s *scanRegions) hasEnteredRegion(index int) bool {
	return s.regions != nil && s.regions[index].isEntered()
}

// recordScanMiss may enter the region of the batch at index. The caller holds the mutex.
func (d *download) recordScanMiss(index int) {
	if d.regions == nil {
		d.regions = groupRegions(d.listBatchDirectories())
	}
	if r := d.regions[index]; !r.isEntered() {
		if r.missedBatches[index] = struct{}{}; r.isEntered() {
			d.enteredCount += r.batchCount
		}
	}
}

// listBatchDirectories returns the directory of each batch's first chunk, or "" if the manifest lacks that.
func (d *download) listBatchDirectories() []string {
	paths := make([]string, len(d.batches))
	for entry := range d.getTree().All() {
		for _, hash := range entry.Chunks {
			if position, found := d.getPositions().Get(hash); found {
				if index := d.batchIndexes[position]; d.batches[index].positions[0] == position && paths[index] == "" {
					paths[index] = entry.Path
				}
			}
		}
	}
	for index := range paths {
		paths[index], _ = manifest.SplitPath(paths[index])
	}
	return paths
}

// groupRegions returns the region of each batch, given its directory.
func groupRegions(directories []string) []*region {
	batchCounts := map[string]int{}
	for _, directory := range directories {
		for ; directory != ""; directory, _ = manifest.SplitPath(directory) {
			batchCounts[directory]++
		}
	}
	minLength := max(len(directories)/regionDivisor, minRegionLength)
	regions, regionsByDirectory := make([]*region, len(directories)), map[string]*region{}
	for index, directory := range directories {
		for directory != "" && batchCounts[directory] < minLength {
			directory, _ = manifest.SplitPath(directory)
		}
		if regionsByDirectory[directory] == nil {
			regionsByDirectory[directory] = &region{missedBatches: map[int]struct{}{}}
		}
		regions[index] = regionsByDirectory[directory]
		regions[index].batchCount++
	}
	return regions
}
