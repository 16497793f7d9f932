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

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

const modeRecordPrefix = "mode-"

// A modeRecord is in a mount's private directory while a capture has added permissions to a path.
type modeRecord struct {
	Path       []byte `json:"path"`
	Inode      uint64 `json:"inode"`
	Mode       uint32 `json:"mode"`
	Permission uint32 `json:"permission"`
}

// openDenied is openWithPermission for the entry at path, whose mode RestoreModes restores after a crash.
func (s *Scanner) openDenied(directory int, path string, flags int, permission uint32) (descriptor int, restoreMode func() error, err error) {
	_, name := manifest.SplitPath(path)
	if name = cmp.Or(name, "."); s.StateDirectory == "" {
		return openWithPermission(directory, name, flags, permission)
	}
	var stat unix.Stat_t
	if err := unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return -1, nil, err
	}
	recordPath := filepath.Join(s.StateDirectory, modeRecordPrefix+rand.Text())
	data, err := json.Marshal(modeRecord{[]byte(path), stat.Ino, stat.Mode & manifest.ModeMask, permission})
	if err == nil {
		err = os.WriteFile(recordPath, data, 0o600)
	}
	var restore func() error
	if err == nil {
		descriptor, restore, err = openWithPermission(directory, name, flags, permission)
	}
	if err != nil {
		_ = os.Remove(recordPath) // It may not exist.
		return -1, nil, err
	}
	return descriptor, func() error {
		if err := restore(); err != nil {
			return err
		}
		return os.Remove(recordPath)
	}, nil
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
		if unix.Fstat(handle, &stat) == nil && stat.Ino == record.Inode && stat.Mode&manifest.ModeMask == record.Mode|record.Permission {
			err = errors.Join(err, unix.Chmod(GetDescriptorPath(handle), record.Mode))
		}
		unix.Close(handle)
	}
	for _, entry := range entries {
		if err == nil {
			err = os.Remove(filepath.Join(s.StateDirectory, entry.Name()))
		}
	}
	return err
}
