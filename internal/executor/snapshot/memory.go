package snapshot

import "github.com/quillfern/snapws/internal/platform/memorylimit"

const (
	// MinBytesPerNode is the least that a capture takes for each path: a node in each pass, the stat cache and the tree.
	MinBytesPerNode = 768
	// nodesPerMemoryCheck is also the size of a capture that never lacks memory.
	nodesPerMemoryCheck = 1024
	captureSubject      = "the scan of the directory"
)

// admitNodes fails unless nodeCount more nodes fit in the process's memory.
func (w *walker) admitNodes(nodeCount int) error {
	totalCount := w.allocatedCount.Add(int64(nodeCount))
	if totalCount/nodesPerMemoryCheck == (totalCount-int64(nodeCount))/nodesPerMemoryCheck {
		return nil
	}
	heap, priority := memorylimit.GetHeap(), memorylimit.Capturing
	if w.isBackground {
		priority = memorylimit.Optional
	}
	if err := heap.CheckSize(priority, totalCount*MinBytesPerNode, captureSubject); err != nil {
		return err
	}
	return heap.Check(priority, int64(nodeCount)*MinBytesPerNode/2, captureSubject)
}
