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
}

// Base is a generation whose chunks have positions in the cache. Its methods are safe for concurrent use.
type Base interface {
	Segments
	WorkspaceID() id.Workspace
	Tree() manifest.Tree
	// FindTree returns another manifest of the workspace, if it is still cached.
	FindTree(digest manifest.Digest) (manifest.Tree, bool)
	// ReadChunk returns the verified content of a chunk, and fetches it if necessary.
	ReadChunk(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error)
	// HandOverMount is told the descriptor of a mount that is about to end, whose readahead may still wait for chunks.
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
	// SizeLimit bounds the bytes that the run may write, unless it is 0. It needs a backend whose PrepareSizeLimits succeeds.
	SizeLimit int64
	// IsUpdatable prepares the mount for OpenUpdater. ExemptBytes is what its updates have added, beyond SizeLimit.
	IsUpdatable bool
	ExemptBytes int64
	// BeforeCopy, if set, is told the empty directory that a backend fills and then renames to Target. Unlike a mount, that shows in every namespace.
	BeforeCopy func(directory string)
	// Caller must be permitted to use Target.
	Caller Credentials
	// SavedTrees has CaptureOptions.Saved, and what a pending commit may turn it into. Recover needs them to mark the files that a power loss may have torn.
	SavedTrees []manifest.Tree

	// Changes are applied on top of Base before the mount is published.
	Changes []manifest.Entry
	// Layouts keeps the files of Changes as small as they were in another mount. Only a backend with size limits uses it.
	Layouts []*pb.FileLayout
	// TornPaths are files that need their own inodes and data, also if they equal those of Base, so that Capture.MarkTornFiles can mark them.
	TornPaths []string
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
func (s Spec) HasChanges() bool { return len(s.Changes)+len(s.TornPaths) > 0 }

// Backend creates mounts. The caller serializes the calls that concern one target.
type Backend interface {
	Name() string
	// Prepare does in advance what the mounts of base share. It is optional.
	Prepare(base Base)
	// PrepareSizeLimits returns why Spec.SizeLimit cannot be enforced. Otherwise it makes mounts with defaultSizeLimit fast.
	PrepareSizeLimits(defaultSizeLimit int64) error
	// GuardAllocation calls allocate, which takes byteCount bytes of the data directory's file system.
	// It returns ENOSPC instead if that could cost a run the writes that were already accepted.
	GuardAllocation(byteCount int64, allocate func() error) error
	// Mount publishes the snapshot atomically. A failure leaves nothing at the target.
	Mount(ctx context.Context, spec Spec) (Mount, error)
	// Recover resumes a mount of an earlier process, with its changes, also after
	// a reboot. Its error matches fs.ErrNotExist if and only if the mount was never
	// published or has ended. After any other error it can be called again.
	Recover(ctx context.Context, spec Spec) (Mount, error)
	// BlockTarget makes every access to target fail, if a mount of an earlier process has left an empty directory there. Recover and Discard undo it.
	BlockTarget(mountID id.Mount, target string)
	// RemoveUnrecovered removes the mounts of earlier processes for which keep
	// returns false. It spares and logs those that may hold changes.
	RemoveUnrecovered(keep func(id.Mount) bool) error
	// Discard removes a mount that cannot be recovered, with its changes.
	Discard(mountID id.Mount, target string) error
	// RetireSegment drops the cached layers that read from a segment.
	RetireSegment(segmentPath string)
	// Close stops the background work. Mounts stay in place.
	Close() error
}

// Mount is a published snapshot.
type Mount interface {
	// Capture returns the content that the mount had at one instant (I6), or busy.
	Capture(ctx context.Context, options CaptureOptions) (*Capture, error)
	// CheckIntegrity returns the error that every capture gives after the mount has lost a write. It may be called concurrently, and after Unmount.
	CheckIntegrity() error
	// OwnsDirectory reports whether a directory is the mount's root, or is known to lie below it. It may be called concurrently, and after Unmount.
	OwnsDirectory(directory FileID) bool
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
	// AllowOpenFiles captures files that are open for writing as they are.
	AllowOpenFiles bool
	// AllowTornFiles lists the files that a power loss may have left incomplete in Capture.TornPaths, instead of failing with base_damaged.
	AllowTornFiles bool
	// ConfirmTornFiles makes this capture and all later ones take those files as they are.
	ConfirmTornFiles bool
	// RefuseTornFiles makes a SinglePass capture check for them too.
	RefuseTornFiles bool
	// SinglePass gives up atomicity, so that a running writer does not make the
	// capture busy. The result is fit for display, not for a commit.
	SinglePass bool
	// Selection, unless it is nil, limits atomicity and the check for open files to some paths.
	Selection Selection

	// isMetadataScan is set by ScanMetadata, whose files do not count against the size limit.
	isMetadataScan bool
	// onEntryError, unless it is nil, receives the error of each entry that cannot be captured, which is then skipped. It is called concurrently.
	onEntryError func(error)
}

// Skipped is a path that a capture left out, wholly or in part.
type Skipped struct {
	Path, Reason string
}
