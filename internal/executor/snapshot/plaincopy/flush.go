package plaincopy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// CheckIntegrity implements snapshot.Mount.
func (m *mount) CheckIntegrity() error { return m.flusher.CheckIntegrity() }

// syncRecoveredCopy flushes a copy that an earlier release published before it was on disk.
func (m *mount) syncRecoveredCopy() error {
	if m.record.UnsyncedBoot == "" {
		return nil
	}
	if err := errors.Join(m.flusher.SyncFileSystem(), m.syncBaseDirectories()); err != nil {
		return err
	}
	m.record.UnsyncedBoot = ""
	return m.backend.writeRecord(m.id, m.record)
}

// checkUnsyncedCopy finds the loss of copied data that no earlier process has recorded: its file system
// was mounted again, or its writeback failed. A file then differs from the base although its inode is unchanged.
func (m *mount) checkUnsyncedCopy(ctx context.Context) error {
	if isIntact := m.flusher.CheckIntegrity() == nil; m.record.UnsyncedBoot == "" || !isIntact {
		return nil
	}
	populatedNanos := int64(math.MaxInt64)
	if info, err := os.Stat(m.getDirectoriesPath()); err == nil { // It is written after the last file.
		populatedNanos = info.ModTime().UnixNano()
	}
	path, err := m.scanner.FindCorruptBaseFile(ctx, populatedNanos)
	if path != "" {
		_ = m.flusher.MarkDataLost(fmt.Sprintf("the copy of %q did not reach the disk", path)) // Every capture reports it.
	}
	return err
}

// getFlushStampPath names the file that holds the ctime of the copy's root at its last flush.
func (m *mount) getFlushStampPath() string {
	return filepath.Join(m.backend.state.GetPath(m.id), "flush-stamp")
}

// stampFlush lets checkFlushStamp tell the flushed copy from its earlier states, which have the same identity on a restored disk.
func (m *mount) stampFlush(root int, flush func() error) error {
	var stat unix.Stat_t
	if err := errors.Join(unix.Fchown(root, -1, -1), unix.Fstat(root, &stat)); err != nil {
		return flush() // A read-only file system has no new state.
	}
	if err := flush(); err != nil {
		return err
	}
	if err := unix.Fsync(root); err != nil {
		return m.flusher.MarkDataLost("fsync of its root: " + err.Error())
	}
	if err := os.WriteFile(m.getFlushStampPath(), strconv.AppendInt(nil, stat.Ctim.Nano(), 10), 0o600); err != nil {
		slog.Warn("cannot record the flush of a mount", "mount", m.id, "error", err)
	}
	return nil
}

func (m *mount) checkFlushStamp() {
	var stat unix.Stat_t
	text, _ := os.ReadFile(m.getFlushStampPath()) // A mount that never flushed has none.
	if stampNanos, err := strconv.ParseInt(string(text), 10, 64); err == nil && unix.Fstat(m.root, &stat) == nil && stat.Ctim.Nano() < stampNanos {
		_ = m.flusher.MarkDataLost("its directory is older than its last commit, as on a restored disk") // Every capture reports it.
	}
}

func (m *mount) openFlusher(isNew bool) (err error) {
	m.flusher, err = m.backend.flushers.OpenFlusher(snapshot.FlusherConfig{
		Root: m.root, StateDirectory: m.backend.state.GetPath(m.id), IsNew: isNew, WrapFlush: m.stampFlush,
	})
	return err
}

// GetAttachments implements snapshot.Mount.
func (m *mount) GetAttachments() (initial, current string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.record.GetInitialAttachment(m.backend.state.GetPath(m.id)), snapshot.GetAttachment(m.backend.bootID, m.target.Parent)
}
