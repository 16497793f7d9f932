package statedir

import (
	"io/fs"
	"os"
	"path/filepath"
)

// ListEndedPaths returns the files of ended mounts that are still being deleted. root has one Directory for each backend.
func ListEndedPaths(root string) (endedPaths []string) {
	for _, pattern := range []string{"*/mounts/" + EndedPrefix + "*", "*/trash/*"} {
		matches, _ := fs.Glob(os.DirFS(root), pattern) // The pattern is valid.
		for _, match := range matches {
			endedPaths = append(endedPaths, filepath.Join(root, match))
		}
	}
	return endedPaths
}
