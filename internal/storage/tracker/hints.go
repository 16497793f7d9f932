package tracker

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// The hints take at most 64 MiB.
const (
	maxHintCount          = 2048
	maxHintWorkspaceCount = 2048
)

// hintStore remembers which chunks reads have waited for. It is guarded by the Tracker's mutex.
type hintStore struct {
	workspaces *simplelru.LRU[id.Workspace, workspaceHints]
}

// workspaceHints has the latest keys that were reported once, and more often, oldest first.
type workspaceHints struct{ single, repeated []uint64 }

func newHintStore() hintStore {
	workspaces, _ := simplelru.NewLRU[id.Workspace, workspaceHints](maxHintWorkspaceCount, nil) // It fails only for a size below 1.
	return hintStore{workspaces}
}

func (s hintStore) addHints(workspaceID id.Workspace, keys []uint64) {
	hints, _ := s.workspaces.Get(workspaceID)
	for _, key := range keys[:min(len(keys), maxHintCount)] {
		if index := slices.Index(hints.single, key); index >= 0 {
			hints.single, hints.repeated = slices.Delete(hints.single, index, index+1), append(hints.repeated, key)
		} else if !slices.Contains(hints.repeated, key) {
			hints.single = append(hints.single, key)
		}
	}
	keepLatest := func(keys []uint64) []uint64 { return slices.Clone(keys[max(0, len(keys)-maxHintCount):]) }
	s.workspaces.Add(workspaceID, workspaceHints{keepLatest(hints.single), keepLatest(hints.repeated)})
}

func (s hintStore) listHints(workspaceID id.Workspace) *pb.ReadHints {
	hints, _ := s.workspaces.Get(workspaceID)
	return &pb.ReadHints{Keys: slices.Concat(hints.repeated, hints.single), RepeatedCount: uint32(len(hints.repeated))}
}
