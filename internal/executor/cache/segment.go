package cache

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

// BlockSize is the alignment of chunks in a segment.
const BlockSize = 4096

const (
	segmentSuffix  = ".segment"
	maxSegmentSize = 1 << 30
	// maxAppendCount keeps the chunks of one write and their padding within IOV_MAX buffers.
	maxAppendCount = 512
	// scrubDelay is how long after an append a published segment is hashed again.
	scrubDelay = time.Minute
)

// SegmentID names a segment. It is never reused.
type SegmentID = id.Segment

type segmentState = pb.CacheSegmentState

const (
	stateCurrent = pb.CacheSegmentState_CACHE_SEGMENT_STATE_CURRENT
	stateRetired = pb.CacheSegmentState_CACHE_SEGMENT_STATE_RETIRED
	stateDamaged = pb.CacheSegmentState_CACHE_SEGMENT_STATE_DAMAGED
)

// extent is one chunk of a segment.
type extent struct {
	hash        chunk.Hash
	block, size uint32
}

func (e extent) getOffset() int64 { return int64(e.block) * BlockSize }

func (e extent) getRef() chunk.Ref { return chunk.Ref{Hash: e.hash, Size: int(e.size)} }

func alignSize(size int) int64 { return (int64(size) + BlockSize - 1) &^ (BlockSize - 1) }

// Segment is a file of uncompressed chunks, each padded to BlockSize. It is append-only, or planned (see planned.go).
// Written bytes never change, so the kernel can serve mounts from it.
//
// A change by anyone else shows in the file's stamp, and makes the segment suspect until
// all of its chunks are hashed again. Even then new pins get a copy, because the change may have been
// undone after the kernel cached its bytes. An append also changes the stamp, and would hide a
// simultaneous change. So a bulk download fills a file that has no name yet, and an
// append to a published file checks the stamp first and schedules a scrub, which also precedes the next pin
// unless a writeWatcher has seen no other write.
type Segment struct {
	id   SegmentID
	path string
	file *os.File
	// reference is how holders record the segment.
	reference *pb.CacheSegmentReference
	// tail marks a segment that collects small fetches.
	tail bool
	// plan is nil for a segment that this process appends to or found complete.
	plan *plan
	// missingCount counts the planned chunks that are not written yet.
	missingCount atomic.Int64

	// verifyMutex makes concurrent checks share one verification, and guards the next two fields.
	verifyMutex sync.Mutex
	// verifiedSample precedes the last verification that a read error has caused.
	verifiedSample readErrorSample
	// mayLackWrites says that an earlier process ended without syncing the file. Any descriptor may have consumed the error of its writeback.
	mayLackWrites bool

	mutex       sync.Mutex
	extents     []extent
	size        int64
	state       segmentState
	published   bool
	sealed      bool
	stamp       stamp
	changeCount int // Changes that no verification has cleared.
	// wasChanged says that another program changed the file, or its metadata, after it was known to be intact.
	wasChanged bool
	appendTime time.Time
	scrubTime  time.Time
	// watch is nil unless other programs' writes are watched. mayHideChange says that an append came while they were not.
	watch         *writeWatch
	mayHideChange bool
	loggedCount   int
	dirty         bool // The index file lacks something.

	pinCount int // Guarded by the workspace's mutex.
}

func (s *Segment) getSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.size
}

func getSegmentPath(directory string, segmentID SegmentID) string {
	return filepath.Join(directory, segmentID.String()+segmentSuffix)
}

func createSegment(directory string, tail bool) (*Segment, error) {
	s := &Segment{id: id.New[SegmentID](), tail: tail}
	s.path = getSegmentPath(directory, s.id)
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	var err error
	s.file, err = os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, fileMode)
	if errors.Is(err, unix.EOPNOTSUPP) { // As on overlayfs before Linux 6.10.
		s.file, err = os.OpenFile(s.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
		s.published, s.changeCount = true, 1
	}
	if err != nil {
		return nil, err
	}
	s.reference = s.makeReference()
	return s, nil
}

func (s *Segment) getDescriptorPath() string {
	return "/proc/self/fd/" + strconv.Itoa(int(s.file.Fd()))
}

// publish gives the file its name, unless it has holes.
func (s *Segment) publish() error {
	if s.IsIncomplete() {
		return nil
	}
	return s.link()
}

