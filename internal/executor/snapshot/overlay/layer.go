package overlay

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

// maxLocatingWorkers overlap the processor cache misses of their lookups. They share one read lock, which limits the gain of more.
const maxLocatingWorkers = 4

var imageEntriesTotal = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
	Name: "snapws_overlay_image_entries_total",
	Help: "Entries written into EROFS images, during a mount or by a background merge.",
}, []string{"cause"})

// layer is an EROFS image, mounted but attached nowhere, and its file is unlinked. So it needs no cleanup
// after a crash. An overlay holds its own reference in the kernel, and outlives both the layer and this process.
type layer struct {
	// digest names the content of this layer together with those below it. Holding
	// the tree itself would keep it in memory after the cache has unloaded it.
	digest     manifest.Digest
	entryCount int
	table      *inodeTable
	segments   []string
	// deviceServer shows those of the segments that were incomplete. It is zero if none was.
	deviceServer id.Segment
	mount        int
	// image is the unlinked file. hasLostWrites says that the kernel has failed to write it.
	image         *os.File
	hasLostWrites atomic.Bool
	// loopDevice is the image's device if loop devices are in use.
	loopDevice     string
	referenceCount atomic.Int32
}

// acquire returns a copy of layers that holds a reference to each.
func acquire(layers []*layer) []*layer {
	for _, l := range layers {
		l.referenceCount.Add(1)
	}
	return slices.Clone(layers)
}

// isUsableFor reports whether every segment that the layer reads stays intact for as long as base is open.
// A mount that begins complete does not depend on a device server.
func (l *layer) isUsableFor(base snapshot.Base) bool {
	if durable.HasWritebackFailed(l.image) {
		l.hasLostWrites.Store(true)
	}
	if l.hasLostWrites.Load() || !l.deviceServer.IsZero() && l.deviceServer != base.GetDeviceServer() {
		return false
	}
	return !slices.ContainsFunc(l.segments, func(segment string) bool { return !base.HasSegmentFile(segment) })
}

// layerFactory creates and destroys layers.
type layerFactory struct {
	directory string
	// usesLoopDevices is set where the kernel cannot mount an image from a file of this file
	// system (before 6.12, or on tmpfs), cannot stack an overlay on a detached mount (before 6.15), or fails checkShortRead.
	usesLoopDevices bool
	background      *background
}

// createLayer returns a layer with one reference. layout turns the layers below into the tree that has digest.
func (f *layerFactory) createLayer(layout *erofs.Layout, digest manifest.Digest, source snapshot.Segments) (*layer, error) {
	locate, workerCount := erofs.Locator(source.LocateChunkFile), maxLocatingWorkers
	if f.usesLoopDevices {
		locate, workerCount = separateAdjacentChunks(locate), 1
	}
	image, err := layout.Build(locate, workerCount)
	if err != nil {
		return nil, err
	}
	var files []*os.File
	defer func() {
		for _, file := range files {
			file.Close()
		}
	}()
	// addSource returns the name under which the kernel reads file. Mount options are limited to 255 bytes.
	addSource := func(file *os.File, offset uint64, isVirtual bool) (_ string, err error) {
		if files = append(files, file); !f.usesLoopDevices {
			return snapshot.GetDescriptorPath(int(file.Fd())), nil
		}
		if file, err = attachLoopDevice(file, offset, isVirtual); err != nil {
			return "", err
		}
		files = append(files, file)
		return file.Name(), nil
	}
	imageFile, err := f.writeImage(image)
	if err != nil {
		return nil, err
	}
	imagePath, err := addSource(imageFile, 0, false)
	if err != nil {
		return nil, err
	}
	options := []string{"ro", "source=" + imagePath}
	l := &layer{digest: digest, entryCount: image.EntryCount, table: newInodeTable(layout)}
	for _, device := range image.Devices {
		segment, offset := parseDevice(device)
		file, isVirtual, err := source.OpenSegment(segment)
		if isVirtual {
			l.deviceServer = source.GetDeviceServer()
		}
		if err == nil {
			device, err = addSource(file, offset, isVirtual)
		}
		if err != nil {
			return nil, err
		}
		l.segments, options = append(l.segments, segment), append(options, "device="+device)
	}
	l.referenceCount.Store(1)
	if f.usesLoopDevices {
		l.loopDevice = imagePath
	}
	if l.mount, err = mountapi.CreateMount("erofs", options, mountapi.SafeAttributes); err != nil {
		return nil, err
	}
	l.image, files = imageFile, files[1:]
	return l, nil
}

func (f *layerFactory) writeImage(image erofs.Image) (*os.File, error) {
	file, err := os.OpenFile(f.directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := image.Write(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// openMount returns a new detached mount of the layer.
func (f *layerFactory) openMount(l *layer) (int, error) {
	if f.usesLoopDevices {
		// Older kernels cannot clone a detached mount, but mounts of one block device share its superblock.
		return mountapi.CreateMount("erofs", []string{"ro", "source=" + l.loopDevice}, mountapi.SafeAttributes)
	}
	return cloneMount(l.mount)
}

func (f *layerFactory) release(layers ...*layer) {
	for _, l := range layers {
		if l.referenceCount.Add(-1) == 0 {
			l.image.Close() // The mount still refers to the file, so this frees nothing.
			f.background.closeMount(l.mount)
		}
	}
}
