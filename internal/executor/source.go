package executor

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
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
	defer head.Close()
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
	reportIdentical := func(p *workspaceapi.Pin, tree manifest.Tree) (*pb.CompareSourceResponse, error) {
		if err := p.Cell.GetWriter().RepairFromSource(ctx, p.MountID, p.Result, tree, capture); err != nil {
			return nil, err
		}
		return &pb.CompareSourceResponse{Generation: uint64(p.Request.Generation), Skipped: skipped}, nil
	}
	compareWith := func(p *workspaceapi.Pin, tree manifest.Tree) (string, error) {
		return findDifferentPath(tree, source, captured, func(index manifest.Entry) (bool, error) {
			return p.Cell.GetWriter().HasSameGitIndex(ctx, p.MountID, p.Result, index, capture)
		})
	}
	differentPath, err := compareWith(head, saved)
	if err != nil {
		return nil, err
	} else if differentPath == "" {
		return reportIdentical(head, saved)
	}
	if head.Request.Generation > 1 {
		// Runs may have committed since the directory was imported.
		first, p, err := s.readGeneration(ctx, request.GetWorkspace(), 1)
		if err != nil && !apierror.HasCode(err, apierror.NotFound) {
			return nil, err
		}
		if err == nil {
			defer p.Close()
			path, err := compareWith(p, first)
			if err != nil {
				return nil, err
			} else if path == "" {
				return reportIdentical(p, first)
			}
		}
	}
	return &pb.CompareSourceResponse{DifferentPath: []byte(differentPath), Skipped: skipped}, nil
}

// readGeneration returns the manifest of a generation, or of the newest one for 0, and its pin, which the caller closes.
func (s *service) readGeneration(ctx context.Context, workspace string, generation uint64) (manifest.Tree, *workspaceapi.Pin, error) {
	p, err := s.OpenPin(ctx, &pb.OpenMount{Workspace: workspace, Generation: generation})
	if err != nil {
		return manifest.Tree{}, nil, err
	}
	tree, err := s.fetcher.ReadTree(ctx, p.Request)
	if err != nil {
		p.Close()
		return manifest.Tree{}, nil, err
	}
	return tree, p, nil
}

// findDifferentPath returns the first path that differs in more than its modification time or the cached data of a Git index, or "".
// captured has the lock files, and Git's indexes as Git wrote them, which is how the first release saved them.
func findDifferentPath(saved, source, captured manifest.Tree, hasSameEntries func(savedIndex manifest.Entry) (bool, error)) (string, error) {
	for before, after := range manifest.Diff(saved, source) {
		if before.HasSameContent(after) || before.HasSameContent(captured.Get(after.Path)) {
			continue
		} else if !gitindex.IsIndex(saved, before) || !gitindex.IsIndex(source, after) {
			return after.Path, nil
		}
		if isSame, err := hasSameEntries(before); !isSame {
			return after.Path, err
		}
	}
	return "", nil
}

// Create adds source_directory to the call of workspaceapi.
func (s *service) Create(ctx context.Context, request *pb.CreateRequest) (*pb.CreateResponse, error) {
	var capture writeback.CaptureFunc
	if len(request.GetSourceDirectory()) > 0 {
		var err error
		if capture, err = s.newSourceCapture(request.GetSourceDirectory()); err != nil {
			return nil, err
		}
	}
	return s.Import(ctx, request, capture)
}
