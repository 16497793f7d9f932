// Package localpath makes a path of this process usable by another one.
package localpath

import (
	"path/filepath"
	"strings"
	"syscall"
)

// MakeAbsolute returns a clean absolute path that names what the kernel resolves path to. Unlike filepath.Abs, it resolves
// the symbolic links before each "..", those in $PWD included. The components after the last ".." need not exist.
func MakeAbsolute(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := syscall.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	index := strings.LastIndex(path+"/", "/../")
	if index < 0 {
		return filepath.Clean(path), nil
	}
	end := index + len("/..")
	parent, err := filepath.EvalSymlinks(path[:end])
	if err != nil {
		return "", err
	}
	return filepath.Join(parent, path[end:]), nil
}
