package reads

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

// A run can see its overlay at any path, through a bind mount in another mount namespace. The descriptor of an event has the path
// of its file there, and the Record knows that file's path in the overlay. Their difference is the path of the root.

const (
	// maxViewCount bounds the bind mounts of one Record, and maxSampleCount the samples of each between two calls of Take.
	maxViewCount, maxSampleCount = 1024, 16
	// UnknownRoot stands for the path of a bind mount that was detached before its first event was read.
	UnknownRoot = ""
)

// A sampleKey tells the files of the base apart, because a Record knows no path of a file that the run has made.
type sampleKey struct {
	mountID uint64
	isLower bool
}

func isLower(number uint64) bool { return number>>layerShift != 0 }

// A sample is an inode with the path at which a process has opened it.
type sample struct {
	number uint64
	path   string
}

// readOpenedPath returns "" after a failure, as for a path that is too long.
func readOpenedPath(descriptor int) string {
	path, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(descriptor))
	return strings.TrimSuffix(path, " (deleted)")
}

// addSample requires the listener's mutex.
func (r *Record) addSample(key sampleKey, s sample) {
	if len(r.samples[key]) < maxSampleCount && len(r.samples) <= maxViewCount {
		r.samples[key] = append(r.samples[key], s)
	}
}

// resolveRoots returns the paths of the root that samples show. That of a mount counts as unknown only while no sample has shown it.
func (r *Record) resolveRoots(samples map[sampleKey][]sample) (roots []string) {
	if len(samples) > maxViewCount {
		return []string{UnknownRoot}
	} else if len(r.hasKnownRoot) > maxViewCount {
		clear(r.hasKnownRoot)
	}
	var detachedIDs []uint64
	for key, mountSamples := range samples {
		for _, s := range mountSamples {
			if root, isFound := r.findRoot(s); isFound && root == UnknownRoot {
				detachedIDs = append(detachedIDs, key.mountID)
			} else if isFound {
				roots, r.hasKnownRoot[key.mountID] = append(roots, root), true
			}
		}
	}
	if slices.ContainsFunc(detachedIDs, func(mountID uint64) bool { return !r.hasKnownRoot[mountID] }) {
		roots = append(roots, UnknownRoot)
	}
	return roots
}

// findRoot fails for a file that the run has made or moved.
func (r *Record) findRoot(s sample) (root string, isFound bool) {
	var paths []string
	if placed, isPlaced := r.placements[s.number]; isPlaced {
		paths = []string{placed.path}
	} else if isLower(s.number) && r.layers != nil {
		paths = r.layers.ListLowerPaths(s.number)
	}
	for _, path := range paths {
		if path == "" {
			return strings.TrimSuffix(s.path, "/"), true
		} else if root, isFound = strings.CutSuffix(s.path, "/"+path); isFound {
			return root, true
		}
	}
	return "", false
}
