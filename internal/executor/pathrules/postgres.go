package pathrules

import (
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// IsPostgresData reports whether target is below a directory of a PostgreSQL cluster, whose files every start writes again.
func (c *Classifier) IsPostgresData(target string) bool {
	parent, _ := manifest.SplitPath(target)
	for directory := c.classifyDirectory(parent); directory != nil; directory = directory.parent {
		name, _, isBelow := strings.Cut(target[len(manifest.GetPrefix(directory.path)):], "/")
		for _, s := range directory.stores {
			if isBelow && s.name == "PostgreSQL" && s.members.Match(name) {
				return true
			}
		}
	}
	return false
}
