package writeback

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// An editor that replaces a file, as sed -i does, leaves only the content as evidence of a later move.
// A deleted file then counts as moved to the new files that are most like it, by name and then by content.

// maxSimilarityCandidates bounds the files of each side that are compared pairwise. Beyond it, only files of one name are.
const maxSimilarityCandidates = 64

// A matchRank orders the similar files of a source, from the most likely target.
type matchRank int

const (
	// rankMoved is that of a file which was moved for certain, from an unknown source.
	rankMoved matchRank = iota
	rankUncoveredWithStem
	rankUncovered
	// A covered file is more likely derived from an uncovered one than moved.
	rankCoveredWithStem
	rankCovered
)

// A similarFile is a candidate that has more than half of the content of its source.
type similarFile struct {
	candidateMove
	rank        matchRank
	sharedBytes int
	isEqual     bool
}

// matchSimilarFiles finds the edited versions of the missing files. It reads nothing unless a rule covers a candidate.
func (s *moveSearch) matchSimilarFiles(ctx context.Context) error {
	sources := slices.DeleteFunc(s.listMissing(), func(source manifest.Entry) bool { return source.Size == 0 || s.isOutput(source.Path) })
	if len(sources) == 0 {
		return nil
	}
	var targets []change
	for c := range s.changes.all() {
		switch _, isMoved := s.moves[c.after.Path]; {
		case c.after.Kind != manifest.File || path.Ext(c.after.Path) == ".pyc": // Bytecode has the text of its module.
		case c.before.Kind == manifest.File && !s.isCovered(c):
		case isMoved && !s.isGuessed[c.after.Path]:
		default:
			targets = append(targets, c)
		}
	}
	files, err := s.listSimilarFiles(ctx, sources, targets, 0)
	if err != nil {
		return err
	}
	if s.hasHashes {
		s.assignSimilarFiles(files)
		return nil
	}
	for _, file := range files { // The search with hashes chooses among them.
		s.addMove(file.source, file.target.after.Path)
	}
	return nil
}

// assignSimilarFiles gives each source its best file that no other source has. The covered files of that rank, or with more of its content,
// count as targets too, because nothing tells a moved file from an edited copy or a hard link of it.
// Of several with one name, as in packages, only those that namesakeFilter accepts do.
func (s *moveSearch) assignSimilarFiles(files []similarFile) {
	// The equal file that was found may be a copy that precedes the edit. A similar output is more likely built from it.
	files = slices.DeleteFunc(files, func(file similarFile) bool {
		return s.isFound[file.source.Path] && (file.isEqual || !s.isCoveredByExclude(file.target))
	})
	slices.SortStableFunc(files, func(a, b similarFile) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.sharedBytes, a.sharedBytes))
	})
	bestBySource, isTaken := map[string]similarFile{}, map[string]bool{}
	namesakes := newNamesakeFilter(files)
	// An equal file may be such a copy too, so it never takes the place of an edited one.
	for _, isEqual := range []bool{false, true} {
		for _, file := range files {
			source, target := file.source, file.target.after.Path
			switch best, hasBest := bestBySource[source.Path]; {
			case file.isEqual != isEqual || isTaken[target]:
			case !hasBest:
				bestBySource[source.Path], isTaken[target] = file, true
				namesakes.addTarget(source.Path, target)
				s.addMove(source, target)
			case !s.isCovered(file.target) || !namesakes.acceptsTarget(source.Path, target):
			case file.rank <= best.rank, !isEqual && best.rank != rankMoved && s.isCovered(best.target) && file.sharedBytes > best.sharedBytes:
				namesakes.addTarget(source.Path, target)
				s.addMove(source, target)
			}
		}
	}
}

