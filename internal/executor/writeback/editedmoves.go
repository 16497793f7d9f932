package writeback

import (
	"bytes"
	"context"
	"path"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// An editor that replaces a file, as sed -i does, leaves only the content as evidence of a later move.
// A deleted file then counts as moved to the new file that is most similar, as in Git.

// maxSimilarityCandidates bounds the files of each side that are compared pairwise. Beyond it, only files of one name are.
const maxSimilarityCandidates = 64

// matchSimilarFiles finds the edited versions of the missing files. It reads nothing unless a rule covers a candidate.
func (s *moveSearch) matchSimilarFiles(ctx context.Context) error {
	sources := slices.DeleteFunc(s.listMissing(), func(source manifest.Entry) bool { return source.Size == 0 || s.isOutput(source.Path) })
	if len(sources) == 0 {
		return nil
	}
	var uncovered, covered []manifest.Entry
	for c := range s.changes.all() {
		switch _, isMoved := s.moves[c.after.Path]; {
		case c.after.Kind != manifest.File || path.Ext(c.after.Path) == ".pyc": // Bytecode has the text of its module.
		case c.before.Kind == manifest.File && !s.isCovered(c):
		case isMoved && !s.isGuessed[c.after.Path]:
		case s.isCovered(c):
			covered = append(covered, c.after)
		default:
			uncovered = append(uncovered, c.after)
		}
	}
	if len(covered) == 0 {
		return nil
	}
	targets, targetsByStem := slices.Concat(uncovered, covered), map[string][]manifest.Entry{}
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
		if s.isFound[source.Path] {
			// The equal file may be a copy that precedes the edit. A similar output is more likely built from that file, so only excluded ones count.
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate manifest.Entry) bool {
				c, _ := s.changes.find(candidate.Path)
				return !s.isCoveredByExclude(c)
			})
			if len(candidates) == 0 {
				continue
			}
		}
		target, err := s.findSimilarFile(ctx, source, candidates)
		if err != nil {
			return err
		} else if target != "" {
			s.addMove(source, target)
		}
	}
	return nil
}

func getStem(filePath string) string {
	stem, _, _ := strings.Cut(strings.TrimPrefix(path.Base(filePath), "."), ".")
	return stem
}

// findSimilarFile returns the path of the candidate that has the most of the content of source, if that is more than half, or "".
// The candidates that no rule covers come first, and are preferred.
func (s *moveSearch) findSimilarFile(ctx context.Context, source manifest.Entry, candidates []manifest.Entry) (bestPath string, _ error) {
	original, err := s.sampleSaved(ctx, source)
	if err != nil {
		return "", err
	}
	bestBytes := len(original) / 2
	for _, candidate := range candidates {
		c, _ := s.changes.find(candidate.Path)
		sample := s.capture.SampleFile(candidate.Path, chunk.MaxSize)
		sharedBytes := countSharedLineBytes(original, sample)
		if getStem(candidate.Path) == getStem(source.Path) {
			sharedBytes = max(sharedBytes, countSharedEndBytes(original, sample))
		} else if sharedBytes <= len(sample)/2 {
			continue
		}
		// A move without an edit keeps the inode, so an equal file is a copy.
		if isCopy := len(sample) < chunk.MaxSize && bytes.Equal(sample, original); isCopy || sharedBytes <= bestBytes {
			continue
		}
		// An output of another name that resembled source before has only been rebuilt.
		if c.before.Kind == manifest.File && c.before.Size > 0 && path.Base(candidate.Path) != path.Base(source.Path) {
			previous, err := s.sampleSaved(ctx, c.before)
			if err != nil {
				return "", err
			} else if countSharedLineBytes(original, previous) > len(original)/2 {
				continue
			}
		}
		if bestPath, bestBytes = candidate.Path, sharedBytes; !s.isCovered(c) {
			break
		}
	}
	return bestPath, nil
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
