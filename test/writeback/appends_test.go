package writeback

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/test/testcluster"
)

// Every thirtieth writer also inserts a line, so it cannot join a chain, and the file grows across the end of a chunk.
func TestAppendsAcrossAChunkBoundaryAmongOtherWriters(t *testing.T) {
	testcluster.RequireIntegration(t)
	lineCount := (chunk.MaxSize - 4096) / len("initial line 0000000\n")
	w := newWorkspace(t, testcluster.GetShared(t, ""), fmt.Sprintf("seq -f 'initial line %%07.0f' %d > memory", lineCount))
	formatRecord := func(index int) string { return fmt.Sprintf("record %d %s\n", index, strings.Repeat("x", 100)) }
	results := commitConcurrently(w, union, func(index int, directory string) error {
		path := filepath.Join(directory, "memory")
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if index%30 == 0 {
			line := fmt.Sprintf("initial line %07d\n", index+10)
			content = []byte(strings.Replace(string(content), line, line+fmt.Sprintf("inserted %d\n", index), 1))
		}
		return os.WriteFile(path, append(content, formatRecord(index)...), 0o644)
	})
	records := make([]string, len(results))
	for index, result := range results {
		records[result.Generation-2] = formatRecord(index)
	}
	head := w.readHead()["memory"]
	require.True(t, strings.HasSuffix(head, fmt.Sprintf("initial line %07d\n", lineCount)+strings.Join(records, "")))
	require.Equal(t, (len(results)+29)/30, strings.Count(head, "inserted"))
}
