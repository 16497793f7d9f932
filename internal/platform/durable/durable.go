// Package durable writes small files that must survive a power loss.
package durable

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFile replaces the file at path atomically, and syncs it and its directory entry.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode)); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// SyncDirectory syncs the entries of directory.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MakeDirectories is os.MkdirAll, and syncs the entry of each directory that it creates.
func MakeDirectories(path string, mode os.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := MakeDirectories(parent, mode); err != nil {
		return err
	}
	if err := os.Mkdir(path, mode); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}
