package snapshot

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// shutdownStampName is the file in a mount's private directory that holds the ctime of its root before the last sync of a stopping executor.
	shutdownStampName = "shutdown-stamp"
	maxLossIntervals  = 8
)

// A LossInterval is a half-open range of ctimes. The data of a file with such a ctime may not have reached the disk.
type LossInterval struct {
	StartNanos int64 `json:"start,omitempty"`
	EndNanos   int64 `json:"end"`
}

// RestartRecord is the part of a mount's record that tells when its file system may have lost unsynced writes.
type RestartRecord struct {
	// Attachment is the last result of GetAttachment.
	Attachment string `json:"attachment,omitempty"`
	// RestartNanos ends a LossInterval that starts at 0. Only the previous release sets it.
	RestartNanos  int64          `json:"restart_nanos,omitempty"`
	LossIntervals []LossInterval `json:"loss_intervals,omitempty"`
}

// ListLossIntervals returns the value of ScannerConfig.LossIntervals.
func (r RestartRecord) ListLossIntervals() []LossInterval {
	if r.RestartNanos == 0 {
		return slices.Clone(r.LossIntervals)
	}
	return append([]LossInterval{{EndNanos: r.RestartNanos}}, r.LossIntervals...)
}

// AddRestart records that the page cache of root was dropped. The files that stampShutdown synced are exempt,
// unless root is older than the stamp in stateDirectory, as on a restored disk.
func (r *RestartRecord) AddRestart(root int, stateDirectory string) {
	interval := LossInterval{EndNanos: GetFileClock()}
	var stat unix.Stat_t
	text, _ := os.ReadFile(filepath.Join(stateDirectory, shutdownStampName)) // Without a stamp, the interval starts at 0.
	if stampNanos, err := strconv.ParseInt(string(text), 10, 64); err == nil && unix.Fstat(root, &stat) == nil && stat.Ctim.Nano() >= stampNanos {
		interval.StartNanos = stampNanos
	}
	if r.LossIntervals = append(r.LossIntervals, interval); len(r.LossIntervals) > maxLossIntervals {
		first, second := r.LossIntervals[0], r.LossIntervals[1]
		r.LossIntervals = r.LossIntervals[1:]
		r.LossIntervals[0] = LossInterval{min(first.StartNanos, second.StartNanos), max(first.EndNanos, second.EndNanos)}
	}
}

// stampShutdown syncs the mount's file system, and stores a ctime before which every change is on disk.
func (f *Flusher) stampShutdown() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var stat unix.Stat_t
	stampErr := f.useRoot(func(root int) error { return errors.Join(unix.Fchown(root, -1, -1), unix.Fstat(root, &stat)) })
	if f.syncFileSystem() != nil || stampErr != nil { // CheckIntegrity reports a failed sync, and a read-only file system has no changes.
		return
	}
	if err := os.WriteFile(filepath.Join(f.config.StateDirectory, shutdownStampName), strconv.AppendInt(nil, stat.Ctim.Nano(), 10), 0o600); err != nil {
		slog.Warn("cannot record that a mount is synced", "path", f.config.StateDirectory, "error", err)
	}
}

// GetBootID returns the kernel's ID of the current boot.
func GetBootID() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bootID), err
}

// GetAttachment identifies the boot, and the superblock or else the mount of directory. While it stays the same, so does the page cache.
func GetAttachment(bootID string, directory int) string {
	if superblockID := findSuperblockID(directory); superblockID != "" {
		return bootID + superblockID
	}
	var stat unix.Statx_t
	_ = unix.Statx(directory, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &stat) // The boot ID then decides alone.
	return bootID + strconv.FormatUint(stat.Mnt_id, 10)
}
