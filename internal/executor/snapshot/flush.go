package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
)

const (
	// maxFlushedInodes is the number of dirty inodes above which their whole file system is synced instead.
	maxFlushedInodes = 256
	// maxVerifiedBytes is the size of the dirty files above which that is done too.
	maxVerifiedBytes = 16 << 20
	// maxSyncfsAge is how long fsync can stand in for syncfs, which alone reports the failed writeback of an inode that was evicted since.
	maxSyncfsAge = 10 * time.Second
	// dataLossName is the file in a mount's private directory that holds the cause of its data loss.
	dataLossName = "data-loss"
)

// LostWritesAdvice ends the error of a mount whose disk has lost a write.
const LostWritesAdvice = "save its files as they read now with `snapws commit --to-fork NAME --accept-torn-files`, and check them there, " +
	"or copy what you can verify out of the mount, then discard it"

// FlusherConfig describes the directory of a Flusher.
type FlusherConfig struct {
	// Root is the directory that the mount's Scanner walks.
	Root int
	// StateDirectory is the mount's private directory.
	StateDirectory string
	// PoolPath names the pool that Root is in, if any. No other program writes to that file system, and its directories have distinct device numbers.
	PoolPath string
	// IsNew says that nothing was written to the mount yet.
	IsNew bool
	// WrapFlush, if set, is called with a descriptor of Root in place of each flush that has inodes to write.
	WrapFlush func(root int, flush func() error) error
}

// A Flusher makes a mount's files durable, and remembers for good that the kernel has failed to write one.
//
// A mount's changes are its difference from the saved content. So content must be on disk before it is recorded as saved,
// and a mount that has lost a write must not be captured: the next commit would take either loss for the run's edit.
type Flusher struct {
	config FlusherConfig
	group  *FlushGroup
	// root has been open since the mount began or was recovered, so its syncfs reports every writeback error since then, once.
	root     *os.File
	openTime time.Time
	// fileSystemKey is FlusherConfig.PoolPath, or else the device number.
	fileSystemKey string
	// poolSyncs is nil outside a pool.
	poolSyncs *poolSyncRecord
	// dataLoss is the cause of the loss, or nil. isRecorded says that dataLossName has it.
	dataLoss   atomic.Pointer[string]
	isRecorded atomic.Bool

	// mutex guards the remaining fields. It also keeps a flush from succeeding before a concurrent one has stored its error.
	mutex      sync.Mutex
	flushed    map[inodeVersion]struct{}
	syncfsTime time.Time
}

// An inodeVersion changes with the content and the metadata of a file, and with the entries of a directory.
type inodeVersion struct {
	inode        uint64
	changedNanos int64
}

// A FlushGroup holds the open Flushers of a backend. Its zero value is empty.
type FlushGroup struct {
	mutex    sync.Mutex
	flushers map[*Flusher]struct{}
	// poolSyncs is indexed by FlusherConfig.PoolPath.
	poolSyncs map[string]*poolSyncRecord

	// inherited has, by FlusherConfig.StateDirectory, the last Flusher of each mount of AddInheritedMount. It may be closed, or only record a loss.
	inherited map[string]*Flusher
	// syncfsTimes has the end of the last syncfs of each file system, by Flusher.fileSystemKey.
	syncfsTimes map[string]time.Time

	// clearMutex makes concurrent calls of clearOldError share a syncfs.
	clearMutex sync.Mutex
}

