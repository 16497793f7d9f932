package overlay

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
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
	isCompact  bool
	table      *inodeTable
	segments   []string
	// usesDirectIO keeps an image with wrappers from reading ahead across files. Its reads are slower.
	hasWrappers, usesDirectIO bool
	// deviceMutex guards deviceServer and switchingDevices: the stacks of a root and its forks share layers.
	deviceMutex sync.Mutex
	// deviceServer shows those of the segments that were incomplete. It is zero if none was, or all of their devices have switched.
	deviceServer id.Segment
	// switchingDevices names the loop devices over their virtual files.
	switchingDevices []string
	// redirector is nil unless chunks leave the wrappers as they arrive.
	redirector *redirector
	// A scan makes two copies of each byte. segmentPages drops that of the segments that were on disk, and without those imagePages may drop the image's.
	segmentPages, wrapperPages pageDropper
	imagePages                 *recycledImage
	mount                      int
	// holds is empty unless the image has virtual files.
	holds holds
	// imageFiles starts with the image. The others are the wrappers' image and the converted indexes.
	imageFiles []*imageFile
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
// A mount that begins complete does not depend on a device server. awaitsSwitch accepts a layer that will leave its server.
func (l *layer) isUsableFor(base snapshot.Base, awaitsSwitch bool) bool {
	l.deviceMutex.Lock()
	if len(l.switchingDevices) > 0 && l.deviceServer != base.GetDeviceServer() && !slices.ContainsFunc(l.switchingDevices, hasVirtualFile) {
		l.deviceServer, l.switchingDevices = id.Segment{}, nil
	}
	needsOtherServer := !l.deviceServer.IsZero() && l.deviceServer != base.GetDeviceServer()
	willSwitch := awaitsSwitch && len(l.switchingDevices) > 0
	l.deviceMutex.Unlock()
	if l.hasLostWrites() || needsOtherServer && !willSwitch || !l.suitsReadsOf(base) {
		return false
	}
	return !slices.ContainsFunc(l.segments, func(segment string) bool { return !base.HasSegmentFile(segment) })
}

// suitsReadsOf reports whether l has the readahead that base allows. A complete base does not pay for reads through wrappers.
func (l *layer) suitsReadsOf(base snapshot.Base) bool {
	if l.hasWrappers && base.GetDeviceServer().IsZero() {
		return l.redirector != nil
	}
	return !l.hasWrappers || l.usesDirectIO == base.ForbidsReadahead()
}

func (l *layer) hasLostWrites() bool {
	return slices.ContainsFunc(l.imageFiles, (*imageFile).hasFailed)
}

func (l *layer) releaseImageFiles() {
	for _, image := range l.imageFiles {
		image.release()
	}
}

// layerFactory creates and destroys layers.
type layerFactory struct {
	directory string
	// usesLoopDevices is set where the kernel cannot mount an image from a file of this file
	// system (before 6.12, or on tmpfs), cannot stack an overlay on a detached mount (before 6.15), or fails checkShortRead.
	usesLoopDevices bool
	// switchesVirtualFiles is that of snapshot.Traits. Each virtual file then gets a loop device, and without usesLoopDevices a wrapper.
	switchesVirtualFiles bool
	// redirectsChunks is set if the kernel has passed checkRedirect.
	redirectsChunks bool
	holdMount       MountHolder
	recycler        pageRecycler
	background      *background
}

// createLayer returns a layer with one reference. layout turns the layers below into the tree that has digest.
func (f *layerFactory) createLayer(layout *erofs.Layout, digest manifest.Digest, source snapshot.Segments) (*layer, error) {
	locate, workerCount := erofs.Locator(source.LocateChunkFile), maxLocatingWorkers
	if f.usesLoopDevices {
		locate, workerCount = separateAdjacentChunks(locate), 1
	}
	incompleteSegments := f.enableRedirects(layout, source)
	image, err := layout.Build(locate, workerCount)
	if err != nil {
		return nil, err
	}
	file, err := f.writeImage(image)
	if err != nil {
		return nil, err
	}
	l := &layer{digest: digest, entryCount: image.EntryCount, isCompact: layout.IsCompact(), table: newInodeTable(layout), imageFiles: []*imageFile{file}}
	if image.Redirects != nil {
		l.redirector = newRedirector(file.file, image.Redirects, incompleteSegments)
	}
	if err := f.mountImage(l, image.Devices, source); err != nil {
		l.stopTasks()
		l.releaseImageFiles()
		return nil, err
	}
	l.referenceCount.Store(1)
	f.startTasks(l, layout)
	return l, nil
}

