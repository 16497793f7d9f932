//go:build integration

package peers_test

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/test/testcluster"
)

// BenchmarkLimits runs the main job on workspaces that are exactly at a limit, and checks the refusals one past it.
// Each case needs about 15 GB of disk.
func BenchmarkLimits(b *testing.B) {
	b.Run("entries", measureEntryLimit)
	b.Run("one-file", measureLargestFile)
	b.Run("distinct-chunks", measureDistinctChunks)
}

func (t *commandTimer) timeRefusal(name string, call func(context.Context, *client.Client) error) {
	t.timeOutput(name, nil, nil, func(ctx context.Context, c *client.Client) error {
		if err := call(ctx, c); !errors.Is(err, client.ErrLimitExceeded) {
			return fmt.Errorf("%s returned %w, expected limit_exceeded", name, err)
		}
		return nil
	})
}

// timeCreateAtLimit first has the import of source with one more file of one byte refused.
func (t *commandTimer) timeCreateAtLimit(source string) {
	require.NoError(t.b, appendToFile(source+"/excess", "x"))
	t.timeRefusal("refused create", func(ctx context.Context, c *client.Client) error {
		_, err := c.Create(ctx, workspace, client.CreateOptions{From: source})
		return err
	})
	require.NoError(t.b, os.Remove(source+"/excess"))
	t.timeCreate(source)
}

func (t *commandTimer) timeRefusedCommit(name, directory string) {
	require.NoError(t.b, appendToFile(directory+"/excess", "x"))
	t.timeRefusal(name, func(ctx context.Context, c *client.Client) error {
		_, err := c.Commit(ctx, directory, client.CommitOptions{})
		return err
	})
	require.Equal(t.b, "x", readFile(t.b, directory+"/excess"))
	require.Equal(t.b, t.head, t.readHead(workspace))
	require.NoError(t.b, os.Remove(directory+"/excess"))
}

// measureFullMount works in a mount of a full workspace, whose file "d/byte" has one byte.
func (t *commandTimer) measureFullMount(first string) {
	b, second := t.b, t.cluster.NewPath()
	t.timeRefusedCommit("refusal by the executor", first)
	require.NoError(b, os.Remove(first+"/d/byte"))
	t.timeCommit("commit a deletion", first, -1)
	// Each of the two mounts is within the limits, and their merge is not.
	t.timeMount("warm mount", second)
	require.NoError(b, appendToFile(first+"/last", "x"))
	t.timeCommit("commit a new file", first, 1)
	t.timeRefusedCommit("refusal by storage", second)
	t.timeUnmount("unmount", second)
	require.NoError(b, os.Rename(first+"/d", first+"/renamed"))
	t.timeCommit("commit a rename", first, 0)
	t.timeUnmount("unmount after the rename", first)
	t.timeCollectAndVerify()
}

// measureEntryLimit uses directories of 1,000 entries. Every second file is empty, to save disk, and the others are distinct.
func measureEntryLimit(b *testing.B) {
	const directoryLength, workerCount = 1000, 8
	source := b.TempDir()
	require.NoError(b, errors.Join(os.Mkdir(source+"/d", 0o755), appendToFile(source+"/d/byte", "x")))
	require.NoError(b, runConcurrently(workerCount, func(worker int) (err error) {
		for index := 0; index < manifest.MaxEntryCount-2 && err == nil; index++ {
			if index/directoryLength%workerCount != worker {
				continue
			}
			if directory := fmt.Sprintf("%s/d/directory%d", source, index/directoryLength); index%directoryLength == 0 {
				err = os.Mkdir(directory, 0o755)
			} else {
				err = os.WriteFile(fmt.Sprintf("%s/file%d", directory, index), bytes.Repeat(fmt.Appendln(nil, index), index%2), 0o644)
			}
		}
		return err
	}))
	t := startCommandTimer(b, testcluster.Overlay, goClient)
	t.timeCreateAtLimit(source)
	require.EqualValues(b, manifest.MaxEntryCount, t.head.EntryCount)
	mount := t.cluster.NewPath()
	t.timeMount("cold mount", mount)
	require.NoError(b, tree.Compare(source, mount))
	t.measureFullMount(mount)
}

