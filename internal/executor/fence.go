package executor

import (
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
)

func (i *instance) getFence() commitfsm.Fence { return i.record.GetFence() }

// storeFence durably replaces the fence of an instance whose mount is acquired. The instance is unchanged after an error.
func (s *service) storeFence(i *instance, fence commitfsm.Fence) error {
	if slices.Equal(fence, i.getFence()) {
		return nil
	}
	record := proto.CloneOf(i.record)
	record.Fence = fence
	return s.replaceRecord(i, record)
}

// passFence precedes the capture of a rebase. For a commit, commitfsm.Step does the same.
func (s *service) passFence(m *mountEntry, request commitfsm.FenceRequest) error {
	fence, err := m.getFence().Pass(request, m.Directory)
	if err != nil {
		return err
	}
	return s.storeFence(m.instance, fence)
}

// recordFenceReason fences an acquired mount if the error of its rebase says that it is superseded, and returns the error for the caller.
func (s *service) recordFenceReason(m *mountEntry, err error) error {
	if !apierror.HasCode(err, apierror.Superseded) {
		return err
	}
	fence := m.getFence().Add(apierror.Superseded)
	if err := s.storeFence(m.instance, fence); err != nil {
		slog.Warn("cannot store the fence of a superseded mount; storage still refuses its commits", "directory", m.Directory, "error", err)
	}
	return fence.NewError(m.Directory)
}
