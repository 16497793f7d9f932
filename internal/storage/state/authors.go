package state

import "github.com/quillfern/snapws/proto/pb"

// maxRepeatedLabelBytes bounds the labels in one list of conflicts or entries (I4). The log has those that are left out.
const maxRepeatedLabelBytes = 256 << 10

// An authorCache says who committed the generations that one response names. It reads each generation record once.
type authorCache struct {
	store       *store
	workspace   *pb.WorkspaceRecord
	generations map[uint64]*pb.GenerationInfo
	labelBytes  int
}

func (s *store) newAuthorCache(workspace *pb.WorkspaceRecord) *authorCache {
	return &authorCache{store: s, workspace: workspace, generations: map[uint64]*pb.GenerationInfo{0: nil}}
}

// describeGeneration returns zero values for a generation that was collected.
func (c *authorCache) describeGeneration(generation uint64) (author string, labels map[string]string) {
	info, ok := c.generations[generation]
	if !ok {
		info = c.store.getGeneration(c.workspace, generation).GetInfo()
		c.generations[generation] = info
	}
	for key, value := range info.GetLabels() {
		c.labelBytes += len(key) + len(value) + 1
	}
	if c.labelBytes > maxRepeatedLabelBytes {
		return info.GetAuthor(), nil
	}
	return info.GetAuthor(), info.GetLabels()
}
