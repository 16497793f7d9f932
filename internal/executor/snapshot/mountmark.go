package snapshot

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
)

// A copy is an ordinary directory, whose run may be able to remove the root's attribute. So it also has an empty file beside it, outside the run's reach.

func getMarkName(name string) string {
	return ".snapws-mount-" + chunk.ComputeHash([]byte(name)).String()[:id.Size]
}

// CreateMark marks the target as a copy, for every executor of the machine.
func (t *Target) CreateMark() error {
	if err := unix.Mknodat(t.Parent, getMarkName(t.Name), unix.S_IFREG|0o444, 0); err != nil && !errors.Is(err, unix.EEXIST) {
		return NewPathError("create a file beside", t.Path, err)
	}
	return nil
}

// RemoveMark undoes CreateMark.
func (t *Target) RemoveMark() {
	_ = unix.Unlinkat(t.Parent, getMarkName(t.Name), 0) // One that stays only refuses links.
}

// hasMark reports whether name in parent is the target of a copy.
func hasMark(parent int, name string) bool {
	return unix.Fstatat(parent, getMarkName(name), new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) == nil
}
