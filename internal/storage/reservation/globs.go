package reservation

import (
	"maps"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

// A glob has a lock of its own in its directory. Its reservation claims that exclusively, and each later ticket with a match claims it shared.

// globSeparator is in no valid path.
const globSeparator = "\x00"

// GetGlobPath returns the path that reserves the present and later matches of pattern below directory, with their descendants.
func GetGlobPath(directory, pattern string) string {
	return manifest.GetPrefix(directory) + globSeparator + pattern
}

type reservedGlob struct {
	lockPath, prefix string
	glob             *pathglob.Glob
}

// globTable has the globs of the reservations that are held or queued. It is not safe for concurrent use.
type globTable map[id.Workspace]map[id.Reservation][]reservedGlob

// add records the globs among paths. An invalid one matches nothing.
func (t globTable) add(workspace id.Workspace, reservationID id.Reservation, paths []string) {
	for _, path := range paths {
		if prefix, pattern, isGlob := strings.Cut(path, globSeparator); isGlob {
			if t[workspace] == nil {
				t[workspace] = map[id.Reservation][]reservedGlob{}
			}
			glob, _ := pathglob.Compile(pattern)
			t[workspace][reservationID] = append(t[workspace][reservationID], reservedGlob{path, prefix, glob})
		}
	}
}

func (t globTable) remove(workspace id.Workspace, reservationID id.Reservation) {
	if delete(t[workspace], reservationID); len(t[workspace]) == 0 {
		delete(t, workspace)
	}
}

// addClaims returns modes with a shared claim of each glob that matches one of its paths.
func (t globTable) addClaims(workspace id.Workspace, modes map[string]lockMode) map[string]lockMode {
	if len(t[workspace]) == 0 {
		return modes
	}
	paths, isChecked := slices.Collect(maps.Keys(modes)), map[string]bool{}
	for _, globs := range t[workspace] {
		for _, reserved := range globs {
			if _, isClaimed := modes[reserved.lockPath]; !isClaimed && !isChecked[reserved.lockPath] && slices.ContainsFunc(paths, reserved.isMatch) {
				modes[reserved.lockPath] = modeShared
			}
			isChecked[reserved.lockPath] = true
		}
	}
	return modes
}

func (g reservedGlob) isMatch(path string) bool {
	relative, isBelow := strings.CutPrefix(path, g.prefix)
	return isBelow && relative != "" && !strings.Contains(relative, globSeparator) && g.glob.Match(relative)
}
