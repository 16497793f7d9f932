package overlay

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// HasChangeBetween implements snapshot.Mount.
func (m *mount) HasChangeBetween(start, end time.Time) (hasChange bool, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	upper, err := os.OpenRoot(snapshot.GetDescriptorPath(m.upper))
	if err != nil {
		return false, err
	}
	defer upper.Close()
	return hasChangeBetween(upper, start, end)
}

// hasChangeBetween does not use io/fs, which refuses names that are not UTF-8.
func hasChangeBetween(directory *os.Root, start, end time.Time) (bool, error) {
	file, err := directory.Open(".")
	if err != nil {
		return false, err
	}
	names, err := file.Readdirnames(-1)
	if err = errors.Join(err, file.Close()); err != nil {
		return false, err
	}
	for _, name := range append(names, ".") {
		info, err := directory.Lstat(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return false, err
		}
		if changed := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()); changed.After(start) && changed.Before(end) {
			return true, nil
		} else if !info.IsDir() || name == "." {
			continue
		}
		child, err := directory.OpenRoot(name)
		if err != nil {
			return false, err
		}
		hasChange, err := hasChangeBetween(child, start, end)
		if child.Close(); hasChange || err != nil {
			return hasChange, err
		}
	}
	return false, nil
}
