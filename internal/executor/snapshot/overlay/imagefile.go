package overlay

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

// An imageFile is an unlinked file that overlays read for as long as they exist. If the kernel fails to write one of its pages, they later read
// zeros there, and no later process can tell. So its writeback starts at once, and a failure is recorded in each mount that reads it.
type imageFile struct {
	file *os.File
	// writebackErr is final once isWritten is closed.
	isWritten    chan struct{}
	writebackErr error
}

// createImageFile returns a file that write has filled. The caller releases it with closeImageFile.
func (f *layerFactory) createImageFile(write func(*os.File) error) (*imageFile, error) {
	file, err := os.OpenFile(f.directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := write(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	image := &imageFile{file: file, isWritten: make(chan struct{})}
	f.background.writebacks.Go(func() {
		defer close(image.isWritten)
		failpoint.Reach("overlay.write-image")
		// The file does not outlast a reboot, so it needs no journal commit.
		image.writebackErr = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	return image, nil
}

// closeImageFile closes the descriptor after the writeback. A mount that refers to the file keeps its content.
func (f *layerFactory) closeImageFile(image *imageFile) {
	f.background.writebacks.Go(func() {
		<-image.isWritten
		image.file.Close()
	})
}

// hasFailed does not wait for the writeback.
func (i *imageFile) hasFailed() bool {
	select {
	case <-i.isWritten:
		return i.writebackErr != nil
	default:
		return false
	}
}

// watchImages marks the mount's data as lost if the writeback of one of its layers' files fails, and then closes m.areImagesWritten.
func (m *mount) watchImages(layers []*layer) {
	var images []*imageFile
	for _, l := range layers {
		images = append(images, l.imageFiles...)
	}
	areWritten, flusher := make(chan struct{}), m.flusher
	m.areImagesWritten = areWritten
	m.backend.background.writebacks.Go(func() {
		defer close(areWritten)
		for _, image := range images {
			if <-image.isWritten; image.writebackErr != nil && flusher != nil {
				_ = flusher.MarkDataLost("writeback of an image of its base: " + image.writebackErr.Error()) // Each capture reports it.
			}
		}
	})
}

// waitForImages precedes a capture, which then fails if the run may have read from an image that the disk has lost.
func (m *mount) waitForImages(ctx context.Context) error {
	if m.areImagesWritten == nil {
		return nil
	}
	select {
	case <-m.areImagesWritten:
		return nil
	case <-ctx.Done():
		return apierror.New(apierror.Busy, "the call ended while the mount's images were being written to its disk")
	}
}
