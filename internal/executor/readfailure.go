package executor

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/proto/pb"
)

// readFailureProblem describes a mount that I3 keeps from committing.
const readFailureProblem = "a read of its base failed, or may have, so the run may have worked on partial input"

// hasReadFailed consults the device server's records, which may lack a failure that happens during the call.
func (s *service) hasReadFailed(record *pb.LocalMount) (bool, error) {
	if record.GetHasReadFailed() || len(record.GetReadDependencies()) == 0 {
		return record.GetHasReadFailed(), nil
	}
	failures, err := s.devices.ListFailures()
	return slices.ContainsFunc(parseReadDependencies(record), func(dependency device.ID) bool { return failures[dependency] }), err
}

// findReadFailure is hasReadFailed for every read that ended before the call.
func (s *service) findReadFailure(ctx context.Context, record *pb.LocalMount) (bool, error) {
	if len(record.GetReadDependencies()) > 0 {
		if err := s.devices.Synchronize(ctx); err != nil {
			return false, err
		}
	}
	return s.hasReadFailed(record)
}

// refuseAfterReadFailure checks after the capture, so it covers every read that the captured content can depend on.
func (s *service) refuseAfterReadFailure(m *mountEntry, captureMount writeback.CaptureFunc) writeback.CaptureFunc {
	return func(ctx context.Context) (*snapshot.Capture, error) {
		capture, err := captureMount(ctx)
		if err != nil {
			return nil, err
		}
		hasFailed, err := s.findReadFailure(ctx, m.record)
		if hasFailed {
			err = apierror.New(apierror.BaseReadFailed, "%q cannot commit: %s; nothing was committed or discarded: "+
				"run it again on a new mount, or save the changes with `snapws commit --to-fork NAME`", m.Directory, readFailureProblem)
		}
		if err != nil {
			capture.Close()
			return nil, err
		}
		return capture, nil
	}
}

// addReadDependencies stores those of a recovered view, before the backend can mount it. The earlier ones stay.
func (s *service) addReadDependencies(i *instance) error {
	record := proto.CloneOf(i.record)
	for _, dependency := range i.view.ListReadDependencies() {
		if !slices.ContainsFunc(record.GetReadDependencies(), func(other []byte) bool { return bytes.Equal(other, dependency) }) {
			record.ReadDependencies = append(record.ReadDependencies, dependency)
		}
	}
	if len(record.GetReadDependencies()) == len(i.record.GetReadDependencies()) {
		return nil
	}
	return s.replaceRecord(i, record)
}

// checkOutages marks a recovered mount whose run went on after its device server had ended, and before a reboot.
func (s *service) checkOutages(i *instance) {
	for _, serverID := range parseReadDependencies(i.record) {
		if i.record.GetHasReadFailed() {
			return
		}
		outage, err := s.devices.FindOutage(serverID)
		wasActive := false
		if outage != nil {
			wasActive, err = i.snapshot.HasChangeBetween(outage.Start, outage.End)
		}
		if wasActive || err != nil {
			record := proto.CloneOf(i.record)
			record.HasReadFailed = true
			err, i.record = errors.Join(err, s.store.Add(i.id, record)), record
			slog.Warn("a run may have gone on without its device server", "directory", string(record.GetDirectory()), "error", err)
		}
	}
}

func (s *service) replaceRecord(i *instance, record *pb.LocalMount) error {
	err := s.store.Add(i.id, record)
	if err == nil {
		i.record = record
	}
	return err
}
