// Package snapshot defines how a generation is shown at a directory, and holds
// what the backends share: capturing a directory's content, writing a tree, and
// opening a caller's path safely. Package backends selects an implementation.
//
// Runs are untrusted. Every access to their files is relative to a directory
// descriptor and never follows a symbolic link.
package snapshot

import (
	"context"
	"os"
	"time"

	"github.com/quillfern/snapws/internal/executor/snapshot/reads"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Segments are the files from which the kernel reads chunks.
type Segments interface {
	// LocateChunkFile returns the position of a chunk. Chunks start at
	// multiples of 4096 and are padded with zeros. A segment's path is never reused.
	LocateChunkFile(hash chunk.Hash) (segmentPath string, offset int64, ok bool)
	// OpenSegment opens a segment. The file of an incomplete one is virtual, and its reads wait for missing chunks.
	OpenSegment(segmentPath string) (_ *os.File, isVirtual bool, _ error)
	// GetDeviceServer returns the process that shows the virtual files, or zero if every segment is complete.
	GetDeviceServer() id.Segment
	// ForbidsReadahead reports whether a read of a virtual file may fail if it includes a chunk that the image does not name.
	ForbidsReadahead() bool
}

// An IncompleteSegment is the sparse file behind a virtual one.
type IncompleteSegment interface {
	OpenFile() (*os.File, error)
	// WatchFills calls report with each range of whole chunks that the file has, now or later, until that returns false.
	WatchFills(report func(offset, length int64) bool)
}

// Base is a generation whose chunks have positions in the cache. Its methods are safe for concurrent use.
type Base interface {
	Segments
	// WorkspaceID is that of the root for a fork, and ForkID is zero for any other workspace.
	WorkspaceID() id.Workspace
	ForkID() id.Workspace
	Tree() manifest.Tree
	// FindTree returns another manifest of the workspace, if it is still cached.
	FindTree(digest manifest.Digest) (manifest.Tree, bool)
	// ReadChunk returns the verified content of a chunk, and fetches it if necessary.
	ReadChunk(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error)
	// HandOverMount gives a device server of release 6d97976 the descriptor of a mount that is about to end, whose readahead may still wait for chunks.
	HandOverMount(descriptor int)
	// HasSegmentFile reports whether a new mount of this base may read from the segment.
	HasSegmentFile(segmentPath string) bool
	// MarkRemounted reports that a recovered mount no longer reads from the segments of its first mount.
	MarkRemounted()
}

// ChunkReader returns the verified content of entry.Chunks[index]. The result may alias buffer.
type ChunkReader func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error)

// Spec describes a mount.
type Spec struct {
	ID id.Mount
	// Target is an absolute path without symbolic links (see ResolvePath). It must be absent or an empty directory.
	Target string
	// Base must stay open until Unmount succeeds.
	Base     Base
	ReadOnly bool
	// HasDeadLower marks a lazy mount of the previous release, whose lower layer ended with its executor. Recover replaces it.
	HasDeadLower bool
	// UID and GID own every file. The root has mode 0700, which keeps other users out.
	UID, GID uint32
	// SizeLimit bounds the bytes that the run may write, unless it is 0. It needs a backend with Traits.EnforcesSizeLimits.
	SizeLimit int64
	// IsUpdatable prepares the mount for OpenUpdater. ExemptBytes is what its updates have added, beyond SizeLimit.
	IsUpdatable bool
	ExemptBytes int64
	// BeforeCopy, if set, is told the empty directory that a backend fills and then renames to Target. Unlike a mount, that shows in every namespace.
	BeforeCopy func(directory string)
	// BeforePublish, if set, is told the root and the layers of a new overlay, which has its Changes, and which no process can reach yet.
	BeforePublish func(root int, layers reads.Layers)
	// Caller must be permitted to use Target.
	Caller Credentials

	// Changes are applied on top of Base before the mount is published.
	Changes []manifest.Entry
	// Layouts keeps the files of Changes as small as they were in another mount. Only a backend with size limits uses it.
	Layouts []*pb.FileLayout
	// ReadChunk supplies the content of the files in Changes.
	ReadChunk ChunkReader
	// Replaces is the mount that now occupies Target, or nil. Mount then fails as
	// Unmount would and changes nothing, or ends Replaces and takes its place.
	// After a crash during the call, Recover succeeds for exactly one of the two.
	Replaces Mount
	// CheckReplaced is the check that Unmount would take for Replaces.
	CheckReplaced func(*Capture) error
}

// HasChanges reports whether the mount starts with files of its own.
func (s Spec) HasChanges() bool { return len(s.Changes) > 0 }

// Traits are the properties of a Backend on which its caller's behavior depends.
type Traits struct {
	// CopiesFiles says that a mount holds every file itself, outside the data directory. So it needs all content at once, and no cache afterwards.
	CopiesFiles bool
	// UsesLoopDevices says that the kernel reads segments through loop devices, which makes first reads slower.
	UsesLoopDevices bool
	// EnforcesSizeLimits says that Spec.SizeLimit has an effect.
	EnforcesSizeLimits bool
	// SwitchesVirtualFiles says that the kernel reads each virtual file through a loop device, which can switch to the complete file.
	SwitchesVirtualFiles bool
}

