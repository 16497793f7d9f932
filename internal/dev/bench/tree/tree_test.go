package tree

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestSpecMeetsItsSize(t *testing.T) {
	for _, spec := range []Spec{Large(1), Small(2), NewSpec(3, 10, 20_000), NewSpec(4, 1, 3_000_000_000)} {
		var total int64
		for index := range spec.FileCount {
			total += spec.GetFile(index).Size
		}
		require.InEpsilon(t, spec.TotalBytes, total, 0.01, "%+v", spec)
	}
	require.InEpsilon(t, medianFileBytes, Large(1).GetFile(40_000).Size, 0.01)
	require.Greater(t, Large(1).GetFile(79_999).Size, int64(150_000_000))
}

func TestTextCompressesLikeSourceCode(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	getRatio := func(isText bool) float64 {
		var buffer bytes.Buffer
		_, err := Content{Seed: 1, Size: 1 << 20, IsText: isText}.WriteTo(&buffer)
		require.NoError(t, err)
		require.Equal(t, 1<<20, buffer.Len())
		return float64(buffer.Len()) / float64(len(encoder.EncodeAll(buffer.Bytes(), nil)))
	}
	require.InDelta(t, 4.5, getRatio(true), 1)
	require.InDelta(t, 1, getRatio(false), 0.01)
}

func TestGenerateDependsOnlyOnTheSpec(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for index, seed := range []uint64{1, 1, 2} {
		require.NoError(t, Generate(directories[index], NewSpec(seed, 100, 500_000)))
	}
	require.NoError(t, Compare(directories[0], directories[1]))
	require.Error(t, Compare(directories[0], directories[2]))
}

func TestCompareFindsEachKindOfDifference(t *testing.T) {
	spec := NewSpec(1, 20, 100_000)
	source := t.TempDir()
	require.NoError(t, Generate(source, spec))
	file := spec.GetFile(0)
	changes := map[string]func(fullPath string) error{
		"mode":            func(fullPath string) error { return os.Chmod(fullPath, 0o400) },
		"mtime":           func(fullPath string) error { return SetModifiedTime(fullPath, file.Modified.Add(1)) },
		"link mtime":      func(fullPath string) error { return SetModifiedTime(fullPath+".link", time.Unix(1, 0)) },
		"empty directory": func(fullPath string) error { return os.Remove(fullPath + ".empty") },
		"added file":      func(fullPath string) error { return os.WriteFile(fullPath+"\xff", nil, 0o644) },
		"content": func(fullPath string) error {
			if err := os.WriteFile(fullPath, slices.Repeat([]byte{0}, int(file.Size)), 0); err != nil {
				return err
			}
			return SetModifiedTime(fullPath, file.Modified)
		},
	}
	for name, change := range changes {
		target := t.TempDir()
		require.NoError(t, Copy(source, target))
		require.NoError(t, Compare(source, target))
		require.NoError(t, change(filepath.Join(target, file.Path)))
		require.ErrorContains(t, Compare(source, target), "1 paths differ", name)
	}
}
