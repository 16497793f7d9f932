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

// maxMatchSteps bounds the matches for one ticket, during which the Queue is locked. They take about 10 ms.
const maxMatchSteps, stepsPerPath = 1 << 21, 4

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

// addClaims returns modes with a shared claim of each glob that matches one of its paths. Beyond maxMatchSteps, each remaining glob counts as a match.
func (t globTable) addClaims(workspace id.Workspace, modes map[string]lockMode) map[string]lockMode {
	if len(t[workspace]) == 0 {
		return modes
	}
	paths, isChecked, remainingSteps := slices.Sorted(maps.Keys(modes)), map[string]bool{}, maxMatchSteps
	for _, globs := range t[workspace] {
		for _, reserved := range globs {
			if _, isClaimed := modes[reserved.lockPath]; !isClaimed && !isChecked[reserved.lockPath] && reserved.mayMatchAny(paths, &remainingSteps) {
				modes[reserved.lockPath] = modeShared
			}
			isChecked[reserved.lockPath] = true
		}
	}
	return modes
}

// mayMatchAny subtracts its work from remainingSteps.
func (g reservedGlob) mayMatchAny(sortedPaths []string, remainingSteps *int) bool {
	if g.glob == nil {
		return false
	}
	matcher := g.glob.NewMatcher()
	first, _ := slices.BinarySearch(sortedPaths, g.prefix)
	for _, path := range sortedPaths[first:] {
		relative, isBelow := strings.CutPrefix(path, g.prefix)
		if !isBelow {
			break
		} else if *remainingSteps <= 0 {
			return true
		}
		isMatch := relative != "" && !strings.Contains(relative, globSeparator) && matcher.Match(relative)
		if *remainingSteps -= stepsPerPath + len(path)/16 + matcher.TakeSteps(); isMatch {
			return true
		}
	}
	return false
}
