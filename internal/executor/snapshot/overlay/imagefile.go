package overlay

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/failpoint"
)

const (
	// imageWriteDelay is just below the age at which the kernel writes a page itself. The image of a shorter run never reaches the disk.
	imageWriteDelay = 25 * time.Second
	// unwrittenAttribute is on a mount's private directory until its images are known to be on the disk.
	unwrittenAttribute = "trusted.snapws.unwritten"
)

// An imageFile is an unlinked file that overlays read for as long as they exist. If the kernel fails to write one of its pages, they later
// read zeros there, and only this descriptor can tell. So it stays open while a layer refers to it, or a mount has not seen it written.
type imageFile struct {
	file *os.File

	mutex             sync.Mutex
	referenceCount    int
	isWritten, isLost bool
}

// createImageFile returns a file that write has filled, with one reference.
func (f *layerFactory) createImageFile(write func(*os.File) error) (*imageFile, error) {
	file, err := os.OpenFile(f.directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := write(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &imageFile{file: file, referenceCount: 1}, nil
}

// acquire requires that the caller has a reference, or a layer that has one.
func (i *imageFile) acquire() *imageFile {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.referenceCount++
	return i
}

func (i *imageFile) release() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.referenceCount--; i.referenceCount == 0 {
		i.file.Close()
	}
}

// hasFailed starts no write.
func (i *imageFile) hasFailed() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isLost = i.isLost || !i.isWritten && durable.HasWritebackFailed(i.file)
	return i.isLost
}

// writeBack needs no journal commit, because the file does not outlast a reboot.
func (i *imageFile) writeBack() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.isWritten {
		err := unix.SyncFileRange(int(i.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		i.isWritten, i.isLost = true, i.isLost || err != nil
	}
}

// An imageWatch holds the files of a mount's layers until they are written.
type imageWatch struct {
	mutex  sync.Mutex
	images []*imageFile
	// ended is closed when the mount is.
	ended chan struct{}
}

// watchImages keeps the files of layers for checkImages, and writes them back after imageWriteDelay or when the backend closes.
func (m *mount) watchImages(layers []*layer) error {
	if m.flusher == nil {
		return nil
	}
	b, w, path := m.backend, &imageWatch{ended: make(chan struct{})}, m.backend.state.GetPath(m.id)
	if err := unix.Setxattr(path, unwrittenAttribute, nil, 0); err != nil {
		return os.NewSyscallError("set attribute "+unwrittenAttribute, err)
	}
	for _, l := range layers {
		for _, image := range l.imageFiles {
			w.images = append(w.images, image.acquire())
		}
	}
	images := w.images
	m.imageWatch = w
	b.background.writebacks.Go(func() {
		defer w.releaseImages()
		select {
		case <-w.ended:
			return
		case <-b.closing:
		case <-time.After(imageWriteDelay):
		}
		failpoint.Reach("overlay.write-images")
		for _, image := range images {
			image.writeBack()
		}
		m.checkImages()
		_ = unix.Removexattr(path, unwrittenAttribute) // One that stays costs the next process a sync.
	})
	return nil
}

func (w *imageWatch) releaseImages() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, image := range w.images {
		image.release()
	}
	w.images = nil
}

// checkImages marks the mount's data as lost if the run may have read from an image that the disk has lost.
func (m *mount) checkImages() {
	if w := m.imageWatch; w != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if slices.ContainsFunc(w.images, (*imageFile).hasFailed) {
			_ = m.flusher.MarkDataLost("the writeback of an image of its base failed") // Each capture reports it.
		}
	}
}

// checkInheritedImages is checkImages for the overlay of a process that was killed before it wrote them. Only their file system can tell now.
func (m *mount) checkInheritedImages() {
	path := m.backend.state.GetPath(m.id)
	if _, err := unix.Getxattr(path, unwrittenAttribute, nil); m.flusher == nil || errors.Is(err, unix.ENODATA) {
		return
	}
	if err := m.backend.syncImageDirectory(); err != nil {
		_ = m.flusher.MarkDataLost("syncfs of the file system with an image of its base: " + err.Error()) // Each capture reports it.
	}
	_ = unix.Removexattr(path, unwrittenAttribute) // One that stays costs the next process a sync.
}
