package statedir

import (
	"os"
	"path/filepath"
	"strings"
)

// ListEndedPaths returns the files of ended mounts under path that are still being deleted.
func ListEndedPaths(path string) (endedPaths []string) {
	for directory, prefix := range map[string]string{"mounts": endedPrefix, "trash": ""} {
		entries, _ := os.ReadDir(filepath.Join(path, directory)) // Open has created it.
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), prefix) {
				endedPaths = append(endedPaths, filepath.Join(path, directory, entry.Name()))
			}
		}
	}
	return endedPaths
}
