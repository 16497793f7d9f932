package writeback

import (
	"bytes"
	"context"
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A file that was edited in place keeps its inode, which identifies it at its new path. An editor that replaces the file, as sed -i does,
// leaves only the content as evidence. A deleted file then counts as moved to the new file that is most similar, as in Git.

// maxSimilarityCandidates bounds the files of each side that are compared pairwise. Beyond it, only files of one name are.
const maxSimilarityCandidates = 64

// TracksFiles reports whether a commit under rules needs inodes to recognize the files that the run moves.
func TracksFiles(rules *pb.PathRules) bool {
	return len(rules.GetExclude())+len(rules.GetRegenerable()) > 0
}

// findEditedMoves returns the paths of the targets that are edited versions of the deleted files in sources. Both hold regular files.
func (l *CommitState) findEditedMoves(ctx context.Context, capture *snapshot.Capture, sources, targets []manifest.Entry) (moved []string, _ error) {
	isSourceID := map[snapshot.DirectoryID]bool{}
	for _, source := range sources {
		isSourceID[l.getSavedDirectoryID(source.Path)], isSourceID[snapshot.GetBaseDirectoryID(source.Path)] = true, true
	}
	isFoundID, foundCount := map[snapshot.DirectoryID]bool{}, 0
	targets = slices.DeleteFunc(targets, func(target manifest.Entry) bool {
		origin := capture.FindFileOrigin(target.Path)
		isMoved := origin.IsCopiedUp || isSourceID[origin.ID]
		if isMoved {
			moved, isFoundID[origin.ID] = append(moved, target.Path), true
			foundCount++
		}
		return isMoved
	})
	if foundCount >= len(sources) {
		return moved, nil
	}
	sources = slices.DeleteFunc(sources, func(source manifest.Entry) bool {
		return source.Size == 0 || isFoundID[l.getSavedDirectoryID(source.Path)]
	})
	similar, err := l.findSimilarFiles(ctx, capture, sources, targets)
	return append(moved, similar...), err
}

func getStem(filePath string) string {
	stem, _, _ := strings.Cut(strings.TrimPrefix(path.Base(filePath), "."), ".")
	return stem
}

// findSimilarFiles returns, for each source, the target that has the most of its content, if that is more than half.
// The targets that no rule excludes come first, and are preferred.
func (l *CommitState) findSimilarFiles(ctx context.Context, capture *snapshot.Capture, sources, targets []manifest.Entry) (similar []string, _ error) {
	mayLackInode := len(sources) > 0 && l.hasLostRetainedPath(capture)
	targetsByStem := map[string][]manifest.Entry{}
	for _, target := range targets {
		targetsByStem[getStem(target.Path)] = append(targetsByStem[getStem(target.Path)], target)
	}
	for _, source := range sources {
		candidates := targets
		if max(len(sources), len(targets)) > maxSimilarityCandidates {
			candidates = targetsByStem[getStem(source.Path)]
		}
		if len(candidates) == 0 || len(candidates) > maxSimilarityCandidates {
			continue
		}
		original, err := l.sampleSaved(ctx, source)
		if err != nil {
			return nil, err
		}
		bestPath, bestBytes := "", len(original)/2
		for _, candidate := range candidates {
			sample := capture.SampleFile(candidate.Path, chunk.MaxSize)
			sharedBytes := countSharedLineBytes(original, sample)
			if getStem(candidate.Path) == getStem(source.Path) {
				sharedBytes = max(sharedBytes, countSharedEndBytes(original, sample))
			} else if sharedBytes <= len(sample)/2 {
				continue
			}
			// A move without an edit keeps the inode, so an equal file is a copy, unless a rebase or a resume has rewritten it.
			if isCopy := !mayLackInode && len(sample) < chunk.MaxSize && bytes.Equal(sample, original); isCopy || sharedBytes <= bestBytes {
				continue
			}
			if bestPath, bestBytes = candidate.Path, sharedBytes; !l.rules.IsExcluded(candidate.Path, false) {
				break
			}
		}
		if bestPath != "" {
			similar = append(similar, bestPath)
		}
	}
	return similar, nil
}

// sampleSaved returns the first chunk of an entry of savedTree, or nil if storage has collected it.
func (l *CommitState) sampleSaved(ctx context.Context, entry manifest.Entry) (sample []byte, err error) {
	if !l.saved[entry.Path].diverged && !entry.HasSameContent(l.base.Tree().Get(entry.Path)) {
		entry.Size, entry.Chunks = min(entry.Size, chunk.MaxSize), entry.Chunks[:1]
	}
	if entry.HasSameContent(l.base.Tree().Get(entry.Path)) {
		sample, err = l.base.ReadChunk(ctx, entry.GetChunk(0), nil)
	} else {
		sample, err = l.readSaved(ctx, entry)
	}
	if apierror.HasCode(err, apierror.NotFound) || apierror.HasCode(err, apierror.BaseExpired) {
		return nil, nil
	}
	return sample[:min(len(sample), chunk.MaxSize)], err
}

func countSharedLineBytes(original, edited []byte) (byteCount int) {
	lineCounts := map[string]int{}
	for line := range bytes.Lines(original) {
		lineCounts[string(line)]++
	}
	for line := range bytes.Lines(edited) {
		if lineCounts[string(line)] > 0 {
			lineCounts[string(line)]--
			byteCount += len(line)
		}
	}
	return byteCount
}

// countSharedEndBytes returns the length of the common prefix and suffix, which suits binary files and single lines.
func countSharedEndBytes(original, edited []byte) int {
	limit, prefix, suffix := min(len(original), len(edited)), 0, 0
	for prefix < limit && original[prefix] == edited[prefix] {
		prefix++
	}
	for prefix+suffix < limit && original[len(original)-1-suffix] == edited[len(edited)-1-suffix] {
		suffix++
	}
	return prefix + suffix
}