// startTasks starts the work that makes reads of a mounted layer cheaper.
func (f *layerFactory) startTasks(l *layer, layout *erofs.Layout) {
	var redirected <-chan struct{}
	if l.redirector != nil {
		redirected, l.wrapperPages.dropsPartialRegions = l.redirector.start(l.mount, &f.background.redirects), true
	}
	l.wrapperPages.start(redirected)
	l.segmentPages.start(nil)
	readsSegmentFiles := !f.usesLoopDevices && (l.deviceServer.IsZero() || l.redirector != nil)
	if readsSegmentFiles && len(l.segmentPages.files) == 0 {
		l.imagePages = f.recycler.addImage(l.mount, layout, l.entryCount)
	}
}

// stopTasks must precede the close of the layer's mount and image files. The tasks need not have started.
func (l *layer) stopTasks() {
	l.segmentPages.close()
	l.wrapperPages.close()
	l.redirector.close()
	l.imagePages.close()
}

// mountImage sets the fields of l that describe its mount and its devices.
func (f *layerFactory) mountImage(l *layer, deviceNames []string, source snapshot.Segments) (err error) {
	var opened, virtualFiles, virtualDevices []*os.File
	defer func() { closeFiles(opened) }()
	// files has what the kernel reads: the image, and then its devices. virtualIndexes are the positions of virtualDevices in it.
	files, virtualIndexes := []*os.File{l.imageFiles[0].file}, []int{}
	if f.usesLoopDevices {
		if files[0], err = attachLoopDevice(files[0], 0, false); err != nil {
			return err
		}
		opened, l.loopDevice = append(opened, files[0]), files[0].Name()
	}
	directCount := len(l.redirector.listSegments())
	for _, deviceName := range deviceNames[:len(deviceNames)-directCount] {
		segment, offset := parseDevice(deviceName)
		file, isVirtual, err := source.OpenSegment(segment)
		if err != nil {
			return err
		}
		if opened = append(opened, file); isVirtual {
			l.deviceServer, virtualFiles = source.GetDeviceServer(), append(virtualFiles, file)
		} else {
			l.segmentPages.addFile(file)
		}
		if f.usesLoopDevices || isVirtual && f.switchesVirtualFiles {
			if file, err = attachLoopDevice(file, offset, isVirtual); err != nil {
				return err
			}
			if opened = append(opened, file); isVirtual {
				virtualDevices, virtualIndexes = append(virtualDevices, file), append(virtualIndexes, len(files))
				l.switchingDevices = append(l.switchingDevices, filepath.Base(file.Name()))
			}
		}
		files, l.segments = append(files, file), append(l.segments, segment)
	}
	for _, segment := range l.redirector.listSegments() {
		file, err := segment.OpenFile()
		if err != nil {
			return err
		}
		files, opened = append(files, file), append(opened, file)
	}
	options, key := []string{"ro"}, "source="
	if l.hasWrappers = len(virtualDevices) > 0 && !f.usesLoopDevices; l.hasWrappers {
		if l.usesDirectIO = source.ForbidsReadahead(); l.usesDirectIO {
			options = append(options, "directio")
		}
		wrappers, restoreReadahead, err := f.openWrappers(l, virtualDevices)
		if err != nil {
			return err
		}
		defer restoreReadahead()
		for index, wrapper := range wrappers {
			files[virtualIndexes[index]], opened = wrapper, append(opened, wrapper)
			l.wrapperPages.addFile(wrapper)
		}
	}
	for _, file := range files {
		name := snapshot.GetDescriptorPath(int(file.Fd())) // Mount options are limited to 255 bytes.
		if f.usesLoopDevices {
			name = file.Name()
		}
		options, key = append(options, key+name), "device="
	}
	if l.mount, err = mountapi.CreateMount("erofs", options, mountapi.SafeAttributes); err != nil || l.deviceServer.IsZero() {
		return err
	}
	if l.holds, err = f.holdMount.createHold(l.mount, virtualFiles); err != nil {
		f.background.closeMount(l.mount) // Nothing has read it.
	}
	return err
}

func (f *layerFactory) writeImage(image erofs.Image) (*imageFile, error) {
	return f.createImageFile(func(file *os.File) error { return image.Write(file) })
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
			l.stopTasks()
			l.releaseImageFiles()
			f.background.closeMount(l.mount, l.holds...)
		}
	}
}
