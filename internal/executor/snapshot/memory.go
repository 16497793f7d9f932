package snapshot

import "github.com/quillfern/snapws/internal/platform/memorylimit"

const (
	// MinBytesPerNode is the least that a capture takes for each path: a node in each pass, the stat cache and the tree.
	MinBytesPerNode = 768
	// NodesPerMemoryCheck is also the size of a capture that never lacks memory.
	NodesPerMemoryCheck = 1024
	captureSubject      = "the scan of the directory"
)

// admitNodes fails unless nodeCount more nodes fit in the process's memory.
func (w *walker) admitNodes(nodeCount int) error {
	totalCount := w.allocatedCount.Add(int64(nodeCount))
	if totalCount/NodesPerMemoryCheck == (totalCount-int64(nodeCount))/NodesPerMemoryCheck {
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
