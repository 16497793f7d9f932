package merge

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/expectedfailure"
)

// readPrefix returns the first entry.Size bytes of the file at entry.Path.
func (f files) readPrefix(_ context.Context, entry manifest.Entry) ([]byte, error) {
	return []byte(f[entry.Path][:entry.Size]), nil
}

func TestChoiceDropsAnAppendedOrCompressedLog(t *testing.T) {
	var log, compressedLog bytes.Buffer
	for index := range 200 {
		fmt.Fprintln(&log, "line", index)
	}
	encoder := gzip.NewWriter(&compressedLog)
	_, err := encoder.Write(log.Bytes())
	require.NoError(t, err)
	require.NoError(t, encoder.Close())
	checkRotation := func(savedArchive, newArchive string) error {
		saved, side := files{"log": log.String(), "archive": savedArchive}, files{"log": "", "archive": newArchive}
		targets, err := rotationSearch{
			saved: saved.toTree(), side: side.toTree(), readSaved: saved.readPrefix, readSide: side.readPrefix,
			readResult:   func(context.Context, string) ([]byte, error) { return []byte("upstream\n"), nil },
			droppedPaths: []string{"archive"}, overwrittenPaths: []string{"log"},
		}.findTargets(t.Context())
		require.NoError(t, err)
		if targets["log"] != "archive" {
			return fmt.Errorf("the target of log is %q, expected archive", targets["log"])
		}
		return nil
	}
	require.NoError(t, checkRotation("old\n", "old\n"+log.String()))
	largeArchive := strings.Repeat("old\n", chunk.MaxSize/4)
	for _, versions := range [][2]string{{largeArchive, largeArchive + log.String()}, {"old\n", compressedLog.String()}} {
		expectedfailure.Run(t, "choice-drops-an-appended-log", `^the target of log is ""`, func() error { return checkRotation(versions[0], versions[1]) })
	}
}
