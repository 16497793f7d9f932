package storage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	trackedPathCount = 4096
	listedPathCount  = 50
	// maxPathsPerRefusal keeps one large refused commit from displacing all other paths.
	maxPathsPerRefusal = 16
	contentionWindow   = time.Hour
)

type contendedPath struct{ workspaceID, path string }

type contention struct {
	contendedPath
	count    int64
	lastTime time.Time
}

func (c contention) isStale() bool { return time.Since(c.lastTime) > contentionWindow }

// contentionTable counts the conflicts that this node returned as leader.
type contentionTable struct {
	mutex sync.Mutex
	paths *simplelru.LRU[contendedPath, contention]
}

func newContentionTable() *contentionTable {
	paths, _ := simplelru.NewLRU[contendedPath, contention](trackedPathCount, nil) // It fails only for a size below 1.
	return &contentionTable{paths: paths}
}

func (t *contentionTable) addConflicts(workspaceID []byte, conflicts []*pb.Conflict) {
	for _, conflict := range conflicts[:min(len(conflicts), maxPathsPerRefusal)] {
		key := contendedPath{string(workspaceID), string(conflict.GetPath())}
		t.mutex.Lock()
		previous, _ := t.paths.Get(key)
		if previous.isStale() {
			previous.count = 0
		}
		t.paths.Add(key, contention{key, previous.count + 1, time.Now()})
		t.mutex.Unlock()
	}
}

func (t *contentionTable) listWorst() []contention {
	t.mutex.Lock()
	paths := slices.DeleteFunc(t.paths.Values(), contention.isStale)
	t.mutex.Unlock()
	slices.SortFunc(paths, func(a, b contention) int {
		return cmp.Or(cmp.Compare(b.count, a.count), b.lastTime.Compare(a.lastTime))
	})
	return paths[:min(len(paths), listedPathCount)]
}

func (s *service) ListContendedPaths(context.Context, *pb.ListContendedPathsRequest) (*pb.ListContendedPathsResponse, error) {
	if err := s.checkLeader(); err != nil {
		return nil, err
	}
	return queryState(s.replica, func(view *state.View) (*pb.ListContendedPathsResponse, error) {
		response := &pb.ListContendedPathsResponse{}
		for _, path := range s.contention.listWorst() {
			name, err := view.GetWorkspaceName([]byte(path.workspaceID))
			if err != nil {
				return nil, err
			} else if name != "" {
				response.Paths = append(response.Paths, &pb.ContendedPath{
					Workspace: name, Path: []byte(path.path), ConflictCount: path.count, LastConflictNs: path.lastTime.UnixNano(),
				})
			}
		}
		return response, nil
	})
}