// A sparseFile has zeros, and at each multiple of stride the number start + offset + 1.
type sparseFile struct {
	path                string
	start, size, stride int64
}

func (f sparseFile) write(directory string) error {
	path := filepath.Join(directory, f.path)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	for offset := int64(0); offset < f.size && err == nil; offset += f.stride {
		_, err = file.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(f.start+offset+1)), offset)
	}
	return errors.Join(err, file.Truncate(f.size), file.Close())
}

func (f sparseFile) check(content io.Reader) error {
	expected, actual := make([]byte, chunk.MaxSize), make([]byte, chunk.MaxSize)
	for offset := int64(0); offset < f.size; offset += chunk.MaxSize {
		if clear(expected[:8]); offset%f.stride == 0 {
			binary.BigEndian.PutUint64(expected, uint64(f.start+offset+1))
		}
		length := min(chunk.MaxSize, f.size-offset)
		if _, err := io.ReadFull(content, actual[:length]); err != nil || !bytes.Equal(expected[:length], actual[:length]) {
			return errors.Join(err, fmt.Errorf("%q differs in the chunk at offset %d", f.path, offset))
		}
	}
	return nil
}

// measureLargestFile repeats the chunk of zeros, so that the cache needs only 512 MiB.
func measureLargestFile(b *testing.B) {
	source, file := b.TempDir(), sparseFile{path: "d/file", size: manifest.MaxWorkspaceBytes - 1, stride: 64 << 20}
	require.NoError(b, errors.Join(file.write(source), appendToFile(source+"/d/byte", "x")))
	t := startCommandTimer(b, testcluster.Overlay, goClient)
	t.timeCreateAtLimit(source)
	require.EqualValues(b, manifest.MaxWorkspaceBytes, t.head.TotalBytes)
	mount := t.cluster.NewPath()
	t.timeMount("cold mount", mount)
	content, err := os.Open(filepath.Join(mount, file.path))
	require.NoError(b, err)
	require.NoError(b, errors.Join(file.check(content), content.Close()))
	t.measureFullMount(mount)
}

// measureDistinctChunks repeats no chunk, so storage handles every one. A mount would need a cache of that size, so an export reads it back.
func measureDistinctChunks(b *testing.B) {
	const fileBytes = 1 << 30
	source, files := b.TempDir(), make([]sparseFile, manifest.MaxWorkspaceBytes/fileBytes)
	for index := range files {
		files[index] = sparseFile{path: fmt.Sprintf("file%03d", index), start: int64(index) * fileBytes, size: fileBytes, stride: chunk.MaxSize}
		require.NoError(b, files[index].write(source))
	}
	t := startCommandTimer(b, testcluster.Overlay, goClient)
	t.timeCreateAtLimit(source)
	require.EqualValues(b, manifest.MaxWorkspaceBytes, t.head.TotalBytes)
	t.timeCollectAndVerify()
	t.timeOutput("refused lazy mount", nil, nil, func(ctx context.Context, c *client.Client) error {
		if _, err := c.Mount(ctx, workspace, t.cluster.NewPath(), client.MountOptions{Lazy: true}); !errors.Is(err, client.ErrNoSpace) {
			return fmt.Errorf("a mount that exceeds the cache returned %w, expected no_space", err)
		}
		return nil
	})
	t.timeOutput("checked export", nil, nil, func(ctx context.Context, c *client.Client) error {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { writer.CloseWithError(c.Export(ctx, workspace, 0, writer)) }()
		archive := tar.NewReader(reader)
		for _, file := range files {
			if _, err := archive.Next(); err != nil {
				return err
			}
			if err := file.check(archive); err != nil {
				return err
			}
		}
		return nil
	})
}
