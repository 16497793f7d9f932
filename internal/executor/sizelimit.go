package executor

import (
	"cmp"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// NoSizeLimit is the Config.MountSizeLimit with which only the mounts that ask for a limit have one.
const NoSizeLimit = -1

// defaultSizeLimitDivisor gives a mount a quarter of the data directory's file system.
const defaultSizeLimitDivisor = 4

// sizeLimits decides the size limit of each new mount. A limit that somebody asked for is enforced or refused.
type sizeLimits struct {
	// defaultBytes is 0 if mounts have no limit by default.
	defaultBytes int64
	isEnforced   bool
}

// prepareSizeLimits takes Config.MountSizeLimit.
func (s *service) prepareSizeLimits(configured int64) error {
	var status unix.Statfs_t
	if err := unix.Statfs(s.dataDirectory, &status); err != nil {
		return &os.PathError{Op: "statfs", Path: s.dataDirectory, Err: err}
	}
	if s.backend.GetTraits().EnforcesSizeLimits {
		s.sizeLimits = sizeLimits{isEnforced: true, defaultBytes: max(cmp.Or(configured, int64(status.Blocks)*status.Bsize/defaultSizeLimitDivisor), 0)}
	} else if configured > 0 {
		return apierror.New(apierror.InvalidArgument, "cannot enforce --mount-size-limit %d: size limits need the overlay backend", configured)
	} else if configured == 0 {
		slog.Warn("mounts have no size limit, so one run can fill the disk: size limits need the overlay backend")
	}
	return nil
}

// resolve returns the limit of a mount whose request has the limit requested, or 0 for none.
func (l sizeLimits) resolve(requested int64) (int64, error) {
	if requested < 0 {
		return 0, apierror.New(apierror.InvalidArgument, "the size limit is %d, and must be positive", requested)
	} else if requested > 0 && !l.isEnforced {
		return 0, apierror.New(apierror.InvalidArgument, "this executor cannot enforce a size limit of %d bytes: size limits need the overlay backend", requested)
	}
	return cmp.Or(requested, l.defaultBytes), nil
}

// storeExemptions records what the changes with which a rebase starts i add to its size limit. They include the new times of incoming files.
func (s *service) storeExemptions(i *instance, changes []manifest.Entry, exempt snapshot.ExemptFiles) error {
	record := proto.CloneOf(i.record)
	if record.MovedBytes, record.ExemptFiles = snapshot.CountMovedBytes(i.view.Tree(), changes, exempt); proto.Equal(record, i.record) {
		return nil
	}
	return s.replaceRecord(i, record)
}
