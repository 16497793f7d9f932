package cache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/retry"
	"github.com/quillfern/snapws/proto/pb"
)

// makeReference names the open file of a segment in a way that outlasts its path.
func (s *Segment) makeReference() *pb.CacheSegmentReference {
	reference := &pb.CacheSegmentReference{Id: s.id.Bytes()}
	if handle, _, err := unix.NameToHandleAt(int(s.file.Fd()), "", unix.AT_EMPTY_PATH); err == nil {
		reference.HandleType, reference.Handle = handle.Type(), handle.Bytes()
	}
	return reference
}

// checkLostSegment checks a segment that was deleted or replaced, or whose index was, while the
// executor was down. A surviving kernel mount still reads the original file. Its hashes may be
// gone, but any write would have moved its modification time from stampedTime.
func checkLostSegment(cacheDirectory string, reference *pb.CacheSegmentReference) error {
	if len(reference.GetHandle()) == 0 {
		return fmt.Errorf("%w: there is no record of its files", ErrUnverifiable)
	}
	directory, err := os.Open(cacheDirectory)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnverifiable, err)
	}
	defer directory.Close()
	descriptor, err := openByHandle(directory, unix.NewFileHandle(reference.GetHandleType(), reference.GetHandle()))
	if errors.Is(err, unix.ESTALE) {
		return nil // The inode was freed, so no mount reads it.
	}
	if err != nil {
		return fmt.Errorf("%w: open segment %x by its handle: %w", ErrUnverifiable, reference.GetId(), err)
	}
	file := os.NewFile(uintptr(descriptor), "segment")
	defer file.Close()
	if makeStamp(file.Stat()).modifiedNanos != stampedTime.Nano() {
		return fmt.Errorf("%w: segment %x was written to and removed", ErrDamaged, reference.GetId())
	}
	return nil
}

var openByHandlePolicy = retry.Policy{InitialDelay: 100 * time.Microsecond, MaxDelay: 50 * time.Millisecond, Timeout: 10 * time.Second}

// openByHandle repeats the call after ENOMEM, which ext4 also returns while it creates another file with the handle's inode number.
func openByHandle(directory *os.File, handle unix.FileHandle) (descriptor int, err error) {
	err = openByHandlePolicy.RunAttempts(context.Background(), func() error {
		descriptor, err = unix.OpenByHandleAt(int(directory.Fd()), handle, unix.O_PATH|unix.O_CLOEXEC)
		if errors.Is(err, unix.ENOMEM) {
			return err
		}
		return retry.MarkPermanent(err)
	})
	return descriptor, err
}
