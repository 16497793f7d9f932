package snapshot

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/executor/snapshot/usage"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/internal/platform/retry"
)

// busyTimeout is how long an operation is retried, after its first attempt, before it fails as busy.
const busyTimeout = 300 * time.Millisecond

// maxUncheckedHashBytes is how much a capture hashes before it knows that the result is within the limits.
const maxUncheckedHashBytes = 4 << 30

var hashedBytesTotal = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "snapws_capture_hashed_bytes_total",
	Help: "Bytes of file content that captures hashed.",
})

// ScannerConfig describes the directory of a Scanner.
type ScannerConfig struct {
	// Root is a descriptor of the directory. The Scanner does not close it.
	Root int
	// Base is nil for an import, and for CaptureUpperDirectory.
	Base Base
	// IsUpper is set if Root is the upper directory of an overlay on Base.
	IsUpper bool
	// ProbeDirectory is where Watch tests the kernel. No run may see it, and its mount must be attached:
	// before Linux 6.15, an overlay takes no layer from a detached mount, such as Root's. Without it Watch does nothing.
	ProbeDirectory string
	// Owner is that of a copy. The Scanner reads no foreign entry that Owner may not.
	Owner Credentials
	// Flusher is nil for an import.
	Flusher *Flusher
}

// Scanner captures one directory, repeatedly.
//
// A capture walks the directory until two consecutive passes see the same
// fileVersion at every path. Each path was then constant from its visit in the
// first pass to its visit in the second, so all of them had those versions at the
// instant between the passes. A write through an open descriptor or mapping can
// escape the timestamps, so a file that is open for writing is never taken from
// the stat cache, and makes the capture busy if it has changed. Where even the
// first write through a new mapping can escape them, every pass hashes every file.
type Scanner struct {
	ScannerConfig
	baseTree     manifest.Tree
	caller       Credentials
	resolveFlags uint64
	device       uint64
	isMultigrain bool
	// tracksMappedWrites is false if the stat cache cannot be trusted.
	tracksMappedWrites bool
	// hidesMappings says that a file does not count as open once only a mapping holds it, as on overlayfs.
	hidesMappings bool
	// usesOpener lets an unprivileged executor read its own files that deny reading.
	usesOpener  bool
	hashedBytes atomic.Int64

	// mutex guards the remaining fields.
	mutex sync.Mutex
	cache map[fileVersion]cachedFile
	// previousTree is the tree of the last capture, or the base's. previousRoot has its nodes, if IsUpper is set.
	previousTree manifest.Tree
	previousRoot *node
	// nodeCount is that of the last complete pass.
	nodeCount int64
	// watcher is nil until Watch has use for one.
	watcher *watcher
	// renames is nil unless RecordRenames has succeeded.
	renames *renames.Record
}

// cachedFile is what a pass read from a file.
type cachedFile struct {
	chunks     []chunk.Hash
	attributes unsavedAttributes
	inodeID    DirectoryID
	// importPath is the file's path in an import, whose file system may give several files one inode number.
	importPath string
}

// NewScanner returns a Scanner with an empty stat cache.
func NewScanner(config ScannerConfig) (*Scanner, error) {
	var stat unix.Stat_t
	err := unix.Fstat(config.Root, &stat)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fstat(config.Root, &stat)
	}
	if err != nil {
		return nil, os.NewSyscallError("fstat", err)
	}
	s := &Scanner{ScannerConfig: config, device: stat.Dev, isMultigrain: hasMultigrainTimestamps(config.Root), cache: map[fileVersion]cachedFile{}}
	s.tracksMappedWrites = config.Base == nil || tracksMappedWrites(config.Root)
	if config.Base != nil {
		s.baseTree, s.resolveFlags, s.usesOpener = config.Base.Tree(), unix.RESOLVE_NO_XDEV, os.Geteuid() != 0
		var fileSystem unix.Statfs_t
		s.hidesMappings = unix.Fstatfs(config.Root, &fileSystem) == nil && fileSystem.Type == unix.OVERLAYFS_SUPER_MAGIC
	}
	if s.previousTree = s.baseTree; s.IsUpper {
		s.previousRoot = emptyNode
	}
	return s, nil
}

