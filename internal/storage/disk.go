package storage

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	diskCheckInterval = 100 * time.Millisecond
	// The free space below which the leader refuses new data, so that the log can still collect garbage.
	minFreeBytes    = 256 << 20
	minFreeFraction = 0.03
)

// monitorDisk keeps isDiskFull current until ctx ends, and moves the leadership off a full disk.
func (s *service) monitorDisk(ctx context.Context) error {
	handovers := rate.Sometimes{Interval: time.Second}
	for ticks := time.Tick(diskCheckInterval); ; {
		if err := s.measureDisk(); err != nil {
			return err
		}
		if s.isDiskFull.Load() && s.replica.Status().IsLeader {
			handovers.Do(func() { s.handOverToWritableMember(ctx) })
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

func (s *service) measureDisk() error {
	var disk unix.Statfs_t
	if err := unix.Statfs(s.config.DataDirectory, &disk); err != nil {
		return fmt.Errorf("measure the free space of %q: %w", s.config.DataDirectory, err)
	}
	freeBytes, totalBytes := float64(disk.Bavail)*float64(disk.Bsize), float64(disk.Blocks)*float64(disk.Bsize)
	s.isDiskFull.Store(freeBytes < min(minFreeBytes, minFreeFraction*totalBytes) || s.replica.Status().IsDiskFull || s.replica.IsOverQuota())
	diskFreeBytes.Set(freeBytes)
	diskSizeBytes.Set(totalBytes)
	return nil
}

// handOverToWritableMember starts the handover that planHandover finds useful.
func (s *service) handOverToWritableMember(ctx context.Context) {
	members := s.replica.GetMembership().GetMembers()
	statuses := make([]*pb.GetNodeStatusResponse, len(members))
	var polls sync.WaitGroup
	for index, member := range members {
		polls.Go(func() { statuses[index], _ = s.pollMember(ctx, member) }) // A silent member is excluded.
	}
	polls.Wait()
	if excludedIDs, isUseful := planHandover(members, statuses, s.replica.Status().IsDiskFull); isUseful {
		s.replica.HandOverLeadership(ctx, excludedIDs...)
	}
}

// planHandover requires a majority with free space, since new data would use up the reserves of the others.
// A leader that isBlocked can propose nothing at all, so for it a majority that still writes its log is enough.
func planHandover(members []*pb.Member, statuses []*pb.GetNodeStatusResponse, isBlocked bool) (excludedIDs []uint64, isUseful bool) {
	for _, acceptsNearlyFull := range []bool{false, isBlocked} {
		excludedIDs = nil
		for index, member := range members {
			if !statuses[index].GetHasFreeSpace() && (!acceptsNearlyFull || statuses[index].GetNode().GetState() != "ready") {
				excludedIDs = append(excludedIDs, member.GetId())
			}
		}
		if 2*len(excludedIDs) < len(members) {
			return excludedIDs, true
		}
	}
	return nil, false
}

func (s *service) newDiskFullError() error {
	return apierror.New(apierror.NoSpace, "the disk of storage node %s is full", s.self.Name)
}
