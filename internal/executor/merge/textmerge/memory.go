package textmerge

import (
	"bytes"
	"path"
	"strings"
)

// The memory of a merge for each of these in its largest version, measured at the peak of the live heap. See journal/request-budgets.md.
const (
	bytesPerLine       = 256
	bytesPerJSONMember = 704
	bytesPerJSONValue  = 96
	bytesPerYAMLValue  = 256
	// Each dot of a key makes a table.
	bytesPerTOMLValue = 512
	bytesPerField     = 64
)

// countAny returns the largest number of bytes of one version that are among characters.
func countAny(characters string, versions ...[]byte) (maxCount int64) {
	for _, text := range versions {
		count := 0
		for _, character := range []byte(characters) {
			count += bytes.Count(text, []byte{character})
		}
		maxCount = max(maxCount, int64(count))
	}
	return maxCount
}

// EstimateJSONMemory returns the bytes that MergeJSON and MergeUnorderedJSON hold at their peak, beside their arguments.
func EstimateJSONMemory(base, ours, theirs []byte) int64 {
	return int64(3*(len(base)+len(ours)+len(theirs))) + bytesPerJSONMember*countAny(":", base, ours, theirs) + bytesPerJSONValue*countAny(",[", base, ours, theirs)
}

// EstimateMemory is EstimateJSONMemory for Merge, without the result.
func EstimateMemory(filePath string, base, ours, theirs []byte, union bool) (byteCount int64) {
	if !union || !isAppendToGrownFile(base, ours, theirs) {
		lineCount := countAny("\n", base, ours, theirs) + 1
		byteCount = bytesPerLine*lineCount + 8*min(lineCount*lineCount, maxGapCells)
	}
	// The format is checked afterwards, one version at a time. The merged one may have the additions of both sides.
	countMerged := func(characters string) int64 {
		return max(countAny(characters, base, ours, theirs), countAny(characters, ours)+countAny(characters, theirs)-countAny(characters, base))
	}
	isParsed, formatBytes := max(len(ours), len(theirs)) <= maxParsedBytes, int64(0)
	switch extension := strings.ToLower(path.Ext(filePath)); {
	case extension == ".json" || extension == ".ipynb":
		formatBytes = int64(2*(len(ours)+len(theirs))) + bytesPerJSONValue*countMerged(":")
	case isParsed && (extension == ".yaml" || extension == ".yml"):
		formatBytes = bytesPerYAMLValue * countMerged("\n,:[{-")
	case isParsed && extension == ".toml":
		formatBytes = bytesPerTOMLValue * countMerged("=,.[{")
	case extension == ".csv" || extension == ".tsv":
		for _, text := range [][]byte{base, ours, theirs} {
			for line := range bytes.Lines(text) {
				formatBytes = max(formatBytes, bytesPerField*int64(len(line)))
			}
		}
	}
	return max(byteCount, formatBytes)
}