// OpenFlusher returns the Flusher of a new or recovered mount. The caller closes it.
func (g *FlushGroup) OpenFlusher(config FlusherConfig) (*Flusher, error) {
	f := &Flusher{config: config, group: g, flushed: map[inodeVersion]struct{}{}}
	if cause, err := os.ReadFile(f.getDataLossPath()); err == nil {
		f.dataLoss.Store(new(string(cause)))
		f.isRecorded.Store(true)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	root, err := unix.FcntlInt(uintptr(config.Root), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	f.root, f.openTime = os.NewFile(uintptr(root), "flusher"), time.Now()
	var stat unix.Stat_t
	_ = unix.Fstat(root, &stat) // The descriptor is valid.
	if f.fileSystemKey = cmp.Or(config.PoolPath, fmt.Sprint(stat.Dev)); config.IsNew {
		g.clearOldError(f.fileSystemKey, root)
		f.syncfsTime = time.Now()
	}
	if config.PoolPath == "" {
		f.checkErrorCount(root)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.flushers == nil {
		g.flushers, g.poolSyncs = map[*Flusher]struct{}{}, map[string]*poolSyncRecord{}
	}
	if config.PoolPath != "" {
		f.poolSyncs = cmp.Or(g.poolSyncs[config.PoolPath], &poolSyncRecord{})
		g.poolSyncs[config.PoolPath] = f.poolSyncs
	}
	g.flushers[f] = struct{}{}
	if previous := g.inherited[config.StateDirectory]; previous != nil {
		f.dataLoss.CompareAndSwap(nil, previous.dataLoss.Load())
		g.inherited[config.StateDirectory] = f
	}
	return f, nil
}

// clearOldError keeps a new mount from taking an earlier error of its file system for its own:
// a descriptor's first syncfs also reports one that nobody had seen before it was opened.
func (g *FlushGroup) clearOldError(fileSystemKey string, root int) {
	g.clearMutex.Lock()
	defer g.clearMutex.Unlock()
	g.mutex.Lock()
	isRecent := time.Since(g.syncfsTimes[fileSystemKey]) <= maxSyncfsAge
	if g.mutex.Unlock(); isRecent {
		return
	}
	if g.callSyncfs(fileSystemKey, root) != nil {
		g.syncSharedFileSystems()
	}
}

func (g *FlushGroup) listFlushers() []*Flusher {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Keys(g.flushers))
}

// Close syncs each file system, records a failure for each mount, and closes each Flusher.
func (g *FlushGroup) Close() {
	flushers := g.listFlushers()
	oldestByFileSystem := map[string]*Flusher{} // Its syncfs reports every error that another's would.
	syncfsTimes := map[string]time.Time{}
	for _, f := range flushers {
		key := f.fileSystemKey
		f.mutex.Lock()
		if f.dataLoss.Load() == nil && (oldestByFileSystem[key] == nil || f.syncfsTime.Before(syncfsTimes[key])) {
			oldestByFileSystem[key], syncfsTimes[key] = f, f.syncfsTime
		}
		f.mutex.Unlock()
	}
	for _, f := range oldestByFileSystem {
		_ = f.SyncFileSystem() // CheckIntegrity reports it.
	}
	for _, f := range flushers {
		_ = f.CheckIntegrity() // It stores a loss that a full disk had refused.
		f.Close()
	}
}

// syncSharedFileSystems lets each mount on a shared file system record the writeback errors so far. Once
// any syncfs has reported an error, the kernel hides it from descriptors that are opened later, as by the next process.
func (g *FlushGroup) syncSharedFileSystems() {
	for _, f := range g.listFlushers() {
		f.mutex.Lock()
		_ = f.syncFileSystem() // CheckIntegrity reports it.
		f.mutex.Unlock()
	}
}

// Close may be called more than once, on nil, and during a flush.
func (f *Flusher) Close() {
	if f == nil {
		return
	}
	f.group.mutex.Lock()
	delete(f.group.flushers, f)
	f.group.mutex.Unlock()
	f.root.Close()
}

func (f *Flusher) getDataLossPath() string {
	return filepath.Join(f.config.StateDirectory, dataLossName)
}

// MarkDataLost makes CheckIntegrity fail from now on, also in later processes, and returns that error.
func (f *Flusher) MarkDataLost(cause string) error {
	f.dataLoss.CompareAndSwap(nil, &cause)
	return f.CheckIntegrity()
}

// CheckIntegrity returns base_damaged if the mount has lost a write. f may be nil.
func (f *Flusher) CheckIntegrity() error {
	if f == nil || f.dataLoss.Load() == nil {
		return nil
	}
	cause := *f.dataLoss.Load()
	if !f.isRecorded.Load() { // The disk may have refused the earlier attempts.
		err := durable.WriteFile(f.getDataLossPath(), []byte(cause), 0o600)
		if f.isRecorded.Store(err == nil); err != nil {
			slog.Error("cannot record that a mount has lost writes", "path", f.getDataLossPath(), "cause", cause, "error", err)
		}
	}
	return apierror.New(apierror.BaseDamaged, "writes to the mount were lost (%s), so its damage cannot be told from the run's changes: "+
		"%s", cause, LostWritesAdvice)
}

// SyncFileSystem makes every write to the mount durable.
func (f *Flusher) SyncFileSystem() error {
	f.mutex.Lock()
	err := f.syncFileSystem()
	f.mutex.Unlock()
	if f.dataLoss.Load() != nil {
		f.group.syncSharedFileSystems()
	}
	return err
}

// syncFileSystem needs the mutex.
func (f *Flusher) syncFileSystem() error {
	startTime := time.Now()
	err := f.useRoot(func(root int) error {
		if err := f.group.callSyncfs(f.fileSystemKey, root); err != nil {
			return f.MarkDataLost("syncfs: " + err.Error())
		}
		return f.CheckIntegrity()
	})
	if f.syncfsTime = startTime; err == nil {
		f.poolSyncs.addCleanInterval(f.openTime, startTime)
	}
	return err
}

// useRoot keeps the descriptor from being closed and reused during function.
func (f *Flusher) useRoot(function func(root int) error) (err error) {
	connection, controlErr := f.root.SyscallConn()
	if controlErr == nil {
		controlErr = connection.Control(func(root uintptr) { err = function(int(root)) })
	}
	return cmp.Or(controlErr, err)
}

// skipVersion exempts an inode that the backend has written from every capture's flush. Populate has its own.
func (f *Flusher) skipVersion(version fileVersion) {
	if f != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.flushed[inodeVersion{version.inode, version.changedNanos}] = struct{}{}
	}
}

// flushPopulated makes the root and the written inodes durable. A small tree takes no syncfs, which would wait for other programs' writes.
func (f *Flusher) flushPopulated(written []dirtyInode) error {
	var err error
	if len(written) > maxFlushedInodes || !f.syncInodes(written) || f.useRoot(unix.Fsync) != nil {
		err = f.SyncFileSystem()
	}
	if cause := f.dataLoss.Load(); cause != nil { // No run has the mount yet, so the call can be repeated.
		return apierror.New(apierror.NoSpace, "the disk was full or failed while the mount's files were written (%s)", *cause)
	}
	return err
}

// A runningFlush is shared by the copies of a capture. err is final once done is closed.
type runningFlush struct {
	done chan struct{}
	err  error
}

// Flush returns once all that c saw, or a later change of it, is on disk. It must precede any record that c is saved.
func (c *Capture) Flush(ctx context.Context) error {
	c.StartFlush()
	return c.WaitForFlush(ctx)
}

// StartFlush begins Flush. The flush may outlast c.
func (c *Capture) StartFlush() {
	f := c.scanner.Flusher
	if f == nil {
		return
	}
	flush, root := &runningFlush{done: make(chan struct{})}, c.root
	c.flush = flush
	go func() {
		defer close(flush.done)
		if flush.err = f.flushTree(root); f.dataLoss.Load() != nil {
			f.group.syncSharedFileSystems()
		}
	}()
}

// WaitForFlush returns the result of the last StartFlush, or nil without one.
func (c *Capture) WaitForFlush(ctx context.Context) error {
	if c.flush == nil {
		return nil
	}
	select {
	case <-c.flush.done:
	case <-ctx.Done():
	}
	select {
	case <-c.flush.done:
		return c.flush.err
	default:
		return apierror.New(apierror.Busy, "the call ended while the mount's changes were being written to its disk")
	}
}

// A dirtyInode is a path that no flush has covered in its captured version.
type dirtyInode struct {
	path string
	node *node
}

func (f *Flusher) flushTree(root *node) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var dirty []dirtyInode
	inodeCount := f.listDirtyInodes(root, "", &dirty)
	flush := func() error {
		if len(dirty) > maxFlushedInodes || f.poolSyncs.needsSyncfs(f.syncfsTime, time.Now()) || !f.syncInodes(dirty) {
			return f.syncFileSystem()
		}
		return nil
	}
	var err error
	if len(dirty) > 0 && f.config.WrapFlush != nil {
		err = f.useRoot(func(root int) error { return f.config.WrapFlush(root, flush) })
	} else if len(dirty) > 0 {
		err = flush()
	}
	if err = cmp.Or(err, f.CheckIntegrity()); err != nil {
		return err
	}
	if len(f.flushed) > 2*inodeCount+maxFlushedInodes {
		clear(f.flushed)
		dirty = dirty[:0]
		f.listDirtyInodes(root, "", &dirty)
	}
	for _, inode := range dirty {
		// A write through a descriptor or mapping that was open during the capture can leave the version as it is.
		if n := inode.node; n.version.changedNanos != 0 && (!n.hasLocalData() || n.isCached || n.isCacheable) {
			f.flushed[inodeVersion{n.version.inode, n.version.changedNanos}] = struct{}{}
		}
	}
	return nil
}

