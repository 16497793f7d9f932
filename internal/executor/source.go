package executor

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// newSourceCapture returns the function that captures the directory that the caller sees at a path.
func (s *service) newSourceCapture(path []byte) (writeback.CaptureFunc, error) {
	directory, err := cleanDirectory(path)
	return func(ctx context.Context) (*snapshot.Capture, error) {
		return s.sources.CaptureDirectory(ctx, directory, getCaller(ctx), s.mounts.findOwningMount)
	}, err
}

func (s *service) CompareSource(ctx context.Context, request *pb.CompareSourceRequest) (*pb.CompareSourceResponse, error) {
	captureSource, err := s.newSourceCapture(request.GetSourceDirectory())
	if err != nil {
		return nil, err
	}
	saved, head, err := s.readGeneration(ctx, request.GetWorkspace(), 0)
	if err != nil {
		return nil, err
	}
	defer s.session.CloseMount(head.mountID)
	capture, err := captureSource(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	captured := capture.Tree
	source, locks, err := writeback.RemoveLockFiles(ctx, capture)
	if err != nil {
		return nil, err
	}
	skipped := writeback.ListUnimportedPaths(capture, locks)
	reportIdentical := func(p *pin, tree manifest.Tree) (*pb.CompareSourceResponse, error) {
		if err := s.writer.RepairFromSource(ctx, p.mountID, p.result, tree, capture); err != nil {
			return nil, err
		}
		return &pb.CompareSourceResponse{Generation: uint64(p.request.Generation), Skipped: skipped}, nil
	}
	differentPath := findDifferentPath(saved, source, captured)
	if differentPath == "" {
		return reportIdentical(head, saved)
	}
	if head.request.Generation > 1 {
		// Runs may have committed since the directory was imported.
		first, p, err := s.readGeneration(ctx, request.GetWorkspace(), 1)
		if err != nil && !apierror.HasCode(err, apierror.NotFound) {
			return nil, err
		}
		if err == nil {
			defer s.session.CloseMount(p.mountID)
			if findDifferentPath(first, source, captured) == "" {
				return reportIdentical(p, first)
			}
		}
	}
	return &pb.CompareSourceResponse{DifferentPath: []byte(differentPath), Skipped: skipped}, nil
}

// readGeneration returns the manifest of a generation, or of the newest one for 0, and its pin, which the caller closes.
func (s *service) readGeneration(ctx context.Context, workspace string, generation uint64) (manifest.Tree, *pin, error) {
	p, err := s.openPin(ctx, &pb.OpenMount{Workspace: workspace, Generation: generation})
	if err != nil {
		return manifest.Tree{}, nil, err
	}
	tree, err := s.fetcher.ReadTree(ctx, p.request)
	if err != nil {
		s.session.CloseMount(p.mountID)
		return manifest.Tree{}, nil, err
	}
	return tree, p, nil
}

// findDifferentPath returns the first path that differs in more than its modification time, or "".
// captured has the lock files, and Git's indexes as Git wrote them, which is how the first release saved them.
func findDifferentPath(saved, source, captured manifest.Tree) string {
	for before, after := range manifest.Diff(saved, source) {
		if !before.HasSameContent(after) && !before.HasSameContent(captured.Get(after.Path)) {
			return after.Path
		}
	}
	return ""
}