func (s *Segment) link() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.published || s.state != stateCurrent && s.plan == nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(s.path), directoryMode); err != nil && !errors.Is(err, unix.ENOENT) {
		return err
	}
	before := s.takeStamp()
	// A file that was inherited from another mount namespace cannot be linked. It then counts as deleted, so CheckSegments copies it.
	// So does a file whose directory another program has just deleted.
	err := unix.Linkat(unix.AT_FDCWD, s.getDescriptorPath(), unix.AT_FDCWD, s.path, unix.AT_SYMLINK_FOLLOW)
	if err != nil && !errors.Is(err, unix.EXDEV) && !errors.Is(err, unix.ENOENT) {
		return &os.PathError{Op: "link", Path: s.path, Err: err}
	}
	s.published, s.stamp = true, makeStamp(s.file.Stat())
	if s.stamp.modifiedNanos != before.modifiedNanos {
		s.changeCount++
	}
	return nil
}

var stampedTime = unix.Timeval{Sec: 1}

// takeStamp first moves the modification time into the past. Otherwise a write within
// the same tick of the kernel's coarse clock would leave the stamp as it is.
func (s *Segment) takeStamp() stamp {
	_ = unix.Futimes(int(s.file.Fd()), []unix.Timeval{stampedTime, stampedTime}) // Without it the stamp is only less precise.
	s.dirty = true
	return makeStamp(s.file.Stat())
}

// detectChange compares the stamp. The caller holds the mutex.
func (s *Segment) detectChange() {
	if !s.published || s.IsIncomplete() {
		return
	}
	current := makeStamp(s.file.Stat())
	if current == s.stamp {
		return
	}
	// After a crash the stored stamp can precede this cache's own last write, and a copy of the file has a stamp of its own.
	if isStampExact := s.changeCount == 0 || s.wasChanged; isStampExact && current.inode == s.stamp.inode {
		if s.wasChanged = true; current.modifiedNanos != s.stamp.modifiedNanos {
			s.state, s.sealed = stateDamaged, true
		}
	}
	s.changeCount++
	s.stamp, s.dirty = current, true
}

// isShareable reports whether a new pin may have the segment, if check passes.
func (s *Segment) isShareable() bool {
	s.mutex.Lock()
	wasChanged := s.wasChanged
	s.mutex.Unlock()
	return !wasChanged && s.isLinked()
}

// OpenFile opens the file that the cache checks, which its path may no longer name.
func (s *Segment) OpenFile() (*os.File, error) { return s.reopenFile(0) }

// reopenFile returns another read-only description of the file, with the further flags.
func (s *Segment) reopenFile(flags int) (file *os.File, err error) {
	connection, controlErr := s.file.SyscallConn()
	if controlErr == nil {
		controlErr = connection.Control(func(descriptor uintptr) {
			file, err = os.OpenFile("/proc/self/fd/"+strconv.Itoa(int(descriptor)), os.O_RDONLY|flags, 0)
		})
	}
	return file, cmp.Or(controlErr, err)
}

// syncWrites records a failure to write the segment, which no later process could detect.
func (s *Segment) syncWrites() {
	s.mutex.Lock()
	isWritten := s.published && !s.appendTime.IsZero() && s.state != stateDamaged
	s.mutex.Unlock()
	if isWritten && s.file.Sync() != nil {
		s.seal(stateDamaged)
	}
}

var (
	errSegmentClosed = errors.New("segment takes no more chunks")
	zeroBlock        [BlockSize]byte
)