// listSimilarFiles compares sources with targets, which all have one getNameKey of each level below level.
func (s *moveSearch) listSimilarFiles(ctx context.Context, sources []manifest.Entry, targets []change, level int) (files []similarFile, _ error) {
	if !slices.ContainsFunc(targets, s.isCovered) {
		return nil, nil
	}
	if len(targets) <= maxSimilarityCandidates && (level > 0 || len(sources) <= maxSimilarityCandidates) {
		return s.findSimilarFiles(ctx, sources, targets)
	}
	sourcesByKey, targetsByKey := map[string][]manifest.Entry{}, map[string][]change{}
	for _, source := range sources {
		key := getNameKey(source.Path, level)
		sourcesByKey[key] = append(sourcesByKey[key], source)
	}
	for _, target := range targets {
		if key := getNameKey(target.after.Path, level); sourcesByKey[key] != nil {
			targetsByKey[key] = append(targetsByKey[key], target)
		}
	}
	for _, key := range sortKeys(targetsByKey) {
		found, err := s.listSimilarFiles(ctx, sourcesByKey[key], targetsByKey[key], level+1)
		if err != nil {
			return nil, err
		}
		files = append(files, found...)
	}
	return files, nil
}

// getNameKey returns the stem of filePath at level 0, and otherwise its last level components.
func getNameKey(filePath string, level int) string {
	if level == 0 {
		return getStem(filePath)
	}
	names := strings.Split(filePath, "/")
	return strings.Join(names[max(len(names)-level, 0):], "/")
}

func getStem(filePath string) string {
	stem, _, _ := strings.Cut(strings.TrimPrefix(path.Base(filePath), "."), ".")
	return stem
}

// findSimilarFiles returns, for each of sources, the targets that have more than half of its content. It reads each file once.
func (s *moveSearch) findSimilarFiles(ctx context.Context, sources []manifest.Entry, targets []change) (files []similarFile, _ error) {
	samples, previousIndexers := make([][]byte, len(targets)), make([]func() (lineIndex, error), len(targets))
	for i, c := range targets {
		samples[i] = s.capture.SampleFile(c.after.Path, chunk.MaxSize)
		previousIndexers[i] = sync.OnceValues(func() (lineIndex, error) {
			previous, err := s.sampleSaved(ctx, c.before)
			return newLineIndex(previous), err
		})
	}
	targetLines := newLineIndex(samples...)
	for _, source := range sources {
		original, err := s.sampleSaved(ctx, source)
		if err = cmp.Or(err, ctx.Err()); err != nil { // A read from the cache ignores ctx.
			return nil, err
		}
		sourceLines := newLineIndex(original)
		for i, sharedBytes := range targetLines.countSharedBytes(sourceLines) {
			c, sample := targets[i], samples[i]
			hasStem := getStem(c.after.Path) == getStem(source.Path)
			if hasStem {
				sharedBytes = max(sharedBytes, countSharedEndBytes(original, sample))
			}
			if sharedBytes <= len(original)/2 || !hasStem && sharedBytes <= len(sample)/2 {
				continue
			}
			// An output of another name that resembled source before has only been rebuilt.
			if c.before.Kind == manifest.File && c.before.Size > 0 && path.Base(c.after.Path) != path.Base(source.Path) {
				previousLines, err := previousIndexers[i]()
				if err != nil {
					return nil, err
				} else if previousLines.countSharedBytes(sourceLines)[0] > len(original)/2 {
					continue
				}
			}
			isEqual := slices.Equal(source.Chunks, c.after.Chunks)
			files = append(files, similarFile{candidateMove{source, c}, s.getMatchRank(source.Path, c, hasStem), sharedBytes, isEqual})
		}
	}
	return files, nil
}

func (s *moveSearch) getMatchRank(source string, target change, hasStem bool) matchRank {
	switch isCovered := s.isCovered(target); {
	case s.isGuessed[target.after.Path]:
		return rankMoved
	case !isCovered && hasStem:
		return rankUncoveredWithStem
	case !isCovered:
		return rankUncovered
	case hasStem && !isBackupName(target.after.Path, source):
		return rankCoveredWithStem
	default:
		return rankCovered
	}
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