// CaptureDirectory captures the directory that the caller sees at an absolute path, with the caller's permissions.
// Files that are open for writing are captured as they are.
func CaptureDirectory(ctx context.Context, directory string, caller Credentials, findMount MountFinder) (*Capture, error) {
	root, err := caller.openSource(directory, findMount)
	if err != nil {
		return nil, err
	}
	defer unix.Close(root)
	scanner, err := NewScanner(ScannerConfig{Root: root})
	if err != nil {
		return nil, err
	}
	scanner.caller = caller
	progress.From(ctx).Begin("scan", 0)
	return scanner.Capture(ctx, CaptureOptions{AllowOpenFiles: true})
}

// RetryWhileBusy repeats operation for a short time while it fails as busy.
func RetryWhileBusy(ctx context.Context, operation func() error) error {
	var deadline time.Time
	return retry.Policy{InitialDelay: 2 * time.Millisecond, MaxDelay: busyTimeout}.RunAttempts(ctx, func() error {
		err := operation()
		if deadline.IsZero() {
			deadline = time.Now().Add(busyTimeout)
		}
		if !apierror.HasCode(err, apierror.Busy) || errors.Is(err, memorylimit.ErrExhausted) || time.Until(deadline) < busyTimeout/3 {
			err = retry.MarkPermanent(err)
		}
		return err
	})
}

