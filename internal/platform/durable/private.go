package durable

import (
	"fmt"
	"io/fs"
	"os"
)

// MakePrivateDirectory creates the directory at path, or takes all permissions on an existing one from its group and from other users.
// It accepts a directory whose mode this user cannot change, such as a container's volume, if only its group shares it.
func MakePrivateDirectory(path string) error {
	const groupPermissions, otherPermissions fs.FileMode = 0o070, 0o007
	if err := MakeDirectories(path, 0o700); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil || info.Mode()&(groupPermissions|otherPermissions) == 0 {
		return err
	}
	if !info.IsDir() {
		return fmt.Errorf("%q is not a directory", path)
	}
	if err := os.Chmod(path, info.Mode()&^(groupPermissions|otherPermissions)); err != nil && info.Mode()&otherPermissions != 0 {
		return fmt.Errorf("%q has mode %#o, which admits other users; give it to user %d, or use a new directory below it: %w",
			path, info.Mode().Perm(), os.Geteuid(), err)
	}
	return nil
}