// Backend creates mounts. The caller serializes the calls that concern one target.
type Backend interface {
	Name() string
	GetTraits() Traits
	// PrepareTree begins the work of Prepare before the tree's chunks have positions. It is optional.
	PrepareTree(workspaceID id.Workspace, tree manifest.Tree)
	// Prepare does in advance what the mounts of base share. It is optional.
	Prepare(base Base)
	// EraseFreedBlocks returns a time such that the backend's own files have no content of the mounts that had ended before it.
	// That is during the call, or during an earlier one that failed.
	EraseFreedBlocks() (erasedTime time.Time, _ error)
	// Mount publishes the snapshot atomically. A failure leaves nothing at the target.
	Mount(ctx context.Context, spec Spec) (Mount, error)
	// Recover resumes a mount of an earlier process, with its changes, also after
	// a reboot. Its error matches fs.ErrNotExist if and only if the mount was never
	// published or has ended. After any other error it can be called again.
	Recover(ctx context.Context, spec Spec) (Mount, error)
	// BlockTarget makes every access to target fail, if a mount of an earlier process has left an empty directory there. Recover and Discard undo it.
	BlockTarget(mountID id.Mount, target string)
	// ExposeChanges returns the path of a directory with the files that the run wrote, for a mount whose base is lost. Discard removes it.
	ExposeChanges(mountID id.Mount, target string) (string, error)
	// RemoveUnrecovered removes the mounts of earlier processes for which keep
	// returns false. It spares and logs those that may hold changes.
	RemoveUnrecovered(keep func(id.Mount) bool) error
	// Discard removes a mount that cannot be recovered, with its changes.
	Discard(mountID id.Mount, target string) error
	// RetireSegment drops the cached layers that read from a segment.
	RetireSegment(segmentPath string)
	// DropLayers drops the cached layers of a workspace, which have the names and link targets of its earlier generations.
	DropLayers(workspaceID id.Workspace)
	// ListKeptDirectories returns the directories of ended mounts that still have files.
	ListKeptDirectories() ([]KeptDirectory, error)
	// Close stops the background work. Mounts stay in place.
	Close() error
}

// Mount is a published snapshot.
type Mount interface {
	// Capture returns the content that the mount had at one instant (I6), or busy.
	Capture(ctx context.Context, options CaptureOptions) (*Capture, error)
	// CheckIntegrity returns the error that every capture gives after the mount has lost a write. It may be called concurrently, and after Unmount.
	CheckIntegrity() error
	// GetAttachments returns the results of GetAttachment for the mount's changes, at its creation and now. initial is "" if it is unknown.
	// If they differ, writes that were not synced may be lost.
	GetAttachments() (initial, current string)
	// HasChangeBetween reports whether a mount that reads from segments has a path that was last changed after start and before end.
	HasChangeBetween(start, end time.Time) (bool, error)
	// GetScanner returns the scanner of the mount's changes, which is valid until Unmount. It is nil if a scan costs more than the run has written.
	GetScanner() *Scanner
	// OwnsDirectory reports whether a directory is the mount's root, or is known to lie below it. It may be called concurrently, and after Unmount.
	OwnsDirectory(directory FileID) bool
	// RecordRenames starts the record that Capture.FindMoves reads, or extends it to the directories that an Updater added.
	// hasGap says that the run may have renamed files before the first call.
	RecordRenames(hasGap bool)
	// OpenUpdater returns what changes the files in place, if Spec.IsUpdatable. The caller closes it before Unmount.
	OpenUpdater() (*Updater, error)
	// Unmount ends the mount, or returns busy while a process or sandbox uses it.
	// Unless check is nil, it is called, possibly twice, with the content after
	// writers were shut out, and its error leaves the mount in place. Unmount closes that capture.
	Unmount(ctx context.Context, check func(*Capture) error) error
	// UnmountFiltered is Unmount, but filter, unless it is nil, makes the captures for check.
	UnmountFiltered(ctx context.Context, filter CaptureFilter, check func(*Capture) error) error
}

// A Capturer has Mount.Capture.
type Capturer interface {
	Capture(ctx context.Context, options CaptureOptions) (*Capture, error)
}

// A CaptureFilter captures with capturer, and adds options that leave out what need not be saved.
type CaptureFilter func(ctx context.Context, capturer Capturer, options CaptureOptions) (*Capture, error)

// CaptureOptions adjusts a capture.
type CaptureOptions struct {
	// Saved is the content that needs no saving; nil means the base. Only a file
	// that differs from it makes the capture busy by being open for writing.
	Saved *manifest.Tree
	// Exclude is called concurrently for paths that the base lacks. If it returns
	// true, the path is not read, and is listed in Skipped instead of Tree.
	Exclude func(path string, isDirectory bool) bool
	// Included, unless it is nil, has the paths to which the caller applies no exclude rule.
	Included Selection
	// AllowOpenFiles captures files that are open for writing as they are.
	AllowOpenFiles bool
	// AcceptsLostWrites captures a mount whose disk has failed as it reads now. The result must not be recorded as saved.
	AcceptsLostWrites bool
	// SinglePass gives up atomicity, so that a running writer does not make the
	// capture busy. The result is fit for display, not for a commit.
	SinglePass bool
	// Selection, unless it is nil, limits atomicity and the check for open files to some paths.
	Selection Selection
}

// Skipped is a path that a capture left out, wholly or in part.
type Skipped struct {
	Path, Reason string
}
