package storage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// runVersionGate raises the format version, while this node leads, to the newest one that every member supports.
// Members cannot announce their builds through the log, because an older one would refuse that command.
func (s *service) runVersionGate(ctx context.Context) error {
	s.waitForVersion(ctx, format.StateVersion4)
	s.replica.EnableDemotion(ctx, min(demotionTimeout, cmp.Or(s.config.Packs.DownTimeout, demotionTimeout)))
	s.waitForVersion(ctx, format.NewestStateVersion)
	s.hasPolledVersions.Store(true)
	return nil
}

// waitForVersion polls the members, while this node leads, until version is active or ctx ends.
func (s *service) waitForVersion(ctx context.Context, version format.StateVersion) {
	for delay := time.Duration(0); s.replica.getGlobal().GetFormatVersion() < version; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if delay = leadershipCheckInterval / 4; s.replica.Status().IsLeader {
			if err := s.raiseFormatVersion(ctx); err != nil {
				slog.Debug("the format version stays", "error", err)
				delay = tickInterval
			}
			s.hasPolledVersions.Store(true)
		}
	}
}

func (s *service) raiseFormatVersion(ctx context.Context) error {
	raise := &pb.RaiseFormatVersion{DigestKey: manifest.NewDigestKey()[:]}
	members := s.replica.GetMembership().GetMembers()
	supportedVersions := make([]format.StateVersion, len(members))
	isRecovered, global := s.replica.Status().IsRecovered, s.replica.getGlobal()
	isNewLog := isRecovered && global != nil && global.GetIndex() == 0
	var polls errgroup.Group
	for index, member := range members {
		raise.PolledMemberIds = append(raise.PolledMemberIds, member.GetId())
		polls.Go(func() (err error) {
			supportedVersions[index], err = s.querySupportedVersion(ctx, member)
			if err != nil && isNewLog { // A new cluster does not wait for a founding member that has stopped.
				supportedVersions[index], err = format.NewestStateVersion, nil
			}
			return err
		})
	}
	if err := polls.Wait(); err != nil {
		return err
	}
	raise.Version = slices.Min(append(supportedVersions, format.NewestStateVersion))
	if raise.Version < format.OldestStateVersion || s.replica.isActive(raise.Version) {
		return fmt.Errorf("a member supports only format version %d", raise.GetVersion())
	}
	result, err := s.appendOwnCommand(ctx, &pb.Command{Operation: &pb.Command_RaiseFormatVersion{RaiseFormatVersion: raise}})
	if err != nil {
		return err
	} else if result.GetError() != nil {
		return fmt.Errorf("the log refused format version %d: %s", raise.GetVersion(), result.GetError().GetMessage())
	}
	slog.Info("every storage node supports the new format version, which is now active", "version", raise.GetVersion())
	return nil
}

// isActive reports whether this node has applied the entry that activates version.
func (r *replica) isActive(version format.StateVersion) bool {
	if r.activeVersion.Load() >= version {
		return true
	}
	active := r.getGlobal().GetFormatVersion()
	r.activeVersion.Store(active)
	return active >= version
}

// checkOldestVersion fails until the state has a version whose commands this build can apply.
func (r *replica) checkOldestVersion() error {
	if r.isActive(format.OldestStateVersion) {
		return nil
	}
	return apierror.New(apierror.Unavailable, "the state is below format version %d, and migrates once every storage node runs release %s or later",
		format.OldestStateVersion, format.IntermediateRelease)
}

// refuseOlderBuilds keeps a member that was downgraded from recovering (I8), so it never votes or answers by outdated rules.
func (s *service) refuseOlderBuilds(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if supported := transport.GetSupportedVersion(request); supported < format.NewestStateVersion {
			if active := s.replica.getGlobal().GetFormatVersion(); supported < active {
				s.replica.WrapRefusal(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					message := fmt.Sprintf("format version %d is active, and the sender supports only version %d; upgrade it", active, supported)
					http.Error(writer, message, http.StatusForbidden)
				})).ServeHTTP(writer, request)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