// listDirtyInodes appends those at and below n, whose parent is at parentPath, and returns the number of nodes.
// A whiteout is synced with its directory. A symbolic link cannot be opened, so it takes a syncfs.
func (f *Flusher) listDirtyInodes(n *node, parentPath string, dirty *[]dirtyInode) (nodeCount int) {
	_, isFlushed := f.flushed[inodeVersion{n.version.inode, n.version.changedNanos}]
	if n.kind != manifest.Directory && (n.kind == manifest.Absent || isFlushed) {
		return 1
	}
	path := manifest.JoinPath(parentPath, n.name)
	if !isFlushed {
		*dirty = append(*dirty, dirtyInode{path, n})
	}
	for index := range n.children {
		nodeCount += f.listDirtyInodes(&n.children[index], path, dirty)
	}
	return nodeCount + 1
}

// syncInodes calls fsync for each inode, concurrently, so that they share the file system's commits.
// It fails if one has left its path, or if the disk does not have its captured content.
func (f *Flusher) syncInodes(inodes []dirtyInode) (isSynced bool) {
	var byteCount int64
	for _, inode := range inodes {
		if inode.node.hasLocalData() {
			byteCount += inode.node.version.size
		}
	}
	if byteCount > maxVerifiedBytes {
		return false
	}
	return f.useRoot(func(root int) error {
		var group errgroup.Group
		group.SetLimit(maxWorkerCount)
		for _, inode := range inodes {
			group.Go(func() error {
				descriptor, err := openAt(root, cmp.Or(inode.path, "."), fileFlags, unix.RESOLVE_NO_XDEV)
				if err != nil {
					return err
				}
				defer unix.Close(descriptor)
				var stat unix.Stat_t
				if err := unix.Fstat(descriptor, &stat); err != nil || stat.Ino != inode.node.version.inode || stat.Mode != inode.node.version.mode {
					return changedError{inode.path}
				}
				if err := unix.Fsync(descriptor); err != nil {
					return f.MarkDataLost(fmt.Sprintf("fsync of %q: %v", inode.path, err))
				}
				return verifyOnDisk(descriptor, inode)
			})
		}
		return group.Wait()
	}) == nil
}

