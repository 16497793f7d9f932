package merge

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func formatLines(prefix string, byteCount int) string {
	var lines strings.Builder
	for index := 0; lines.Len() < byteCount; index++ {
		fmt.Fprintf(&lines, "%s %0100d\n", prefix, index)
	}
	return lines.String()
}

func TestRotationIsFoundInAnyDroppedFile(t *testing.T) {
	const encoded = "\x1f\x8b\x08\x00"
	log, large := formatLines("log", 2000), formatLines("old", (maxDroppedChunkCount+2)*chunk.MaxSize)
	for name, test := range map[string]struct {
		newLog, savedArchive, newArchive, upstreamArchive string
		isMoved                                           bool
	}{
		"appended":                      {"new\n", "old\n", "old\n" + log, "upstream\n", true},
		"appended to a large file":      {"new\n", large, large + log, "upstream\n", true},
		"beyond the bound":              {"new\n", "old\n", large + log, "upstream\n", true},
		"compressed":                    {"new\n", "old\n", encoded, "upstream\n", true},
		"compressed and appended":       {"new\n", large, large + encoded, "upstream\n", true},
		"emptied":                       {"", "old\n", "bG9n\n", "upstream\n", true},
		"appended by both":              {"new\n", large, large + log + "own\n", large + "upstream\n" + log, false},
		"rewritten beside a large file": {"new\n", large, large + "own\n", "upstream\n", false},
		"edited beside a binary file":   {"new\n" + log, "old\n", encoded, "upstream\n", false},
		"rewritten beside a small edit": {"new\n", encoded + "\n", encoded + "\nown\n", "upstream\n", false},
	} {
		readCount := 0
		newVersion := func(content files) fileVersion {
			return fileVersion{content.toTree(), func(_ context.Context, entry manifest.Entry, index int, _ []byte) ([]byte, error) {
				readCount++
				return []byte(content[entry.Path][index*chunk.MaxSize:][:entry.GetChunk(index).Size]), nil
			}}
		}
		other := newVersion(files{"log": log, "archive": test.upstreamArchive})
		targets, err := rotationSearch{
			saved: newVersion(files{"log": log, "archive": test.savedArchive}), side: newVersion(files{"log": test.newLog, "archive": test.newArchive}),
			other: other, getResult: other.Get, droppedPaths: []string{"archive"}, overwrittenPaths: []string{"log"},
		}.findTargets(t.Context())
		require.NoError(t, err)
		require.Equal(t, test.isMoved, targets["log"] == "archive", name)
		require.LessOrEqual(t, readCount, maxDroppedChunkCount+4, name)
	}
}
