package device

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// A Generator returns the whole content of a generated file.
type Generator func(context.Context) ([]byte, error)

// generatedFile is a virtual file that is no segment of the cache. Its content is computed at its first read, and reported present
// all at once, so a later executor can supply other bytes if nothing was read yet. It exists until the kernel closes it.
type generatedFile struct {
	size int64
	// lock guards the remaining fields. They are nil once the file is filled or closed.
	lock     chan struct{}
	file     *os.File
	generate Generator
}

// OpenGeneratedFile returns a virtual file of size bytes, which are whole blocks. A failed read is recorded under failureID.
// A later executor passes plan to the function of SetRegenerator.
func (s *Session) OpenGeneratedFile(failureID ID, size int64, plan []byte, generate Generator) (*os.File, error) {
	file, err := createMemoryFile("generated", nil)
	if err != nil {
		return nil, err
	}
	fileID := id.New[ID]()
	copy(fileID[:len(family{})], failureID[:])
	s.addGenerated(fileID, file, size, generate)
	defer s.sendRelease(fileID)
	if err := s.addFile(&pb.DeviceSegment{Id: fileID.Bytes(), Size: size, FailureId: failureID.Bytes()}, file, plan); err != nil {
		s.removeGenerated(fileID)
		return nil, err
	}
	return s.openVirtualFile(fileID)
}

// SetRegenerator names the source of the generated files that an earlier executor left unread. Their reads wait for this call.
func (c *Client) SetRegenerator(regenerate func(ctx context.Context, plan []byte) ([]byte, error)) {
	c.regenerate = regenerate
	close(c.hasRegenerator)
}

func (s *Session) inheritGenerated(inherited Inherited, size int64) {
	s.addGenerated(inherited.ID, inherited.File, size, func(ctx context.Context) ([]byte, error) {
		select {
		case <-s.client.hasRegenerator:
			return s.client.regenerate(ctx, inherited.Plan)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	s.client.tasks.Go(func() { s.sendRelease(inherited.ID) }) // The server reads no request during its handshake.
}

func (s *Session) addGenerated(fileID ID, file *os.File, size int64, generate Generator) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.generated[fileID] = &generatedFile{size: size, lock: make(chan struct{}, 1), file: file, generate: generate}
}

func (s *Session) findGenerated(fileID ID) *generatedFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.generated[fileID]
}

func (s *Session) removeGenerated(fileID ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if g := s.generated[fileID]; g != nil {
		delete(s.generated, fileID)
		s.client.tasks.Go(func() {
			g.lock <- struct{}{}
			g.releaseResources()
			<-g.lock
		})
	}
}

func (g *generatedFile) releaseResources() {
	g.file.Close()
	g.file, g.generate = nil, nil
}

// FillGeneratedFiles fills the generated files of segmentIDs, so that their first read does not need this process.
func (c *Client) FillGeneratedFiles(ctx context.Context, segmentIDs []ID) {
	s := c.getSession()
	if s == nil || len(segmentIDs) == 0 {
		return
	}
	isSelected := make(map[family]bool, len(segmentIDs))
	for _, segmentID := range segmentIDs {
		isSelected[getFamily(segmentID)] = true
	}
	s.mutex.Lock()
	fileIDs := slices.Collect(maps.Keys(s.generated))
	s.mutex.Unlock()
	for _, fileID := range fileIDs {
		if isSelected[getFamily(fileID)] {
			s.fillUnreadFile(ctx, fileID)
		}
	}
}

// fillUnreadFile does nothing unless fileID is a generated file. After a failure, its first read tries again.
func (s *Session) fillUnreadFile(ctx context.Context, fileID ID) {
	if g := s.findGenerated(fileID); g != nil {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		if err := s.fillGenerated(ctx, fileID, g); err != nil {
			slog.Warn("cannot fill a generated file", "file", fileID, "error", err)
		}
	}
}

// fillGenerated handles a miss. Only the first of concurrent ones computes the content.
func (s *Session) fillGenerated(ctx context.Context, fileID ID, g *generatedFile) error {
	select {
	case g.lock <- struct{}{}:
		defer func() { <-g.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if g.file == nil {
		return nil
	}
	content, err := g.generate(ctx)
	if err != nil {
		return err
	} else if int64(len(content)) != g.size {
		return fmt.Errorf("generated %d bytes, expected %d", len(content), g.size)
	}
	if _, err := g.file.WriteAt(content, 0); err != nil {
		return err
	}
	g.releaseResources()
	s.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_Fill{Fill: &pb.DeviceRange{SegmentId: fileID.Bytes(), Length: g.size}}})
	failpoint.Reach("device.after-generated-fill")
	return nil
}

func createMemoryFile(name string, content []byte) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	if _, err := file.Write(content); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