// append writes up to maxAppendCount chunks with one system call, unless the segment is sealed or would exceed sizeLimit.
func (s *Segment) append(chunks []chunk.Content, sizeLimit int64) ([]extent, error) {
	var size int64
	buffers := make([][]byte, 0, 2*len(chunks))
	for _, content := range chunks {
		buffers, size = appendPadded(buffers, content.Data), size+alignSize(len(content.Data))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.detectChange()
	// Writing past the end of a truncated file would turn its read errors into zeros.
	truncated := s.published && s.stamp.size < s.size
	if s.sealed || truncated || s.size > 0 && s.size+size > sizeLimit {
		return nil, errSegmentClosed
	}
	err := s.writeBuffers(buffers, s.size, size)
	if s.appendTime = time.Now(); s.published {
		s.stamp, s.mayHideChange = s.takeStamp(), s.mayHideChange || s.watch == nil
		if s.scrubTime.IsZero() {
			s.scrubTime = s.appendTime.Add(scrubDelay)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, content := range chunks {
		s.extents = append(s.extents, extent{hash: content.Hash, block: uint32(s.size / BlockSize), size: uint32(len(content.Data))})
		s.size += alignSize(len(content.Data))
	}
	s.dirty = true
	return s.extents[len(s.extents)-len(chunks):], nil
}

func appendPadded(buffers [][]byte, data []byte) [][]byte {
	return append(buffers, data, zeroBlock[:alignSize(len(data))-int64(len(data))])
}

// writeBuffers keeps the descriptor from being closed and reused during the write.
func (s *Segment) writeBuffers(buffers [][]byte, offset, length int64) error {
	var written int
	var writeErr error
	connection, err := s.file.SyscallConn()
	if err == nil {
		err = connection.Control(func(descriptor uintptr) { written, writeErr = unix.Pwritev(int(descriptor), buffers, offset) })
	}
	if err = cmp.Or(err, writeErr); err == nil && int64(written) < length {
		err = unix.ENOSPC // The only cause of a short write to a regular file.
	}
	if err != nil {
		return &os.PathError{Op: "write", Path: s.path, Err: err}
	}
	return nil
}

// read returns a verified chunk. A failure makes the segment suspect.
func (s *Segment) read(e extent, buffer []byte) ([]byte, error) {
	data := slices.Grow(buffer[:0], int(e.size))[:e.size]
	_, err := s.file.ReadAt(data, e.getOffset())
	if err == nil {
		err = chunk.Verify(e.hash, data)
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.changeCount++
		return nil, err
	}
	return data, nil
}

// getExtents returns the chunks that are written.
func (s *Segment) getExtents() []extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.IsIncomplete() {
		return s.selectExtents(true)
	}
	return s.extents
}

func (s *Segment) getState() segmentState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// seal stops appends, and advances the state if state is later.
func (s *Segment) seal(state segmentState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state == stateDamaged {
		_ = unix.Futimes(int(s.file.Fd()), nil) // For checkLostSegment, since an append may have set stampedTime after the damage.
	}
	s.sealed, s.dirty, s.state = true, s.dirty || state > s.state, max(state, s.state)
}

// isLinked reports whether the path still names the open file, or will once it is published.
func (s *Segment) isLinked() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.published || s.IsIncomplete() || makeStamp(os.Lstat(s.path)).inode == s.stamp.inode
}

// check reports whether the open file is intact. It costs two system calls unless the file changed.
func (s *Segment) check() bool {
	s.verifyMutex.Lock()
	defer s.verifyMutex.Unlock()
	if durable.HasWritebackFailed(s.file) {
		s.seal(stateDamaged)
	}
	const maxAttempts = 4
	for cleared, attempt := 0, 0; attempt < maxAttempts; attempt++ {
		s.mutex.Lock()
		s.changeCount -= cleared
		s.detectChange()
		changeCount, damaged := s.changeCount, s.state == stateDamaged
		if cleared > 0 && changeCount == 0 && s.published {
			s.stamp = s.takeStamp()
		}
		s.mutex.Unlock()
		if damaged || changeCount == 0 {
			return !damaged
		}
		if !s.verify() {
			break
		}
		cleared = changeCount
	}
	s.seal(stateDamaged)
	return false
}

// scrub hashes the segment if that is due, and reports whether it found damage.
func (s *Segment) scrub(now time.Time) bool {
	s.verifyMutex.Lock()
	defer s.verifyMutex.Unlock()
	s.mutex.Lock()
	due := !s.scrubTime.IsZero() && now.After(s.scrubTime)
	if due {
		s.scrubTime, s.mayHideChange = time.Time{}, false
	}
	s.mutex.Unlock()
	if !due || s.verify() {
		return false
	}
	s.seal(stateDamaged)
	return true
}

// verify hashes every chunk, and checks that the file has the last chunk's padding.
// With mayLackWrites it reads the disk, because the page cache keeps what the kernel has failed to write. The caller holds verifyMutex.
func (s *Segment) verify() bool {
	var reader io.ReaderAt = s.file
	if s.mayLackWrites {
		direct, closeReader := s.openDirectReader()
		defer closeReader()
		reader, s.mayLackWrites = direct, false
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var failed atomic.Bool
	for extents := s.getExtents(); len(extents) > 0 && !failed.Load(); {
		count := 1
		for count < len(extents) && sumAlignedSizes(extents[:count+1]) <= chunk.MaxSize {
			count++
		}
		batch := extents[:count]
		extents = extents[count:]
		group.Go(func() error {
			err := verifyExtents(reader, batch)
			failed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	return group.Wait() == nil
}

var bufferPool = sync.Pool{New: func() any { return new([chunk.MaxSize]byte) }}

// verifyExtents checks ascending extents that span at most chunk.MaxSize with one read.
func verifyExtents(file io.ReaderAt, extents []extent) error {
	buffer := bufferPool.Get().(*[chunk.MaxSize]byte)
	defer bufferPool.Put(buffer)
	start, data := extents[0].getOffset(), buffer[:sumAlignedSizes(extents)]
	verifiedBytes.Add(float64(len(data)))
	if _, err := file.ReadAt(data, start); err != nil {
		return err
	}
	for _, e := range extents {
		if err := chunk.Verify(e.hash, data[e.getOffset()-start:][:e.size]); err != nil {
			return err
		}
	}
	return nil
}
