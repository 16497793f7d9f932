package executor

import (
	"context"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/proto/pb"
)

// newLostBaseError makes the run's own files readable, and names them.
func (s *service) newLostBaseError(i *instance, cause error) error {
	path, err := s.backend.ExposeChanges(i.id, string(i.record.GetDirectory()))
	advice := fmt.Sprintf("the changed files are under %q: save them with `snapws commit --to-fork NAME --accept-torn-files`, then unmount with --discard", path)
	if err != nil {
		advice = "its changed files cannot be shown yet: " + err.Error()
	}
	return apierror.New(apierror.BaseExpired, "the cache lost generation %d and storage has collected it (%v); %s", i.record.GetGeneration(), cause, advice)
}

// isSavedWithoutBase reports whether request saves a mount whose recovery failed with recoveryErr, because its base is lost.
// Nothing has checked such a mount for torn files.
func (m *mountEntry) isSavedWithoutBase(request *pb.CommitRequest, recoveryErr error) bool {
	return m.view == nil && apierror.HasCode(recoveryErr, apierror.BaseExpired) && request.GetToFork() != "" && request.GetAcceptTornFiles()
}

// captureWithoutBase captures all of a copy, and the files that the run wrote to an overlay.
func (s *service) captureWithoutBase(ctx context.Context, m *mountEntry) (*snapshot.Capture, error) {
	path, err := s.backend.ExposeChanges(m.id, m.Directory)
	if err != nil {
		return nil, err
	} else if m.isCopy {
		return s.sources.CaptureDirectory(ctx, path, getCaller(ctx), s.mounts.findOwningMount)
	}
	capture, err := snapshot.CaptureUpperDirectory(ctx, path)
	if err == nil {
		capture.Skipped = append(capture.Skipped, snapshot.Skipped{Path: ".", Reason: "the files that the run did not write, which were in the lost base"})
	}
	return capture, err
}
