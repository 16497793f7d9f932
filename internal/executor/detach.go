package executor

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// A mount that began incomplete is detached from the device server once its download has ended and its loop devices read
// complete files. Its record then has no read dependencies, so it is like one that began complete. See journal/device-standby.md.
const (
	detachInterval = 200 * time.Millisecond
	// maxDetachDelay bounds the time between two attempts for a mount, which doubles after each.
	maxDetachDelay = 30 * time.Second
)

func awaitsDetachment(record *pb.LocalMount) bool {
	return record.GetIsDetachable() && len(record.GetReadDependencies()) > 0
}

func parseReadDependencies(record *pb.LocalMount) (dependencies []device.ID) {
	for _, dependency := range record.GetReadDependencies() {
		dependencyID, _ := id.FromBytes[device.ID](dependency) // The zero ID names no file.
		dependencies = append(dependencies, dependencyID)
	}
	return dependencies
}

// detachMounts runs until ctx ends. A complete lazy mount stays with the server, and only stops needing this process.
func (s *service) detachMounts(ctx context.Context) {
	type backoff struct{ startTime, nextTime time.Time }
	var backoffs map[id.Mount]backoff
	for ticks := time.Tick(detachInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now, previous, due := time.Now(), backoffs, map[*mountEntry]*mountStatus{}
		backoffs = map[id.Mount]backoff{}
		var lazyDependencies []device.ID
		for _, m := range s.mounts.List() {
			status := m.status.Load()
			if status == nil || status.snapshot == nil || len(status.record.GetReadDependencies()) == 0 || !status.view.IsComplete() {
				continue
			}
			b, isRepeat := previous[status.id]
			if !isRepeat {
				b.startTime = now
			}
			if !now.Before(b.nextTime) {
				if b.nextTime = now.Add(min(now.Sub(b.startTime), maxDetachDelay)); awaitsDetachment(status.record) {
					due[m] = status
				} else {
					lazyDependencies = append(lazyDependencies, parseReadDependencies(status.record)...)
				}
			}
			backoffs[status.id] = b
		}
		if err := s.tryDetach(ctx, due); err != nil && ctx.Err() == nil {
			slog.Warn("complete mounts still depend on the device server", "error", err)
		}
		s.devices.FillGeneratedFiles(ctx, lazyDependencies)
	}
}

// tryDetach skips the mounts that still have a virtual file, had a failed read, or are in a call.
func (s *service) tryDetach(ctx context.Context, statuses map[*mountEntry]*mountStatus) error {
	if len(statuses) == 0 {
		return nil
	}
	var dependencies []device.ID
	for _, status := range statuses {
		dependencies = append(dependencies, parseReadDependencies(status.record)...)
	}
	isAttached, err := s.devices.SwitchFiles(ctx, dependencies)
	if err == nil {
		err = s.devices.Synchronize(ctx) // A switch waits for the device's reads, so no failure can follow this.
	}
	for m, status := range statuses {
		if err != nil || slices.ContainsFunc(parseReadDependencies(status.record), isAttached) || !m.tryAcquire() {
			continue
		}
		if !m.IsRemoved() && m.id == status.id && m.snapshot == status.snapshot {
			err = s.removeReadDependencies(m.instance)
		}
		m.release()
	}
	return err
}

func (s *service) removeReadDependencies(i *instance) error {
	if hasFailed, err := s.hasReadFailed(i.record); hasFailed || err != nil {
		return err
	}
	record := proto.CloneOf(i.record)
	record.ReadDependencies = nil
	return s.replaceRecord(i, record)
}
