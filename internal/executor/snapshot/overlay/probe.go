package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
)

// probe builds a small mount, renames a base directory in it and reads a file. Kernel
// versions do not tell what is built in, what a container permits, or what the data directory supports.
func (b *Backend) probe() error {
	spec := snapshot.Spec{ID: id.New[id.Mount]()}
	defer b.state.Remove(spec.ID) //nolint:errcheck // Open removes a pending mount.
	directory, err := b.createDirectory(spec, record{IsPending: true})
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	segment, content := filepath.Join(b.state.GetPath(spec.ID), "segment"), bytes.Repeat([]byte{1}, erofs.BlockSize)
	if err := os.WriteFile(segment, content, 0o600); err != nil {
		return err
	}
	image, err := b.layers.createLayer(erofs.NewLayout(snapshot.Layer{
		"":    {{Path: "old", Kind: manifest.Directory, Mode: 0o700}},
		"old": {{Path: "old/file", Kind: manifest.File, Mode: 0o600, Size: erofs.BlockSize, Chunks: chunk.Split(content)}},
	}), manifest.Digest{}, func(chunk.Hash) (string, int64, bool) { return segment, 0, true })
	if err != nil {
		return err
	}
	defer b.layers.release(image)
	overlay, err := b.stackOnLayers(spec, directory, []*layer{image}, "volatile") // Its end must not wait for a sync.
	if err != nil {
		return err
	}
	defer unix.Close(overlay)
	if err := unix.Renameat(overlay, "old", overlay, "new"); err != nil {
		return fmt.Errorf("rename a lower directory: %w", err)
	}
	actual, err := os.ReadFile(snapshot.GetDescriptorPath(overlay) + "/new/file")
	if err == nil && !bytes.Equal(actual, content) {
		err = errors.New("a test mount returned wrong data")
	}
	return err
}
