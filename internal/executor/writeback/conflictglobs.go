package writeback

import (
	"maps"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/proto/pb"
)

const maxConflictGlobPaths = 16_384

type workspacePath struct{ workspaceID, path string }

// conflictGlobs has, for each path of a recent conflict, the globs of the refused commit's preconditions that match it.
// A rerun names only those paths, and would conflict again with each new match. A missing entry costs it one more execution.
type conflictGlobs struct {
	scopes *lru.Cache[workspacePath, []changeset.Scope]
}

func newConflictGlobs() conflictGlobs {
	scopes, _ := lru.New[workspacePath, []changeset.Scope](maxConflictGlobPaths) // It fails only for a size below 1.
	return conflictGlobs{scopes}
}

func (g conflictGlobs) recordConflicts(workspaceID []byte, conflicts []*pb.Conflict, scopes map[changeset.Scope]string) {
	globs := slices.DeleteFunc(slices.Collect(maps.Keys(scopes)), func(s changeset.Scope) bool { return s.Glob == "" })
	for _, conflict := range conflicts {
		key := workspacePath{string(workspaceID), string(conflict.GetPath())}
		if matching := slices.DeleteFunc(slices.Clone(globs), func(s changeset.Scope) bool { return !s.HasMatch(key.path) }); len(matching) > 0 {
			g.scopes.Add(key, matching)
		} else {
			g.scopes.Remove(key)
		}
	}
}

// listGlobs returns the globs that a rerun must reserve beside the paths of read.
func (g conflictGlobs) listGlobs(read *pb.ReadEntriesRequest) (globs []*pb.Precondition) {
	isListed := map[changeset.Scope]bool{}
	for _, path := range read.GetPaths() {
		scopes, _ := g.scopes.Get(workspacePath{string(read.GetWorkspaceId()), string(path)})
		for _, covered := range scopes {
			if !isListed[covered] {
				isListed[covered], globs = true, append(globs, &pb.Precondition{Path: []byte(covered.Path), Glob: covered.Glob})
			}
		}
	}
	return globs[:min(len(globs), MaxReservedPaths)]
}