// Capture implements Mount.Capture.
func (s *Scanner) Capture(ctx context.Context, options CaptureOptions) (capture *Capture, err error) {
	if err := s.Flusher.CheckIntegrity(); err != nil && !options.AcceptsLostWrites {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() { hashedBytesTotal.Add(float64(s.hashedBytes.Swap(0))) }()
	err = RetryWhileBusy(ctx, func() error {
		err := runWorkers(ctx, s.caller, func(w *workers) (err error) {
			capture, err = s.attemptCapture(w, options)
			return err
		})
		if changed, ok := errors.AsType[changedError](err); ok {
			return apierror.New(apierror.Busy, "%q keeps changing: try again when its writer has finished", "./"+changed.path)
		}
		return err
	})
	return capture, err
}

// CheckCapture calls check, if it is not nil, with a capture. filter may be nil.
func CheckCapture(ctx context.Context, capturer Capturer, options CaptureOptions, filter CaptureFilter, check func(*Capture) error) error {
	if check == nil {
		return nil
	}
	if filter == nil {
		filter = func(ctx context.Context, capturer Capturer, options CaptureOptions) (*Capture, error) {
			return capturer.Capture(ctx, options)
		}
	}
	capture, err := filter(ctx, capturer, options)
	if err != nil {
		return err
	}
	defer capture.Close()
	return check(capture)
}

func (s *Scanner) attemptCapture(w *workers, options CaptureOptions) (*Capture, error) {
	resolve := func(root *node) (*resolver, manifest.Tree, error) {
		r := &resolver{workers: w, base: s.baseTree, previousTree: s.previousTree, saved: options.Saved, isBaseLost: s.Base == nil}
		tree, err := r.resolveRoot(root, s.previousRoot)
		return r, tree, err
	}
	renamePosition := s.renames.GetPosition()
	root, isHashed, err := s.walk(w, options, s.previousRoot, maxUncheckedHashBytes)
	if err == nil && !isHashed {
		if _, _, err = resolve(root); err == nil {
			root, _, err = s.walk(w, options, root, math.MaxInt64)
		}
	}
	first := root
	if err == nil && !options.SinglePass {
		if root, _, err = s.walk(w, options, first, math.MaxInt64); err == nil {
			if path, found := options.findSelectedDifference(first, root, ""); found {
				err = changedError{path}
			}
		}
	}
	if err != nil {
		return nil, err
	}
	resolver, tree, err := resolve(root)
	if err == nil && !options.AllowOpenFiles && !options.SinglePass {
		err = s.checkClosed(w, first, root, tree, options)
	}
	if err != nil {
		return nil, err
	}
	if s.previousTree = tree; s.IsUpper {
		s.previousRoot = root
	}
	directory, err := unix.FcntlInt(uintptr(s.Root), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return &Capture{
		Tree: tree, Skipped: addFlattened(resolver.skipped, root), Selection: options.Selection,
		Included: options.Included, renames: s.renames, renamePosition: renamePosition,
		scanner: s, root: root, views: new(sync.Map), directory: os.NewFile(uintptr(directory), "capture"),
	}, nil
}

// walk makes one pass and updates the stat cache, also from a pass that failed within the limits. isHashed says that hashBudget sufficed.
func (s *Scanner) walk(w *workers, options CaptureOptions, previous *node, hashBudget int64) (root *node, isHashed bool, err error) {
	pass := walker{Scanner: s, workers: w, options: options}
	pass.hashBudget.Store(hashBudget)
	if err := pass.listMappings(); err != nil {
		return &node{}, false, err
	}
	if s.watcher != nil {
		s.watcher.readEvents()
	}
	root = &node{}
	if err = pass.walkNode(s.Root, ".", "", root, previous); err == nil {
		s.nodeCount = pass.nodeCount.Load()
	}
	if errors.Is(err, memorylimit.ErrExhausted) || apierror.HasCode(err, apierror.LimitExceeded) {
		return root, false, err // The stat cache would retain much of the memory.
	}
	isStale := err == nil && int64(len(s.cache)) > 2*s.nodeCount
	if isStale {
		clear(s.cache)
	}
	s.addToCache(root, "", isStale)
	return root, pass.hashBudget.Load() >= 0, err
}

func (s *Scanner) addToCache(n *node, importPath string, includeCached bool) {
	if n.watch != nil && !includeCached {
		return
	}
	if n.isCacheable || n.isCached && includeCached {
		s.cache[n.version] = cachedFile{n.chunks, n.attributes, n.inodeID, importPath}
	}
	for index := range n.children {
		childPath := ""
		if s.Base == nil {
			childPath = manifest.JoinPath(importPath, n.children[index].name)
		}
		s.addToCache(&n.children[index], childPath, includeCached)
	}
}

// checkClosed returns busy if a selected file of tree that differs from options.Saved is open for writing. first and root are the two passes.
func (s *Scanner) checkClosed(w *workers, first, root *node, tree manifest.Tree, options CaptureOptions) error {
	saved := options.Saved
	if saved == nil {
		saved = &s.baseTree
	}
	var paths []string
	var nodes []*node
	findNode, findHashedNode := root.memoizeDescendants(), first.memoizeDescendants()
	for before, after := range manifest.Diff(*saved, tree) {
		if after.Kind != manifest.File || before.HasSameContent(after) || options.Selection != nil && !options.Selection.Contains(after.Path) {
			continue
		}
		n := findNode(after.Path)
		if !n.hasLocalData() || n.watch != nil {
			continue
		}
		// A file that was closed when this capture hashed it needs no second check.
		if hashed := findHashedNode(after.Path); !n.isCached || !hashed.isCacheable || hashed.watch != nil {
			paths, nodes = append(paths, after.Path), append(nodes, n)
		}
	}
	return w.forEach(len(paths), func(index int) error {
		n := nodes[index]
		if n.openCheckErr != nil {
			return apierror.New(apierror.PermissionDenied, "cannot tell whether %q is open for writing: %w; --allow-open-files saves it as it is",
				paths[index], n.openCheckErr)
		}
		isOpen := n.isOpen
		// A cached file had this content while it was closed, so a failure to open it now does no harm.
		if file, err := s.openPath(s.Root, paths[index], fileFlags, s.resolveFlags); err == nil {
			isOpenNow, _ := CheckOpenForWriting(file, n.version.inode)
			isOpen = isOpen || isOpenNow
			unix.Close(file)
		} else if usage.IsResourceError(err) {
			return NewPathError("open", paths[index], err)
		}
		if isOpen {
			return apierror.New(apierror.Busy, "%q is open for writing: close it, or commit with --allow-open-files", paths[index])
		}
		return nil
	})
}

// CaptureWhilePublished captures a mount, and fails unless checkPublished passes before and
// after. A mount that is dead or being removed must not read as one whose files were deleted.
func CaptureWhilePublished(ctx context.Context, scanner *Scanner, options CaptureOptions, checkPublished func() error) (*Capture, error) {
	if err := checkPublished(); err != nil {
		return nil, err
	}
	capture, err := scanner.Capture(ctx, options)
	if errors.Is(err, unix.EIO) && scanner.Flusher != nil && !options.AcceptsLostWrites {
		// A block whose write has failed can be unreadable before the file system has reported the loss.
		return nil, cmp.Or(scanner.Flusher.SyncFileSystem(), checkPublished(), err)
	} else if err != nil {
		return nil, err
	}
	if err := checkPublished(); err != nil {
		capture.Close()
		return nil, err
	}
	return capture, nil
}
