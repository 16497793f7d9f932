// Package overlay is the snapshot backend that shows a generation through overlayfs:
//
//	upper directory   private to the run; a capture walks only this
//	EROFS deltas      the paths that differ from the layers below
//	EROFS base image  every path of an earlier generation; inodes point into cache segments
//
// An incomplete segment is a virtual file of package device. Only reads of its missing chunks need this process.
package overlay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/pool"
	"github.com/quillfern/snapws/internal/executor/snapshot/statedir"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/mountapi"
)

// Name is the name of this backend.
const Name = "overlay"

const (
	recordVersion = 1
	// recordAttribute holds the record on a mount's private directory: unlike a file, it is replaced atomically without an fsync.
	recordAttribute = "trusted.snapws"
	maxOwnerCount   = 1024
)

// ErrUnsupported reports that the kernel, the privileges or the data directory do not allow this backend.
var ErrUnsupported = errors.New("the overlay backend is not available")

// record is the stored state of a mount.
type record struct {
	Version int `json:"version"`
	// IsPending is set until the mount's initial changes are complete and it may be published.
	IsPending bool `json:"pending,omitempty"`
	// Replaces has ended if this mount is not pending.
	Replaces        id.Mount `json:"replaces,omitzero"`
	IsTargetCreated bool     `json:"target_created,omitempty"`
	// Covered is the mount point, unless IsTargetCreated.
	Covered snapshot.CoveredDirectory `json:"covered,omitzero"`
	// UnattachedIn is Backend.attachment from just before the first overlay is attached until just after. No run can have written meanwhile.
	UnattachedIn string `json:"unattached_in,omitempty"`
	// Device is that of the last overlay.
	Device bootDevice `json:"device,omitzero"`
	snapshot.AttachmentRecord
}

// Options selects variants of the backend.
type Options struct {
	// ForceLoopDevices takes the path of kernels before 6.15 on any kernel. It gains nothing, so it is
	// off; turn it on to test that path. journal/lower-layer.md has its cost.
	ForceLoopDevices bool
	Pool             pool.Options
	// HoldMount may be nil if no base has virtual files.
	HoldMount MountHolder
}

// background runs the work that would otherwise delay a request.
type background struct {
	// closes wait for an RCU grace period. Mounts start them, so they must not queue behind syncs.
	closes errgroup.Group
	// syncs end overlays, and wait for a sync of the upper file system. At the limit, unmounts wait.
	syncs  errgroup.Group
	merges errgroup.Group
	// writebacks has one goroutine for each imageWatch.
	writebacks sync.WaitGroup
	// redirects has one goroutine for each redirector.
	redirects sync.WaitGroup
}

// closeMount takes the references of held.
func (b *background) closeMount(descriptor int, held ...*hold) {
	b.closes.Go(func() error { return holds(held).closeAndRelease(descriptor) })
}

// closeOverlay closes the last descriptor of a writable overlay. It takes the references of held.
func (b *background) closeOverlay(descriptor int, held ...*hold) {
	b.syncs.Go(func() error { return holds(held).closeAndRelease(descriptor) })
}

// Backend implements snapshot.Backend.
type Backend struct {
	state  *statedir.Directory
	bootID string
	// attachment is the snapshot.GetAttachment of the data directory.
	attachment string
	// syncImageDirectory calls syncfs once, on imageDirectory.
	syncImageDirectory func() error
	imageDirectory     *os.File
	// mountsPath is the parent of the private directories.
	mountsPath string
	// safeMounts is mountsPath on a nodev mount, so that a capture cannot be made to open a device.
	safeMounts int
	layers     *layerCache
	padding    padding
	pool       *pool.Pool
	background background
	reaper     *reaper
	flushers   snapshot.FlushGroup
	// inherited has the overlays that were mounted at Open.
	inherited map[id.Mount]kernelMount

	namespaceMutex sync.Mutex
	namespaces     *simplelru.LRU[owner, *os.File]

	closing chan struct{}
	evictor sync.WaitGroup
}

type kernelMount struct {
	path   string
	device uint64
}

