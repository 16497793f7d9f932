package nomount

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
)

// buildArchive gives each file its name as its content.
func buildArchive(t *testing.T, headers ...tar.Header) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, header := range headers {
		if header.Typeflag == 0 {
			header.Typeflag, header.Size = tar.TypeReg, int64(len(header.Name))
		}
		require.NoError(t, writer.WriteHeader(&header))
		_, err := writer.Write([]byte(header.Name)[:header.Size])
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

func compressWithGzip(t *testing.T, data []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.Bytes()
}

func compressWithZstd(t *testing.T, data []byte) []byte {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	return encoder.EncodeAll(data, nil)
}

func (f *fixture) createFromTar(archive []byte) (client.CreateResult, error) {
	return f.writer.Create(f.t.Context(), f.workspace, client.CreateOptions{FromTar: bytes.NewReader(archive)})
}

func testTarFormats(t *testing.T, f *fixture) {
	f.create(oddTree + "; head -c 1500000 /dev/urandom >random; truncate -s 1M sparse; mkdir -p $(seq -s / 100)")
	directory := t.TempDir()
	f.runScript(directory, "snapws export $WS --output plain")
	archive, err := os.ReadFile(filepath.Join(directory, "plain"))
	require.NoError(t, err)
	for name, compressed := range map[string][]byte{"zstd": compressWithZstd(t, archive), "gzip": compressWithGzip(t, archive)} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), slices.Concat(compressed, make([]byte, 999)), 0o644))
	}
	f.runScript(directory, `set -o pipefail
		for name in plain zstd gzip; do snapws create $WS-$name --from-tar $name; snapws export $WS-$name | cmp - plain; done
		for replayed in false true; do
			snapws export $WS | snapws create $WS-pipe --from-tar - --request-id key --json | tee /dev/stderr | grep "replayed.:$replayed"
		done
		mkdir tree; tar -xpf plain -C tree; fallocate --dig-holes tree/sparse
		tar -C tree --sparse -cz . | snapws create $WS-gnu --from-tar -
		mkdir copy; snapws export $WS-gnu | tar -xC copy; diff -r --no-dereference tree copy
		cd tree; git init -q; git add d; git -c user.name=a -c user.email=a@example.com commit -qm a; git archive HEAD | snapws create $WS-archive --from-tar -
		test "$(snapws cat $WS-archive d/a)" = a
		tar -c .git d | snapws create $WS-repository --from-tar -
		mkdir ../repository; cd ../repository; snapws export $WS-repository | tar -x; git fsck --full; test -z "$(git status --porcelain)"`)
}

func testTarMembers(t *testing.T, f *fixture) {
	result, err := f.createFromTar(buildArchive(t,
		tar.Header{Name: "a/b/file", Mode: 0o640, PAXRecords: map[string]string{"SCHILY.xattr.user.x": "1"}},
		tar.Header{Name: "hard", Typeflag: tar.TypeLink, Linkname: "./a/b/file"},
		tar.Header{Name: "pipes/fifo", Typeflag: tar.TypeFifo},
		tar.Header{Name: "twice"}, tar.Header{Name: "./twice"},
		tar.Header{Name: "replaced"}, tar.Header{Name: "replaced", Typeflag: tar.TypeFifo},
		tar.Header{Name: "second-name", Typeflag: tar.TypeLink, Linkname: "replaced"},
		tar.Header{Name: "twice", Typeflag: tar.TypeChar}, tar.Header{Name: "./twice"},
		tar.Header{Name: "old", ModTime: time.Date(1500, 1, 1, 0, 0, 0, 0, time.UTC)},
	))
	require.NoError(t, err)
	var skipped []string
	for _, path := range result.Skipped {
		skipped = append(skipped, path.Path)
	}
	assert.Equal(t, []string{"a/b/file", "hard", "old", "pipes/fifo", "replaced", "second-name"}, skipped)
	assert.Equal(t, []string{"a", "a/b", "a/b/file", "hard", "old", "pipes", "twice"}, f.listPaths("", client.ListOptions{Recursive: true}))
	f.requireContent("hard", "a/b/file")
	f.requireContent("twice", "./twice")
	_, err = f.createFromTar(make([]byte, 8<<20))
	assert.ErrorIs(t, err, client.ErrAlreadyExists)
}

func testTarRefusals(t *testing.T, f *fixture) {
	valid := buildArchive(t, tar.Header{Name: "a"}, tar.Header{Name: "b"})
	gzipped, zstdFrame := compressWithGzip(t, valid), compressWithZstd(t, valid)
	gzipped[len(gzipped)-6]++ // Its checksum.
	for _, test := range []struct {
		archive []byte
		message string
	}{
		{buildArchive(t, tar.Header{Name: "../x"}), `"../x" escapes the workspace root`},
		{buildArchive(t, tar.Header{Name: "a/../../x"}), "escapes the workspace root"},
		{buildArchive(t, tar.Header{Name: "/x"}), `"/x" escapes the workspace root`},
		{buildArchive(t, tar.Header{Name: "l", Typeflag: tar.TypeSymlink, Linkname: ".."}, tar.Header{Name: "l/x"}), `through the symbolic link "l"`},
		{buildArchive(t, tar.Header{Name: "l", Typeflag: tar.TypeLink, Linkname: "../x"}), "no earlier file of the archive"},
		{buildArchive(t, tar.Header{Name: "a/b"}, tar.Header{Name: "a"}), `below the file "a"`},
		{buildArchive(t, tar.Header{Name: "a/b"}, tar.Header{Name: "a", Typeflag: tar.TypeFifo}), `below the FIFO "a"`},
		{buildArchive(t, tar.Header{Name: "a"}, tar.Header{Name: "a/b", Typeflag: tar.TypeFifo}), `below the file "a"`},
		{nil, "end-of-archive marker"},
		{valid[:1024], "end-of-archive marker"},
		{valid[:512], "unexpected EOF"},
		{gzipped, "checksum"},
		{zstdFrame[:len(zstdFrame)-2], "not a complete tar archive"},
		{newRandomBytes(4096), "not a complete tar archive"},
	} {
		_, err := f.createFromTar(test.archive)
		assert.ErrorIs(t, err, client.ErrInvalidArgument, test.message)
		assert.ErrorContains(t, err, test.message)
	}
	_, err := f.createFromTar(valid)
	assert.NoError(t, err)
}
