package gitpatch

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatHunks(t *testing.T, before, after string, windowLines int) string {
	var text strings.Builder
	output := bufio.NewWriter(&text)
	require.NoError(t, writeHunks(t.Context(), output, before, after, windowLines))
	require.NoError(t, output.Flush())
	return text.String()
}

// applyHunks is as strict as git apply: a hunk with fewer than three lines of context on a side must be at that end of the file.
func applyHunks(t *testing.T, before, patch string) string {
	source, result, position := slices.Collect(strings.Lines(before)), []string{}, 0
	for _, hunk := range strings.Split("\n"+patch, "\n@@ ")[1:] {
		var beforeStart, beforeCount, afterStart, afterCount int
		_, err := fmt.Sscanf(hunk, "-%d,%d +%d,%d @@", &beforeStart, &beforeCount, &afterStart, &afterCount)
		require.NoError(t, err)
		beforeStart, afterStart = beforeStart-min(beforeCount, 1), afterStart-min(afterCount, 1)
		result, position = append(result, source[position:beforeStart]...), beforeStart
		require.Len(t, result, afterStart)
		markers, lines := "", strings.Split(strings.TrimSuffix(hunk, "\n"), "\n")[1:]
		for index, line := range lines {
			if index+1 == len(lines) || lines[index+1][0] != '\\' {
				line += "\n"
			}
			if line[0] == ' ' || line[0] == '-' {
				require.Equal(t, source[position], line[1:])
				position++
			}
			if line[0] == ' ' || line[0] == '+' {
				result = append(result, line[1:])
			}
			markers += strings.TrimPrefix(line[:1], `\`)
		}
		require.Equal(t, [2]int{beforeStart + beforeCount, afterStart + afterCount}, [2]int{position, len(result)})
		require.True(t, strings.HasPrefix(markers, "   ") || beforeStart == 0, markers)
		require.True(t, strings.HasSuffix(markers, "   ") || position == len(source), markers)
	}
	return strings.Join(append(result, source[position:]...), "")
}

func TestHunksApplyAtEveryWindowSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		distinctCount := 1 << random.IntN(10)
		drawLines := func(maxCount int) []string {
			lines := make([]string, random.IntN(maxCount))
			for index := range lines {
				lines[index] = strings.TrimLeft(fmt.Sprintln(random.IntN(distinctCount)), "0")
			}
			return lines
		}
		lines, versions := drawLines(80), [2]string{}
		for index := range versions {
			versions[index] = strings.TrimSuffix(strings.Join(lines, ""), []string{"", "", "\n"}[random.IntN(3)])
			for range random.IntN(6) {
				start := random.IntN(len(lines) + 1)
				lines = slices.Replace(lines, start, min(start+random.IntN(4), len(lines)), drawLines(4)...)
			}
		}
		if versions[0] != versions[1] {
			require.Equal(t, versions[1], applyHunks(t, versions[0], formatHunks(t, versions[0], versions[1], 1<<random.IntN(8))))
		}
	}
}

func TestEditsBeyondOneWindowStaySmall(t *testing.T) {
	var before, after strings.Builder
	for index := range 10_000 {
		if fmt.Fprintln(&before, index); index%1000 != 500 {
			fmt.Fprintln(&after, index)
		}
	}
	require.Equal(t, 10*(2+2*contextLineCount), strings.Count(formatHunks(t, before.String(), after.String(), 256), "\n"))
}

// heapProbe records the live heap at each write.
type heapProbe struct{ maxBytes uint64 }

func (p *heapProbe) Write(data []byte) (int, error) {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	p.maxBytes = max(p.maxBytes, statistics.HeapAlloc)
	return io.Discard.Write(data)
}

func TestMemoryDoesNotGrowWithTheLines(t *testing.T) {
	const lineCount = 2 << 20
	before, after := strings.Repeat("0\n", lineCount), strings.Repeat("1\n", lineCount)
	probe := &heapProbe{}
	output := bufio.NewWriterSize(probe, 1<<20)
	_, _ = probe.Write(nil)
	initialBytes := probe.maxBytes
	require.NoError(t, writeHunks(t.Context(), output, before, after, maxWindowLines))
	require.Less(t, probe.maxBytes-initialBytes, uint64(lineCount), "a slice of the lines takes 16 bytes for each")
}