// Open opens the backend and completes or undoes what a crash interrupted. directory has no symbolic links.
func Open(directory string, options Options) (*Backend, error) {
	bootID, err := snapshot.GetBootID()
	if err != nil {
		return nil, err
	}
	state, err := statedir.Open(directory)
	if err != nil {
		return nil, err
	}
	b := &Backend{state: state, bootID: bootID, mountsPath: filepath.Dir(state.GetPath(id.Mount{})), safeMounts: -1, closing: make(chan struct{})}
	if b.imageDirectory, err = os.Open(directory); err != nil {
		state.Close()
		return nil, err
	}
	b.syncImageDirectory = sync.OnceValue(func() error { return unix.Syncfs(int(b.imageDirectory.Fd())) })
	var readerLoad sync.WaitGroup // It takes several times as long as the first unmount or rebase, which would wait for it.
	readerLoad.Go(func() { getReferenceReader() })
	defer readerLoad.Wait()
	b.reaper = startReaper(b.mountsPath)
	b.background.closes.SetLimit(256)
	b.background.syncs.SetLimit(128) // A frozen overlay takes two slots, and one thread.
	b.background.merges.SetLimit(2)
	usesLoopDevices := options.ForceLoopDevices || failpoint.Override("overlay.loop-devices", 0) == 1
	b.layers = newLayerCache(&layerFactory{directory: directory, usesLoopDevices: usesLoopDevices, holdMount: options.HoldMount, background: &b.background})
	b.namespaces, _ = simplelru.NewLRU(maxOwnerCount, func(_ owner, namespace *os.File) { namespace.Close() }) // The size is positive.
	if err = cmp.Or(b.openSafeMounts(), checkFileHandles()); err == nil {
		if err = b.probe(); err != nil && !b.layers.usesLoopDevices {
			slog.Debug("trying loop devices", "error", err)
			b.layers.usesLoopDevices = true
			err = b.probe()
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrUnsupported, err), b.Close())
	}
	b.attachment = snapshot.GetAttachment(bootID, b.safeMounts)
	switchErr := checkLoopSwitch(directory)
	if b.layers.switchesVirtualFiles = switchErr == nil && failpoint.Override("overlay.switches-files", 1) == 1; switchErr != nil {
		slog.Info("loop devices cannot switch their files", "cause", switchErr)
	}
	if b.layers.switchesVirtualFiles && !b.layers.usesLoopDevices {
		redirectErr := b.layers.checkRedirect()
		if b.layers.redirectsChunks = redirectErr == nil && failpoint.Override("overlay.redirects-chunks", 1) == 1; redirectErr != nil {
			slog.Info("mounts that begin incomplete read all content through loop devices", "cause", redirectErr)
		}
	}
	replacedPins, err := b.removeEndedMounts()
	if err == nil {
		err = b.openPool(directory, options.Pool)
	}
	if closeTogether(replacedPins); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	b.evictor.Go(func() {
		for ticks := time.Tick(idleTimeout / 10); ; {
			select {
			case <-b.closing:
				return
			case now := <-ticks:
				b.layers.evict(now)
			}
		}
	})
	return b, nil
}

func (b *Backend) openSafeMounts() (err error) {
	if b.safeMounts, err = unix.OpenTree(unix.AT_FDCWD, b.mountsPath, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC); err != nil {
		return fmt.Errorf("create a mount, which needs CAP_SYS_ADMIN: %w", err)
	}
	attributes := unix.MountAttr{Attr_set: mountapi.SafeAttributes, Attr_clr: unix.MOUNT_ATTR__ATIME}
	return os.NewSyscallError("mount_setattr", unix.MountSetattr(b.safeMounts, "", unix.AT_EMPTY_PATH, &attributes))
}

// getSource returns the name of a mount in the mount table: its private directory, cut to the kernel's limit.
func (b *Backend) getSource(mountID id.Mount) string {
	return b.mountsPath[:min(len(b.mountsPath), 220)] + "/" + mountID.String()
}