// verifyOnDisk reads a synced file past the page cache. fsync does not report the error that the run's own call has seen, and the pages then count as clean.
func verifyOnDisk(descriptor int, inode dirtyInode) error {
	n := inode.node
	if !n.hasLocalData() || n.version.size == 0 {
		return nil
	}
	if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return err
	}
	buffer, err := unix.Mmap(-1, 0, chunk.MaxSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS) // Direct I/O needs its alignment.
	if err != nil {
		return err
	}
	defer unix.Munmap(buffer) //nolint:errcheck // The mapping is valid.
	for index, hash := range n.chunks {
		if length, err := unix.Pread(descriptor, buffer, int64(index)*chunk.MaxSize); err != nil || chunk.ComputeHash(buffer[:length]) != hash {
			return changedError{inode.path}
		}
	}
	return nil
}

// FindCorruptBaseFile returns a file of a copy that has the base's modification time and other content, and has not changed since populatedNanos.
func (s *Scanner) FindCorruptBaseFile(ctx context.Context, populatedNanos int64) (path string, _ error) {
	capture, err := s.Capture(ctx, CaptureOptions{SinglePass: true})
	if err != nil {
		return "", err
	}
	defer capture.Close()
	for before, after := range manifest.Diff(s.baseTree, capture.Tree) {
		isRewritten := before.Kind == manifest.File && after.Kind == manifest.File && !slices.Equal(before.Chunks, after.Chunks)
		if isRewritten && before.ModifiedNanos == after.ModifiedNanos && !gitindex.IsIndex(s.baseTree, before) &&
			capture.root.findDescendant(after.Path).version.changedNanos <= populatedNanos {
			return after.Path, nil
		}
	}
	return "", nil
}
