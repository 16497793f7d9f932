package writeback

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// The rename of a checkpointed new file leaves no change at the path that has its change set. So the set passes to each changed file
// that begins with the first chunk which the checkpoint saw. Unlike an inode, that survives a resume, a rebase and a copy.

const (
	// maxPrefixSearchBytes bounds the hashing of one search. Beyond it, a file matches only if its whole first chunk is equal.
	maxPrefixSearchBytes = 1 << 30
	// hashOverheadBytes is what each hash counts for in addition to its input.
	hashOverheadBytes = 1 << 10
)

func encodePrefix(ref chunk.Ref) string {
	return string(append(binary.BigEndian.AppendUint32(nil, uint32(ref.Size)), ref.Hash[:]...))
}

// encodeNewFilePrefix returns the checkpointed_prefix of c, or "" unless it adds a file that has content.
func encodeNewFilePrefix(c change) string {
	if c.before.Exists() || len(c.after.Chunks) == 0 {
		return ""
	}
	return encodePrefix(c.after.GetChunk(0))
}

// A prefixSearch finds the checkpointed files with whose prefix a captured file begins.
type prefixSearch struct {
	capture       *snapshot.Capture
	pathsByPrefix map[string][]string
	// sizes has the distinct sizes of the prefixes, in ascending order.
	sizes       []int
	hashedBytes int
}

func (s *prefixSearch) listMatchingPrefixes(ctx context.Context, entry manifest.Entry) ([]string, error) {
	first := entry.GetChunk(0)
	prefixes := []string{encodePrefix(first)}
	if s.sizes[0] < first.Size && s.hashedBytes < maxPrefixSearchBytes && s.capture.HasLocalData(entry.Path) {
		data, err := s.capture.ReadChunk(ctx, entry, 0, nil)
		if err != nil {
			return nil, err
		}
		s.hashedBytes += len(data)
		for _, size := range s.sizes {
			if size >= len(data) || s.hashedBytes >= maxPrefixSearchBytes {
				break
			}
			s.hashedBytes += size + hashOverheadBytes
			prefixes = append(prefixes, encodePrefix(chunk.Ref{Hash: chunk.ComputeHash(data[:size]), Size: size}))
		}
	}
	return slices.DeleteFunc(prefixes, func(prefix string) bool { return s.pathsByPrefix[prefix] == nil }), nil
}

// followRenamedChanges durably gives the change set of each checkpointed new file that capture lacks to the matching changes that have none.
// A search of the whole mount clears the prefixes of those files, so that later commits do not repeat it.
func (l *CommitState) followRenamedChanges(ctx context.Context, capture *snapshot.Capture, changes changeList) error {
	search := prefixSearch{capture: capture, pathsByPrefix: map[string][]string{}}
	for _, path := range sortKeys(l.checkpointedPrefixes) {
		if prefix := l.checkpointedPrefixes[path]; !l.savedTree.Get(path).Exists() && !capture.Tree.Get(path).Exists() {
			search.pathsByPrefix[prefix] = append(search.pathsByPrefix[prefix], path)
			search.sizes = append(search.sizes, int(binary.BigEndian.Uint32([]byte(prefix))))
		}
	}
	if len(search.sizes) == 0 {
		return nil
	}
	slices.Sort(search.sizes)
	search.sizes = slices.Compact(search.sizes)
	members, isMatched := map[string]changeSetMember{}, map[string]bool{}
	for c := range changes.all() {
		if len(c.after.Chunks) == 0 || l.saved[c.after.Path].changeSetID != "" {
			continue
		}
		prefixes, err := search.listMatchingPrefixes(ctx, c.after)
		if err != nil {
			return err
		}
		for _, prefix := range prefixes {
			members[c.after.Path], isMatched[prefix] = changeSetMember{l.saved[search.pathsByPrefix[prefix][0]].changeSetID, prefix}, true
		}
	}
	for prefix, paths := range search.pathsByPrefix {
		if isMatched[prefix] || capture.Selection == nil {
			for _, path := range paths {
				members[path] = changeSetMember{changeSetID: l.saved[path].changeSetID}
			}
		}
	}
	if len(members) == 0 {
		return nil
	}
	savedPaths, err := l.store.ReadSavedPaths(l.mountID)
	if err != nil {
		return err
	}
	return l.storeChangeSets(l.state, savedPaths, members)
}

// getChangeSetBase returns the generation after which a commit of the change set of path is another mount's.
// A renamed file can bring its set to a path at which this mount has already merged another change of that set.
func (l *CommitState) getChangeSetBase(path string) uint64 {
	if l.saved[path].diverged && l.checkpointedPrefixes[path] != "" && l.savedTree.Get(path).Exists() {
		return max(uint64(l.getBaseGeneration(path)), l.state.GetLastGeneration())
	}
	return uint64(l.getBaseGeneration(path))
}
