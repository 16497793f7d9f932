package merge

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxDroppedLineCount bounds the memory of a rotationSearch.
const maxDroppedLineCount = 1 << 18

// A rotationSearch finds the files that one side has edited, moved to a path that a choice drops, and replaced by new ones.
// Nothing records upstream's renames, so it compares the lines in the first chunk of each file.
type rotationSearch struct {
	saved, side         manifest.Tree
	readSaved, readSide FileReader
	// readResult returns the first chunk of the file that the result has in place of a dropped one.
	readResult func(ctx context.Context, path string) ([]byte, error)
	// overwrittenPaths are the files that only this side has changed, and whose saved content the result lacks.
	droppedPaths, overwrittenPaths []string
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

// findTargets maps each overwritten path whose saved lines would mostly be lost with the dropped files to one of those.
func (s rotationSearch) findTargets(ctx context.Context) (targets map[string]string, _ error) {
	if len(s.overwrittenPaths) == 0 {
		return nil, nil
	}
	droppedLines, maxDroppedBytes, err := s.indexDroppedLines(ctx)
	targets = map[string]string{}
	for _, path := range s.overwrittenPaths {
		source := s.saved.Get(path)
		if err != nil || min(source.Size, chunk.MaxSize) >= int64(2*maxDroppedBytes) {
			continue
		}
		var savedContent, newContent []byte
		savedContent, err = readFirstChunk(ctx, s.readSaved, source)
		if _, isMoved := droppedLines.findMajority(savedContent, nil); !isMoved {
			continue
		}
		newContent, err = readFirstChunk(ctx, s.readSide, s.side.Get(path))
		if index, isMoved := droppedLines.findMajority(savedContent, indexLines(newContent)); isMoved {
			targets[path] = s.droppedPaths[index]
		}
	}
	return targets, err
}

// indexDroppedLines returns the lines that the side has added to the dropped files and that the result lacks, and their largest size in one file.
func (s rotationSearch) indexDroppedLines(ctx context.Context) (lines lineIndex, maxByteCount int, _ error) {
	lines = lineIndex{}
	for index := 0; index < len(s.droppedPaths) && len(lines) < maxDroppedLineCount; index++ {
		path := s.droppedPaths[index]
		content, sideErr := readFirstChunk(ctx, s.readSide, s.side.Get(path))
		savedContent, savedErr := readFirstChunk(ctx, s.readSaved, s.saved.Get(path))
		resultContent, resultErr := s.readResult(ctx, path)
		if err := cmp.Or(sideErr, savedErr, resultErr); err != nil {
			return nil, 0, err
		}
		otherLines, byteCount := indexLines(savedContent, resultContent), 0
		for line := range bytes.Lines(content) {
			if _, isOther := otherLines[hashLine(line)]; !isOther {
				lines[hashLine(line)], byteCount = index, byteCount+len(line)
			}
		}
		maxByteCount = max(maxByteCount, byteCount)
	}
	return lines, maxByteCount, nil
}

// readFirstChunk returns nil unless entry is a file whose content is retained.
func readFirstChunk(ctx context.Context, read FileReader, entry manifest.Entry) ([]byte, error) {
	if len(entry.Chunks) == 0 {
		return nil, nil
	}
	entry.Size, entry.Chunks = min(entry.Size, chunk.MaxSize), entry.Chunks[:1]
	content, err := read(ctx, entry)
	if apierror.HasCode(err, apierror.NotFound) { // It was collected after the lease expired.
		return nil, nil
	}
	return content, err
}
