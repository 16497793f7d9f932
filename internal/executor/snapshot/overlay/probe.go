package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/moby/sys/capability"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

// probeSegment is the path of a file that has every chunk at its start.
type probeSegment string

func (p probeSegment) LocateChunkFile(chunk.Hash) (string, int64, bool) { return string(p), 0, true }
func (probeSegment) ForbidsReadahead() bool                             { return false }
func (probeSegment) GetDeviceServer() id.Segment                        { return id.Segment{} }

func (probeSegment) OpenSegment(path string) (*os.File, bool, error) {
	file, err := os.Open(path)
	return file, false, err
}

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
	if err := createUpper(directory, spec); err != nil {
		return err
	}
	segment, content := filepath.Join(b.state.GetPath(spec.ID), "segment"), bytes.Repeat([]byte{1}, erofs.BlockSize)
	if err := os.WriteFile(segment, content, 0o600); err != nil {
		return err
	}
	image, err := b.layers.createLayer(erofs.NewLayout(snapshot.Layer{
		"": {
			{Path: "old", Kind: manifest.Directory, Mode: 0o700},
			{Path: "short", Kind: manifest.File, Mode: 0o600, Size: 2 * erofs.BlockSize, Chunks: make([]chunk.Hash, 1)},
		},
		"old": {{Path: "old/file", Kind: manifest.File, Mode: 0o600, Size: erofs.BlockSize, Chunks: chunk.Split(content)}},
	}, !b.layers.usesLoopDevices), manifest.Digest{}, probeSegment(segment))
	if err != nil {
		return err
	}
	defer b.layers.release(image)
	overlay, err := snapshot.CreateProbeOverlay(func(options ...string) (int, error) {
		return b.stackOnLayers(spec, directory, []*layer{image}, options...)
	})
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
	if err != nil || b.layers.usesLoopDevices {
		return err
	}
	return checkShortRead(snapshot.GetDescriptorPath(overlay) + "/short")
}

// checkShortRead fails unless the kernel refuses to read path, a file of two blocks whose device has one.
// Without Linux commit eade54040384, a file-backed image pads a short read of its device with zeros and caches
// them. Killing a reader causes such a read, and other runs then get the zeros. See journal/kernel-checks.md.
var checkShortRead = func(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	switch _, err := file.ReadAt(make([]byte, erofs.BlockSize), erofs.BlockSize); {
	case err == nil:
		return errors.New("this kernel pads short reads of a file-backed EROFS image with zeros (fixed by Linux commit eade54040384)")
	case errors.Is(err, unix.EIO):
		return nil
	default:
		return err
	}
}

// checkRedirect fails unless a mounted image follows the redirect of a chunk index that the kernel has cached, and numbers its inodes as expected.
// The kernel does not promise the first. The two devices of this image differ, so a read shows which one it used.
func (f *layerFactory) checkRedirect() error {
	const filePath = "directory/file"
	layout := erofs.NewLayout(snapshot.Layer{
		"":          {{Path: "directory", Kind: manifest.Directory, Mode: 0o700}, {Path: "last", Kind: manifest.Directory}},
		"directory": {{Path: filePath, Kind: manifest.File, Mode: 0o600, Size: 1, Chunks: make([]chunk.Hash, 1)}},
	}, false) // Only the last inode has a block to itself.
	layout.EnableRedirects(func(string) bool { return true })
	image, err := layout.Build(probeSegment("").LocateChunkFile, 1)
	if err != nil {
		return err
	}
	imageFile, err := f.writeImage(image)
	if err != nil {
		return err
	}
	defer imageFile.release()
	options := []string{"ro", "source=" + snapshot.GetDescriptorPath(int(imageFile.file.Fd()))}
	for deviceID := range byte(2) {
		device, err := f.createImageFile(func(file *os.File) error {
			_, err := file.Write(bytes.Repeat([]byte{deviceID + 1}, erofs.BlockSize))
			return err
		})
		if err != nil {
			return err
		}
		defer device.release()
		options = append(options, "device="+snapshot.GetDescriptorPath(int(device.file.Fd())))
	}
	mount, err := mountapi.CreateMount("erofs", options, mountapi.SafeAttributes)
	if err != nil {
		return err
	}
	defer f.background.closeMount(mount)
	if actual, expected := getInodeNumber(mount, filePath), layout.ListInodes()[0].Number; actual != uint64(expected) {
		return fmt.Errorf("an inode of the metabox has number %d, expected %d", actual, expected)
	}
	if _, err := image.Redirects.ListTables()[0].Redirect(imageFile.file, 0, erofs.BlockSize); err != nil {
		return err
	}
	metabox, err := openMetabox(mount)
	if err != nil {
		return err
	}
	defer metabox.Close()
	const maxEvictionCount = 100 // An eviction skips a page that the kernel is moving.
	for count, residentBytes := 0, int64(1); residentBytes > 0 && count < maxEvictionCount; count++ {
		evictPages(metabox, 0, 0)
		if residentBytes, err = countResidentBytes(metabox, 0, 0); err != nil {
			return os.NewSyscallError("cachestat", err)
		}
	}
	content, err := os.ReadFile(snapshot.GetDescriptorPath(mount) + "/" + filePath)
	if err == nil && !bytes.Equal(content, []byte{2}) {
		err = fmt.Errorf("a redirected chunk has the content %v, expected that of device 2", content)
	}
	return err
}

// GetTraits implements snapshot.Backend.
func (b *Backend) GetTraits() snapshot.Traits {
	return snapshot.Traits{UsesLoopDevices: b.layers.usesLoopDevices, EnforcesSizeLimits: true, SwitchesVirtualFiles: b.layers.switchesVirtualFiles}
}

// checkFileHandles fails unless this process may open files by their handles. Otherwise it could not verify the segments of a surviving
// mount, which would be fenced after a restart, nor tell to which mount a rename belongs.
func checkFileHandles() error {
	if missing := environment.FindMissing(capability.CAP_DAC_READ_SEARCH); len(missing) > 0 {
		return fmt.Errorf("the executor lacks %s, which it needs to open files by their handles", missing[0])
	}
	return nil
}
