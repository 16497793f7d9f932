package spool

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func readArchive(t *testing.T, archive []byte) (manifest.Tree, error) {
	s, err := New(os.TempDir(), func(_ int64, write func() error) error { return write() })
	require.NoError(t, err)
	defer s.Close()
	capture, err := s.ReadTar(bytes.NewReader(archive))
	if err != nil {
		return manifest.Tree{}, err
	}
	return capture.Tree, nil
}

func runShell(t *testing.T, directory, script string, input []byte) []byte {
	if _, err := exec.LookPath(strings.Fields(script)[0]); err != nil {
		t.Skip(err)
	}
	var messages bytes.Buffer
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Stdin, command.Stderr = directory, bytes.NewReader(input), &messages
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", script, &messages)
	return output
}

// requireSameAsGNUTar compares the tree of archive with the one that GNU tar extracts.
func requireSameAsGNUTar(t *testing.T, archive []byte) {
	tree, err := readArchive(t, archive)
	require.NoError(t, err)
	directory, entryCount := t.TempDir(), 0
	extract := "tar -xp"
	if bytes.HasPrefix(archive, []byte("\x1f\x8b")) {
		extract += "z"
	}
	runShell(t, directory, extract, archive)
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == directory {
			return err
		}
		entryCount++
		expected := manifest.Entry{Path: path[len(directory)+1:], Kind: manifest.Directory, Mode: uint32(info.Mode().Perm())}
		actual := tree.Get(expected.Path)
		if info.Mode().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			expected.Kind, expected.Size, expected.Chunks = manifest.File, info.Size(), chunk.Split(content)
			require.Equal(t, info.ModTime().UnixNano(), actual.ModifiedNanos, path)
		} else if !info.IsDir() {
			expected.Kind, expected.Mode = manifest.Symlink, 0
			expected.Target, err = os.Readlink(path)
		}
		require.True(t, expected.HasSameContent(actual), path)
		return err
	}))
	require.Equal(t, entryCount, tree.Len())
}

func writeSparseFile(t *testing.T, path string, size int64, offsets []int64) {
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(size))
	for _, offset := range offsets {
		_, err := file.WriteAt(fmt.Append(nil, offset), offset)
		require.NoError(t, err)
	}
}

func TestRandomTreesAreReadAsGNUTarExtractsThem(t *testing.T) {
	for seed, command := range []string{
		"tar -c", "tar -cS", "tar -cSz --format=oldgnu", "tar -c --label=name", "tar -c --listed-incremental=../snapshot", "tar -cS --format=pax",
		"tar -cS --format=pax --sparse-version=0.0", "tar -cS --format=pax --sparse-version=0.1", "tar -c --format=pax --mtime=@5 --pax-option=mtime=7.5",
		"bsdtar -czf -", "bsdtar -cf - --format=pax", "bsdtar -cf - --format=gnutar",
	} {
		t.Run(command, func(t *testing.T) {
			random, directories := rand.New(rand.NewPCG(uint64(seed), 0)), []string{t.TempDir()}
			lastFile := ""
			for index := range 40 {
				name := fmt.Sprint(index, []string{"", " \n", "é", strings.Repeat("n", 150)}[random.IntN(4)])
				switch path, kind := filepath.Join(directories[random.IntN(len(directories))], name), random.IntN(6); {
				case kind == 0:
					require.NoError(t, os.Mkdir(path, 0o750))
					directories = append(directories, path)
				case kind == 1:
					require.NoError(t, os.Symlink(name+name, path))
				case kind == 2 && lastFile != "":
					require.NoError(t, os.Link(lastFile, path))
				default:
					offsets := make([]int64, random.IntN(3)*random.IntN(30))
					for index := range offsets {
						offsets[index] = random.Int64N(1 << 20)
					}
					writeSparseFile(t, path, random.Int64N(2)*random.Int64N(2<<20), offsets)
					lastFile = path
				}
			}
			requireSameAsGNUTar(t, runShell(t, directories[0], command+" .", nil))
		})
	}
}

func TestSparseMapAboveOneMebibyte(t *testing.T) {
	const extentCount, stride = 100_000, 2 * tarBlockBytes
	directory, content := t.TempDir(), make([]byte, extentCount*stride)
	for index := range extentCount {
		copy(content[index*stride:], fmt.Sprint(index))
	}
	// GNU tar looks for blocks of zeros only in a file that has a hole.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "image"), content, 0o644))
	content = append(content, make([]byte, 8<<20)...)
	require.NoError(t, os.Truncate(filepath.Join(directory, "image"), int64(len(content))))
	for _, format := range []string{"gnu", "pax"} {
		archive := runShell(t, directory, "tar -cS --hole-detection=raw --format="+format+" image", nil)
		require.Less(t, len(archive), extentCount*stride)
		tree, err := readArchive(t, archive)
		require.NoError(t, err)
		require.Equal(t, chunk.Split(content), tree.Get("image").Chunks, format)
	}
}

func TestCutSparseArchiveIsRefused(t *testing.T) {
	directory, offsets := t.TempDir(), []int64{1 << 13, 1 << 14, 1 << 15, 1 << 16, 1 << 17, 1 << 18}
	writeSparseFile(t, filepath.Join(directory, "image"), 0, offsets)
	for _, format := range []string{"gnu", "pax"} {
		archive := runShell(t, directory, "tar -cS --blocking-factor=1 --format="+format+" image", nil)
		for length := 0; length <= len(archive)-2*tarBlockBytes; length += tarBlockBytes / 2 {
			_, err := readArchive(t, archive[:length])
			require.True(t, apierror.HasCode(err, apierror.InvalidArgument), "%s archive cut at %d: %v", format, length, err)
		}
	}
}

func TestRegularMemberWithAFinalSlashIsADirectory(t *testing.T) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	// The writer refuses such a member. Exchanging a slash for the digit 0, and the reverse, keeps the checksum.
	for _, name := range []string{"empty0", "full0", "full/file"} {
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeReg, Mode: 0o750, Uname: strings.Repeat("owner/", strings.Count(name, "0"))}))
	}
	require.NoError(t, writer.Close())
	requireSameAsGNUTar(t, []byte(strings.NewReplacer("empty0", "empty/", "full0", "full/", "owner/", "owner0").Replace(archive.String())))
}

func TestGzipStreamMayBePaddedButNotCut(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	require.NoError(t, tar.NewWriter(writer).Close())
	require.NoError(t, writer.Close())
	padded := append(compressed.Bytes(), make([]byte, 30)...)
	for length := range len(padded) {
		_, err := readArchive(t, padded[:length])
		require.Equal(t, length >= compressed.Len(), err == nil, "%d of %d bytes: %v", length, compressed.Len(), err)
	}
}
