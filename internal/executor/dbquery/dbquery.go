// Package dbquery proves that a database which rewrites its files whenever it is opened was only queried.
// Whatever it cannot prove counts as a write. See journal/stores.md.
package dbquery

import (
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A Version is the content of a workspace before or after a run.
type Version struct {
	Tree manifest.Tree
	// ReadFile returns nil unless the entry is a regular file that it can read.
	ReadFile func(manifest.Entry) []byte
}

// database is one version of a database's directory.
type database struct {
	Version
	directory string
}

func (d database) getEntry(name string) manifest.Entry {
	return d.Tree.Get(manifest.JoinPath(d.directory, name))
}

func (d database) readFile(name string) []byte { return d.ReadFile(d.getEntry(name)) }

var formats = []struct {
	name string
	// marker is the file that every opening rewrites.
	marker       string
	isOnlyOpened func(before, after database, changedNames []string) bool
}{
	{"LevelDB", "CURRENT", isLevelDBOnlyOpened},
	{"PostgreSQL", "global/pg_control", isPostgresOnlyStarted},
}

// FindQueried returns the name of the program whose queries explain all of changedPaths, or "".
func FindQueried(before, after Version, changedPaths []string) string {
	for _, format := range formats {
		for _, path := range changedPaths {
			if path != format.marker && !strings.HasSuffix(path, "/"+format.marker) {
				continue
			}
			prefix := strings.TrimSuffix(path, format.marker)
			directory := strings.TrimSuffix(prefix, "/")
			names := make([]string, len(changedPaths))
			for index, changed := range changedPaths {
				old, current := before.Tree.Get(changed), after.Tree.Get(changed)
				var isWithin bool
				if names[index], isWithin = strings.CutPrefix(changed, prefix); !isWithin || old.Exists() && current.Exists() && old.Kind != current.Kind {
					return ""
				}
			}
			if format.isOnlyOpened(database{before, directory}, database{after, directory}, names) {
				return format.name
			}
			break
		}
	}
	return ""
}