// removeEndedMounts removes the mounts that were never published or were replaced, and detaches what remains of ended ones.
// The caller closes replacedPins once the pool is open: a replaced overlay can be the last to keep it mounted, and its end would count as a reboot.
func (b *Backend) removeEndedMounts() (replacedPins []endedPin, _ error) {
	table, err := mountinfo.GetMounts(nil)
	if err != nil {
		return nil, err
	}
	for _, entry := range table {
		if strings.HasPrefix(entry.Mountpoint, b.mountsPath+"/") {
			_ = unix.Unmount(entry.Mountpoint, unix.MNT_DETACH) // A layer that remains only occupies the trash.
		}
	}
	isReplaced := map[id.Mount]bool{}
	for _, mountID := range b.state.InheritedIDs {
		if stored, readErr := b.readRecord(mountID); readErr == nil && stored.IsPending {
			err = errors.Join(err, b.state.Remove(mountID))
		} else if readErr == nil && !stored.Replaces.IsZero() {
			isReplaced[stored.Replaces], err = true, errors.Join(err, b.state.Remove(stored.Replaces))
		}
	}
	b.inherited = map[id.Mount]kernelMount{}
	for _, entry := range slices.Backward(table) { // A mount precedes its bind mounts.
		mountID, parseErr := id.Parse[id.Mount](filepath.Base(entry.Source))
		if parseErr == nil && entry.Source == b.getSource(mountID) && entry.FSType == "overlay" {
			b.inherited[mountID] = kernelMount{entry.Mountpoint, unix.Mkdev(uint32(entry.Major), uint32(entry.Minor))}
			// A source that was cut may be another executor's.
			if !b.hasState(mountID) && (len(b.mountsPath) <= 220 || slices.Contains(b.state.InheritedIDs, mountID)) {
				if isReplaced[mountID] {
					replacedPins = b.appendPin(replacedPins, b.inherited[mountID])
				}
				if err := detachDevice(entry.Mountpoint, b.inherited[mountID].device); err != nil {
					slog.Warn("cannot detach an ended mount", "path", entry.Mountpoint, "error", err)
				}
			}
		}
	}
	return replacedPins, err
}

// appendPin appends a detached clone of attached, unless that has left its path.
func (b *Backend) appendPin(pins []endedPin, attached kernelMount) []endedPin {
	if root, err := openDevice(attached.path, attached.device); err == nil {
		defer unix.Close(root)
		if pin, err := cloneMount(root); err == nil {
			return append(pins, endedPin{descriptor: pin, holds: b.layers.holdMount.holdInherited(pin)})
		}
	}
	return pins
}

func (b *Backend) hasState(mountID id.Mount) bool {
	_, err := os.Lstat(b.getUpperPath(mountID))
	return !errors.Is(err, fs.ErrNotExist)
}

// readRecord returns the zero record if a power loss dropped the attribute.
func (b *Backend) readRecord(mountID id.Mount) (stored record, err error) {
	var buffer [1024]byte
	path := b.state.GetPath(mountID)
	length, err := unix.Getxattr(path, recordAttribute, buffer[:])
	if errors.Is(err, unix.ENODATA) {
		return stored, nil
	} else if err == nil {
		err = json.Unmarshal(buffer[:length], &stored)
	}
	if err == nil && stored.Version != recordVersion {
		err = fmt.Errorf("it has version %d, and this build reads version %d", stored.Version, recordVersion)
	}
	if err != nil {
		return stored, fmt.Errorf("read attribute %s of %q: %w", recordAttribute, path, err)
	}
	return stored, nil
}

func writeRecord(directory int, stored record) error {
	stored.Version = recordVersion
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return os.NewSyscallError("set attribute "+recordAttribute, unix.Fsetxattr(directory, recordAttribute, data, 0))
}

// createDirectory creates and opens a mount's private directory.
func (b *Backend) createDirectory(spec snapshot.Spec, stored record) (int, error) {
	path := b.state.GetPath(spec.ID)
	if err := os.Mkdir(path, 0o700); err != nil {
		return -1, err
	}
	directory, err := unix.Open(path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: path, Err: err}
	}
	if err = writeRecord(directory, stored); err == nil && !hasUpperLayer(spec) {
		err = createUpper(directory, spec)
	}
	if err != nil {
		unix.Close(directory)
		return -1, fmt.Errorf("prepare %q: %w", path, err)
	}
	return directory, nil
}

