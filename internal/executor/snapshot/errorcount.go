package snapshot

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// The kernel hides a writeback error from a later process once any program's syncfs has reported it. But ext4 and Btrfs also count such errors,
// so a mount outside the pool records that count, and its recovery compares it. See journal/bugs/media-error-leaves-no-record.md.

// errorCountName is the file in a mount's private directory with the count at its last OpenFlusher. After a reboot it is not needed, so it is not synced.
const errorCountName = "error-count"

// checkErrorCount marks the data as lost if the file system of root has had an error since the previous Flusher of the mount was opened.
func (f *Flusher) checkErrorCount(root int) {
	count, isKnown := readErrorCount(root)
	if !isKnown {
		return
	}
	path := filepath.Join(f.config.StateDirectory, errorCountName)
	if previousCount, isRecorded := readCounter(path, "%d\n"); !f.config.IsNew && isRecorded && count > previousCount {
		_ = f.MarkDataLost(fmt.Sprintf("the kernel has logged %d errors of its file system", count-previousCount)) // CheckIntegrity reports it.
	} else if !isRecorded || count != previousCount {
		if err := os.WriteFile(path, fmt.Appendf(nil, "%d\n", count), 0o600); err != nil {
			slog.Warn("a failed write of a mount can go unnoticed while the executor is down", "error", err)
		}
	}
}

// readErrorCount returns a number that each failed writeback on the file system of root increases.
func readErrorCount(root int) (count uint64, isKnown bool) {
	var status unix.Statfs_t
	var stat unix.Stat_t
	if unix.Fstatfs(root, &status) != nil || unix.Fstat(root, &stat) != nil {
		return 0, false
	}
	switch status.Type {
	case unix.EXT4_SUPER_MAGIC:
		if device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))); err == nil {
			return readCounter(filepath.Join("/sys/fs/ext4", filepath.Base(device), "warning_count"), "%d\n")
		}
	case unix.BTRFS_SUPER_MAGIC:
		// With several devices, the error of one need not be a loss.
		if paths, _ := filepath.Glob(FindBtrfsSysfsPath(root) + "/devinfo/*/error_stats"); len(paths) == 1 {
			return readCounter(paths[0], "write_errs %d\n")
		}
	}
	return 0, false
}

// NewReadErrorCounter returns a function that counts the failed and corrupt reads of the file system of directory, which must exist at its first call.
// Only Btrfs has such a count. Elsewhere the result is 0.
func NewReadErrorCounter(directory string) func() uint64 {
	findSysfsPath := sync.OnceValue(func() string {
		file, err := os.Open(directory)
		if err != nil {
			return ""
		}
		defer file.Close()
		return FindBtrfsSysfsPath(int(file.Fd()))
	})
	return func() (count uint64) {
		if findSysfsPath() == "" {
			return 0
		}
		paths, _ := filepath.Glob(findSysfsPath() + "/devinfo/*/error_stats") // The pattern is valid.
		for _, path := range paths {
			const format = "write_errs %d\nread_errs %d\nflush_errs %d\ncorruption_errs %d\n"
			var writeCount, readCount, flushCount, corruptionCount uint64
			content, _ := os.ReadFile(path) // An unreadable file counts as 0, which differs from a previous count too.
			_, _ = fmt.Sscanf(string(content), format, &writeCount, &readCount, &flushCount, &corruptionCount)
			count += readCount + corruptionCount
		}
		return count
	}
}

// readCounter parses the start of the file at path with format, which has one %d.
func readCounter(path, format string) (count uint64, isKnown bool) {
	content, _ := os.ReadFile(path) // An unreadable file has no number.
	_, err := fmt.Sscanf(string(content), format, &count)
	return count, err == nil
}
