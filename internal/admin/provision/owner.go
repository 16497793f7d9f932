package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Owner is the user that a node runs as.
type Owner struct{ UserID, GroupID int }

// GetOwner returns the owner of a node's identity directory.
func GetOwner(identityDirectory string) (Owner, error) {
	info, err := os.Stat(identityDirectory)
	if err != nil {
		return Owner{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return Owner{UserID: int(status.Uid), GroupID: int(status.Gid)}, nil
}

// runForOwner calls write. For root, it then gives the files in both directories to the node's user, also after a failure.
func runForOwner(identityDirectory, dataDirectory string, write func() error) error {
	owner, err := GetOwner(identityDirectory)
	if err != nil {
		return err
	}
	if err = write(); os.Geteuid() != 0 || owner.UserID == 0 {
		return err
	}
	return cmp.Or(err, errors.Join(changeOwner(dataDirectory, owner), changeOwner(identityDirectory, owner)))
}

// changeOwner durably changes the owner of directory and all files below it. It follows no link out of directory.
func changeOwner(directory string, owner Owner) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return root.Lchown(path, owner.UserID, owner.GroupID)
	}); err != nil {
		return fmt.Errorf("give %q to user %d: %w", directory, owner.UserID, err)
	}
	file, err := root.Open(".")
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Syncfs(int(file.Fd()))
}
