package snapshot

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// ReasonExcluded is the Skipped.Reason of a path that CaptureOptions.Exclude left out.
const ReasonExcluded = "excluded"

// RecordRenames implements Mount.RecordRenames.
func (s *Scanner) RecordRenames(hasGap bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.renames == nil {
		s.renames = renames.Start(s.Root, renames.Options{HasGap: hasGap, IsUpper: s.IsUpper})
	} else {
		s.renames.AddDirectories()
	}
}

// Close ends the recording of renames. It precedes the closing of Root. s may be nil.
func (s *Scanner) Close() {
	if s != nil {
		s.renames.Close()
	}
}

// FindMoves returns where the mount's recorded renames took the sources of query.
func (c *Capture) FindMoves(ctx context.Context, query renames.Query) ([]renames.Move, error) {
	return c.renames.FindMoves(ctx, int(c.directory.Fd()), query)
}

// TruncateRenames drops the record of what preceded the capture, once all of that is saved.
func (c *Capture) TruncateRenames() { c.renames.Truncate(c.renamePosition) }

// MayHaveExcludedFile reports whether CaptureOptions.Exclude left out path, and the mount may have a file or link there.
// A rename since the capture may have taken that file to a path which FindMoves has not returned.
func (c *Capture) MayHaveExcludedFile(path string) bool {
	return c.isExcluded(path) && (c.directory == nil || !c.isProvedAbsent(path) || c.renames.HasEventsAfter(c.renamePosition))
}

// isProvedAbsent looks up a path that the base lacks. An upper directory proves nothing below a redirect, which shows the base's entries of another path.
func (c *Capture) isProvedAbsent(path string) bool {
	directory, isRedirected := int(c.directory.Fd()), false
	for name := range strings.SplitSeq(path, "/") {
		var stat unix.Stat_t
		if err := unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return errors.Is(err, unix.ENOENT) && !isRedirected
		} else if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
			return stat.Mode&unix.S_IFMT == unix.S_IFCHR // It is a whiteout, or else is never saved.
		}
		var err error
		if directory, err = openAt(directory, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, c.scanner.resolveFlags); err != nil {
			return false
		}
		defer unix.Close(directory)
		if _, err := unix.Fgetxattr(directory, "trusted.overlay.redirect", nil); c.scanner.IsUpper && !errors.Is(err, unix.ENODATA) {
			isRedirected = true
		}
	}
	return false
}

func (c *Capture) isExcluded(path string) bool {
	for ; path != ""; path, _ = manifest.SplitPath(path) {
		index, exists := slices.BinarySearchFunc(c.Skipped, path, func(skipped Skipped, path string) int { return strings.Compare(skipped.Path, path) })
		if exists && c.Skipped[index].Reason == ReasonExcluded {
			return true
		}
	}
	return false
}