// Name implements snapshot.Backend.
func (b *Backend) Name() string { return Name }

// Mount implements snapshot.Backend.
func (b *Backend) Mount(ctx context.Context, spec snapshot.Spec) (snapshot.Mount, error) {
	if b.hasState(spec.ID) {
		return nil, fmt.Errorf("mount %s already exists", spec.ID)
	}
	target, err := snapshot.OpenTarget(spec.Target, spec.Caller, true)
	if err != nil {
		return nil, err
	}
	m := b.newMount(spec, target)
	if err := m.create(ctx, spec); err != nil {
		return nil, errors.Join(err, m.remove())
	}
	return m, nil
}

// Recover implements snapshot.Backend.
func (b *Backend) Recover(_ context.Context, spec snapshot.Spec) (snapshot.Mount, error) {
	if !b.hasState(spec.ID) {
		return nil, statedir.NewUnknownMountError(spec.ID)
	}
	b.hideChanges(spec.ID)
	target, err := snapshot.OpenTarget(spec.Target, spec.Caller, true)
	if err != nil {
		return nil, statedir.NewRecoveryError(spec.Target, err)
	}
	m := b.newMount(spec, target)
	if err := m.resume(spec); err != nil {
		if m.close(); m.store != nil {
			m.store.Close()
		}
		return nil, statedir.NewRecoveryError(spec.Target, err)
	}
	return m, nil
}

// RemoveUnrecovered implements snapshot.Backend.
func (b *Backend) RemoveUnrecovered(keep func(id.Mount) bool) error {
	var errs []error
	for _, mountID := range b.state.InheritedIDs {
		if keep(mountID) {
			continue
		}
		inherited, isMounted := b.inherited[mountID]
		if b.mayHaveChanges(mountID) || isMounted && scanForUsers(inherited.path, inherited.device, -1) != nil {
			slog.Warn("keeping an unknown mount, which is in use or holds changes", "mount", mountID, "path", inherited.path, "upper", b.getUpperPath(mountID))
		} else {
			errs = append(errs, b.Discard(mountID, inherited.path))
		}
	}
	return errors.Join(errs...)
}

// Discard implements snapshot.Backend.
func (b *Backend) Discard(mountID id.Mount, path string) error {
	if inherited, ok := b.inherited[mountID]; ok {
		for _, pin := range b.appendPin(nil, inherited) {
			defer pin.close() //nolint:errcheck // The descriptor is valid.
		}
		if err := errors.Join(detachDevice(path, inherited.device), detachDevice(inherited.path, inherited.device)); err != nil {
			return err
		}
	}
	if target, err := snapshot.OpenTarget(path, snapshot.Credentials{}, false); err == nil {
		defer target.Close()
		if err := unblockMountPoint(target); err != nil {
			return err
		}
		stored, _ := b.readRecord(mountID)
		stored.releaseMountPoint(target)
	}
	b.hideChanges(mountID)
	if err := b.state.Remove(mountID); err != nil {
		return err
	}
	if layer := b.pool.EndLayer(mountID.String()); layer != nil {
		b.reaper.addStore(layer)
	}
	return nil
}

// RetireSegment implements snapshot.Backend.
func (b *Backend) RetireSegment(segmentPath string) { b.layers.retireSegment(segmentPath) }

// Close implements snapshot.Backend.
func (b *Backend) Close() error {
	close(b.closing)
	b.evictor.Wait()
	err := b.background.merges.Wait()
	b.layers.evict(time.Now().Add(2 * idleTimeout))
	b.background.writebacks.Wait()
	b.background.redirects.Wait()
	b.flushers.Close()
	b.namespaces.Purge()
	for _, mount := range b.padding.mounts {
		b.background.closeMount(mount)
	}
	if b.safeMounts >= 0 {
		b.background.closeMount(b.safeMounts)
	}
	b.reaper.close()
	err = errors.Join(err, b.background.syncs.Wait(), b.background.closes.Wait())
	if b.pool != nil {
		b.pool.Close()
	}
	b.imageDirectory.Close()
	b.state.Close()
	return err
}
