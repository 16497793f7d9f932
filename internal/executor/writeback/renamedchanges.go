package writeback

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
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

func computeChunksDigest(hashes []chunk.Hash) []byte {
	digest := chunk.ComputeHash(fmt.Appendf(nil, "%x", hashes))
	return digest[:]
}

// describeNewFile returns the checkpointed_file of c, or nil unless it adds a file that has content.
func (l *CommitState) describeNewFile(c change) *pb.CheckpointedFile {
	if c.before.Exists() || len(c.after.Chunks) == 0 {
		return nil
	}
	return &pb.CheckpointedFile{
		Prefix: []byte(encodePrefix(c.after.GetChunk(0))), Size: c.after.Size, ChunksDigest: computeChunksDigest(c.after.Chunks),
		FormerPaths: l.checkpointedFiles[c.after.Path].GetFormerPaths(),
	}
}

// isPrefixOfSaved reports whether saved, an entry of savedTree, begins with the whole content of file. A rename of file then adds nothing to it.
// It reports false if saved is unreadable: that can only add a conflict, and a commit can still overwrite a lost file.
func (l *CommitState) isPrefixOfSaved(ctx context.Context, file *pb.CheckpointedFile, saved manifest.Entry) bool {
	if saved.Kind != manifest.File || saved.Size < file.GetSize() {
		return false
	}
	index, tailSize := int(file.GetSize()/chunk.MaxSize), file.GetSize()%chunk.MaxSize
	hashes := slices.Clone(saved.Chunks[:index])
	if saved.Size == file.GetSize() {
		hashes = saved.Chunks
	} else if tailSize > 0 {
		data, err := l.readSavedChunk(ctx, saved, index, nil)
		if err != nil {
			return false
		}
		hashes = append(hashes, chunk.ComputeHash(data[:tailSize]))
	}
	return bytes.Equal(computeChunksDigest(hashes), file.GetChunksDigest())
}

// A prefixSearch finds the checkpointed files with whose prefix a captured file begins.
type prefixSearch struct {
	capture *snapshot.Capture
	// pathsByPrefix has one path for each distinct content.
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
// With clearsUnmatched it also forgets the files that match nothing, so that later calls do not repeat the search.
func (l *CommitState) followRenamedChanges(ctx context.Context, capture *snapshot.Capture, changes changeList, clearsUnmatched bool) error {
	search, pathsByDigest := prefixSearch{capture: capture, pathsByPrefix: map[string][]string{}}, map[string][]string{}
	for _, path := range sortKeys(l.checkpointedFiles) {
		if file := l.checkpointedFiles[path]; !l.savedTree.Get(path).Exists() && !capture.Tree.Get(path).Exists() {
			prefix, digest := string(file.GetPrefix()), string(file.GetChunksDigest())
			if pathsByDigest[digest] == nil {
				search.pathsByPrefix[prefix] = append(search.pathsByPrefix[prefix], path)
				search.sizes = append(search.sizes, int(binary.BigEndian.Uint32(file.GetPrefix())))
			}
			pathsByDigest[digest] = append(pathsByDigest[digest], path)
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
			paths := search.pathsByPrefix[prefix]
			if index := slices.IndexFunc(paths, func(path string) bool { return !l.isPrefixOfSaved(ctx, l.checkpointedFiles[path], c.before) }); index >= 0 {
				file := proto.CloneOf(l.checkpointedFiles[paths[index]])
				if formerPath := []byte(paths[index]); !slices.ContainsFunc(file.FormerPaths, func(path []byte) bool { return bytes.Equal(path, formerPath) }) {
					file.FormerPaths = append(file.FormerPaths, formerPath)
				}
				members[c.after.Path], isMatched[string(file.GetChunksDigest())] = changeSetMember{l.saved[paths[index]].changeSetID, file}, true
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return err // isPrefixOfSaved may have failed to read.
	}
	for digest, paths := range pathsByDigest {
		if isMatched[digest] || clearsUnmatched {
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

// checkFormerPaths is addCommittedCopies for the paths from which the files of changes were renamed. A conflict names the current path.
func (l *CommitState) checkFormerPaths(ctx context.Context, committed map[string]*pb.Conflict, changes changeList) error {
	var copies []*pb.CheckpointedChange
	targetPaths := map[string][]string{}
	for _, listed := range changes {
		path := listed.GetPath()
		for _, formerPath := range l.checkpointedFiles[path].GetFormerPaths() {
			// A commit of formerPath by this mount clears its change set.
			if former := string(formerPath); l.saved[former].changeSetID != "" {
				if targetPaths[former] == nil {
					copies = append(copies, l.newCheckpointedChange(former, []byte(l.saved[former].changeSetID)))
				}
				targetPaths[former] = append(targetPaths[former], path)
			}
		}
	}
	formerConflicts := map[string]*pb.Conflict{}
	err := l.queryCommittedCopies(ctx, formerConflicts, copies)
	for _, former := range sortKeys(formerConflicts) {
		for _, path := range targetPaths[former] {
			if committed[path] == nil {
				committed[path] = proto.CloneOf(formerConflicts[former])
				committed[path].Path = []byte(path)
			}
		}
	}
	return err
}

// getChangeSetBase returns the generation after which a commit of the change set of path is another mount's.
// A renamed file can bring its set to a path at which this mount has already merged another change of that set.
func (l *CommitState) getChangeSetBase(path string) uint64 {
	if l.saved[path].diverged && l.checkpointedFiles[path] != nil && l.savedTree.Get(path).Exists() {
		return max(uint64(l.getBaseGeneration(path)), l.state.GetLastGeneration())
	}
	return uint64(l.getBaseGeneration(path))
}
