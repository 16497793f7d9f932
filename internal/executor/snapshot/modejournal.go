package snapshot

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
)

const modeRecordPrefix = "mode-"

// A modeRecord is in a mount's private directory while a capture has added permissions to a path.
type modeRecord struct {
	Path       []byte `json:"path"`
	Inode      uint64 `json:"inode"`
	Mode       uint32 `json:"mode"`
	Permission uint32 `json:"permission"`
}

// openDenied is openWithPermission for the entry at path, whose mode RestoreModes restores after a crash or a power loss.
// The caller calls restoreMode before it closes descriptor. Further calls return the first result.
func (s *Scanner) openDenied(directory int, path string, flags int, permission uint32) (descriptor int, restoreMode func() error, err error) {
	_, name := manifest.SplitPath(path)
	name = cmp.Or(name, ".")
	recordPath, err := s.writeModeRecord(directory, name, path, permission)
	if err != nil {
		return -1, nil, err
	}
	descriptor, restore, err := openWithPermission(directory, name, flags, permission)
	if err != nil {
		return -1, nil, errors.Join(err, removeModeRecord(recordPath))
	}
	restoreMode = sync.OnceValue(func() error {
		if err := restore(); err != nil || recordPath == "" {
			return err
		}
		if err := unix.Fsync(descriptor); err != nil {
			return err
		}
		return removeModeRecord(recordPath)
	})
	return descriptor, restoreMode, nil
}

// writeModeRecord returns the path of the record, or "" if the scanner has no private directory.
func (s *Scanner) writeModeRecord(directory int, name, path string, permission uint32) (string, error) {
	if s.StateDirectory == "" {
		return "", nil
	}
	var stat unix.Stat_t
	if err := unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return "", err
	}
	data, err := json.Marshal(modeRecord{[]byte(path), stat.Ino, stat.Mode & manifest.ModeMask, permission})
	if err != nil {
		return "", err
	}
	recordPath := filepath.Join(s.StateDirectory, modeRecordPrefix+rand.Text())
	return recordPath, durable.WriteFile(recordPath, data, 0o600)
}

// removeModeRecord is durable, because a record that returns would undo a later chmod of the run. It does nothing for "".
func removeModeRecord(recordPath string) error {
	if recordPath == "" {
		return nil
	}
	if err := os.Remove(recordPath); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(recordPath))
}

// RestoreModes takes back the permissions that a capture of an earlier process had added when it was killed.
func (s *Scanner) RestoreModes() error {
	entries, err := os.ReadDir(s.StateDirectory)
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasPrefix(entry.Name(), modeRecordPrefix) })
	var records []modeRecord
	for _, entry := range entries {
		var record modeRecord
		// A mode changes only once its record is complete.
		if data, readErr := os.ReadFile(filepath.Join(s.StateDirectory, entry.Name())); readErr == nil && json.Unmarshal(data, &record) == nil {
			records = append(records, record)
		}
	}
	// A directory's mode may deny access to its descendants.
	slices.SortFunc(records, func(a, b modeRecord) int { return len(b.Path) - len(a.Path) })
	for _, record := range records {
		handle, openErr := openAt(s.Root, cmp.Or(string(record.Path), "."), unix.O_PATH, s.resolveFlags)
		if openErr != nil {
			continue // The run has removed it.
		}
		var stat unix.Stat_t
		if unix.Fstat(handle, &stat) == nil && stat.Ino == record.Inode {
			err = errors.Join(err, removePermission(handle, record.Mode, record.Permission))
		}
		unix.Close(handle)
	}
	if len(records) > 0 {
		err = cmp.Or(err, unix.Syncfs(s.Root))
	}
	for _, entry := range entries {
		if err == nil {
			err = removeModeRecord(filepath.Join(s.StateDirectory, entry.Name()))
		}
	}
	return err
}
