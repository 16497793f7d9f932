package merge

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"unicode/utf8"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxDroppedLineCount and maxDroppedChunkCount, which is for each version of one file, bound the work of a rotationSearch.
const maxDroppedLineCount, maxDroppedChunkCount = 1 << 18, 16

// A rotationSearch finds the files that one side has edited, moved to a path that a choice drops, and replaced by new ones.
// Nothing records upstream's renames, so it looks for the lines of each overwritten file's first chunk among those that the choice drops.
// Dropped content that is no text, or beyond the bounds, may have any lines. An emptied file counts as deleted, and so as moved.
type rotationSearch struct {
	// other is the tree of the other side.
	saved, side, other fileVersion
	// getResult returns the entry that the result has in place of a dropped one.
	getResult func(path string) manifest.Entry
	// overwrittenPaths are the files whose change by this side the result has, and whose saved content it lacks.
	droppedPaths, overwrittenPaths []string
}

// A fileVersion is a tree with its content.
type fileVersion struct {
	manifest.Tree
	readChunk func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error)
}

// newStoredVersion is for a FileReader that finds each chunk by its hash.
func newStoredVersion(tree manifest.Tree, read FileReader) fileVersion {
	return fileVersion{tree, func(ctx context.Context, entry manifest.Entry, index int, _ []byte) ([]byte, error) {
		entry.Size, entry.Chunks = int64(entry.GetChunk(index).Size), entry.Chunks[index:index+1]
		return read(ctx, entry)
	}}
}

// readChunks concatenates the first maxCount chunks of the file at path that none of knownFiles has. isComplete says that those are all.
func (v fileVersion) readChunks(ctx context.Context, path string, maxCount int, knownFiles ...manifest.Entry) (content []byte, isComplete bool, _ error) {
	isKnown := map[chunk.Hash]bool{}
	for _, file := range knownFiles {
		for _, hash := range file.Chunks {
			isKnown[hash] = true
		}
	}
	file := v.Get(path)
	for index, hash := range file.Chunks {
		if isKnown[hash] {
			continue
		} else if maxCount--; maxCount < 0 {
			return content, false, nil
		}
		data, err := v.readChunk(ctx, file, index, nil)
		if apierror.HasCode(err, apierror.NotFound) { // It was collected after the lease expired.
			return content, false, nil
		} else if err != nil {
			return nil, false, err
		}
		content = append(content, data...)
	}
	return content, true, nil
}

// A lineIndex maps the digests of lines to the index of a file that has them.
type lineIndex map[uint64]int

var lineSeed = maphash.MakeSeed()

func hashLine(line []byte) uint64 { return maphash.Bytes(lineSeed, bytes.TrimRight(line, "\r\n")) }

func indexLines(contents ...[]byte) lineIndex {
	lines := lineIndex{}
	for index, content := range contents {
		for line := range bytes.Lines(content) {
			lines[hashLine(line)] = index
		}
	}
	return lines
}

// findMajority reports whether l has the lines with over half of the bytes of content, not counting those of retained.
// It returns the index of a file that has some.
func (l lineIndex) findMajority(content []byte, retained lineIndex) (fileIndex int, exists bool) {
	byteCount := 0
	for line := range bytes.Lines(content) {
		digest := hashLine(line)
		index, isListed := l[digest]
		if _, isRetained := retained[digest]; isListed && !isRetained {
			fileIndex, byteCount = index, byteCount+len(line)
		}
	}
	return fileIndex, 2*byteCount > len(content)
}

// findTargets maps each overwritten path whose saved lines may mostly be lost with the dropped files to one of those.
func (s rotationSearch) findTargets(ctx context.Context) (targets map[string]string, _ error) {
	if len(s.overwrittenPaths) == 0 || len(s.droppedPaths) == 0 {
		return nil, nil
	}
	dropped, err := s.indexDroppedLines(ctx)
	if err != nil {
		return nil, err
	}
	targets = map[string]string{}
	for _, path := range s.overwrittenPaths {
		target, err := s.findTarget(ctx, path, dropped)
		if err != nil {
			return nil, err
		} else if target != "" {
			targets[path] = target
		}
	}
	return targets, nil
}

// findTarget returns "" if the file at path has not moved.
func (s rotationSearch) findTarget(ctx context.Context, path string, dropped droppedLines) (string, error) {
	source, replacement := s.saved.Get(path), s.side.Get(path)
	if replacement.Size == 0 {
		return cmp.Or(dropped.opaquePath, s.droppedPaths[0]), nil
	} else if source.Chunks[0] == replacement.Chunks[0] || dropped.opaquePath == "" && min(source.Size, chunk.MaxSize) >= int64(2*dropped.byteCount) {
		return "", nil
	}
	savedContent, _, err := s.saved.readChunks(ctx, path, 1)
	if _, isMoved := dropped.lines.findMajority(savedContent, nil); err != nil || !isMoved && dropped.opaquePath == "" {
		return "", err
	}
	newContent, _, err := s.side.readChunks(ctx, path, 1)
	retainedLines := indexLines(newContent)
	if index, isMoved := dropped.lines.findMajority(savedContent, retainedLines); isMoved {
		return s.droppedPaths[index], err
	} else if _, isLost := indexLines(savedContent).findMajority(savedContent, retainedLines); isLost {
		return dropped.opaquePath, err
	}
	return "", err
}

// droppedLines are the lines that a side has added to the dropped files, and that the result lacks.
type droppedLines struct {
	lines     lineIndex
	byteCount int
	// opaquePath is a dropped file that may have any other lines, or empty.
	opaquePath string
}

func (s rotationSearch) indexDroppedLines(ctx context.Context) (droppedLines, error) {
	dropped := droppedLines{lines: lineIndex{}}
	for index, path := range s.droppedPaths {
		file, result := s.side.Get(path), s.getResult(path)
		content, isComplete, sideErr := s.side.readChunks(ctx, path, maxDroppedChunkCount, s.saved.Get(path), result)
		savedContent, _, savedErr := s.saved.readChunks(ctx, path, maxDroppedChunkCount, file)
		var resultContent []byte
		var resultErr error
		if result.HasSameContent(s.other.Get(path)) {
			resultContent, _, resultErr = s.other.readChunks(ctx, path, maxDroppedChunkCount, file)
		}
		if err := cmp.Or(sideErr, savedErr, resultErr); err != nil {
			return droppedLines{}, err
		}
		otherLines := indexLines(savedContent, resultContent)
		for line := range bytes.Lines(content) {
			if isComplete = isComplete && len(dropped.lines) < maxDroppedLineCount; !isComplete {
				break
			} else if _, isOther := otherLines[hashLine(line)]; !isOther {
				dropped.lines[hashLine(line)], dropped.byteCount, isComplete = index, dropped.byteCount+len(line), isText(line)
			}
		}
		if !isComplete {
			dropped.opaquePath = path
			break
		}
	}
	return dropped, nil
}

func isText(line []byte) bool { return utf8.Valid(line) && bytes.IndexByte(line, 0) < 0 }
