package changeset

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/executor/snapshot/reads"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/expectedfailure"
)

// encodeTar returns an archive whose only member has name and content.
func encodeTar(t *testing.T, name string, content []byte) []byte {
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	require.NoError(t, archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
	_, err := archive.Write(content)
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	return buffer.Bytes()
}

// convertToV7 clears the ustar fields of the first header of archive, and recomputes its checksum.
func convertToV7(t *testing.T, archive []byte) []byte {
	const checksumOffset, magicOffset = 148, 257
	clear(archive[magicOffset:tarBlockBytes])
	copy(archive[checksumOffset:], "        ")
	checksum := 0
	for _, value := range archive[:tarBlockBytes] {
		checksum += int(value)
	}
	copy(archive[checksumOffset:], fmt.Sprintf("%06o\x00", checksum))
	_, err := tar.NewReader(bytes.NewReader(archive)).Next()
	require.NoError(t, err)
	return archive
}

func TestSomeArchivesOfADeletedFileAreNotRecognized(t *testing.T) {
	report := []byte("the only copy")
	isRecognized := func(path string, archive []byte) bool {
		targets, _ := searchArchives(t, report, map[string][]byte{path: archive})
		return hasArchiveExtension(path) && len(targets) > 0
	}
	require.True(t, isRecognized("x.tar", encodeTar(t, "report", report)))
	for path, archive := range map[string][]byte{
		"pk.tar":        encodeTar(t, "PKG-INFO", report),
		"v7.tar":        convertToV7(t, encodeTar(t, "report", report)),
		"X.ZIP":         encodeContent(t, "zip", report),
		"report.tar.xz": []byte("not decoded"),
	} {
		expectedfailure.Run(t, "archive-is-not-recognized", `is not a target`, func() error {
			if !isRecognized(path, archive) {
				return fmt.Errorf("%s is not a target of the deleted file", path)
			}
			return nil
		})
	}
}

func TestOutwardLinkTracksEveryPathAfterAShortRun(t *testing.T) {
	tree := manifest.Tree{}.Apply([]manifest.Entry{
		{Path: "notes", Kind: manifest.File}, {Path: "python", Kind: manifest.Symlink, Target: "/usr/bin/python3"},
	})
	areNotesTracked := func(root string) bool {
		filter, err := NewReadFilter([]string{"/python"}, tree, []string{root})
		require.NoError(t, err)
		return filter.IsTracked("notes")
	}
	require.False(t, areNotesTracked("/mnt"))
	expectedfailure.Run(t, "unknown-root-tracks-every-path", `^notes is tracked`, func() error {
		if areNotesTracked(reads.UnknownRoot) {
			return errors.New("notes is tracked, although no glob or link leads to it")
		}
		return nil
	})
}
