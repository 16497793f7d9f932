package changeset

import (
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Overrides holds the --save and --omit paths of a commit. The nearest one at or above a path decides. It is the snapshot.Selection of the saved paths.
type Overrides struct{ isSaved, isAncestor map[string]bool }

// NewOverrides returns those of request, whose paths are normalized.
func NewOverrides(request *pb.CommitRequest) Overrides {
	o := Overrides{map[string]bool{}, map[string]bool{}}
	for _, path := range request.GetSavedPaths() {
		o.isSaved[string(path)] = true
		for ancestor := range manifest.Ancestors(string(path)) {
			o.isAncestor[ancestor] = true
		}
	}
	for _, path := range request.GetOmittedPaths() {
		o.isSaved[string(path)] = false
	}
	return o
}

func (o Overrides) findOverride(path string) (isSaved, exists bool) {
	for {
		if isSaved, exists = o.isSaved[path]; exists || path == "" || len(o.isSaved) == 0 {
			return isSaved, exists
		}
		path, _ = manifest.SplitPath(path)
	}
}

func (o Overrides) isDecided(path string) bool {
	_, exists := o.findOverride(path)
	return exists
}

// Contains reports whether --save covers path.
func (o Overrides) Contains(path string) bool {
	isSaved, _ := o.findOverride(path)
	return isSaved
}

// IsAncestor reports whether a --save path lies below path.
func (o Overrides) IsAncestor(path string) bool { return o.isAncestor[path] }

// CheckExcludedMoves refuses a commit that would save only the deletion of a file that moved to an excluded path, unless overrides decide.
// deletedPaths has the files and links that the commit removes, and excludedPaths the new paths that it leaves out. Both are sorted.
func CheckExcludedMoves(moves Moves, deletedPaths, excludedPaths []string, overrides Overrides) error {
	for _, move := range moves {
		isDeleted := containsSorted(deletedPaths, move.Source) || move.Source == "" && len(deletedPaths) > 0
		if !isDeleted || move.Target == "" || move.IsOverwritten || overrides.isDecided(move.Target) || overrides.isOmitted(move.Source) {
			continue
		}
		for path := range manifest.Ancestors(move.Target + "/") {
			if containsSorted(excludedPaths, path) {
				return apierror.New(apierror.InvalidArgument, "the saved file %q was moved to the excluded path %q, so only its deletion would be saved; "+
					"nothing was committed: repeat the commit with --save %[2]q to keep the file, or with --omit %[2]q to delete it", move.Source, move.Target)
			}
		}
	}
	if source, target, exists := FindUntracedDeletion(moves, deletedPaths, excludedPaths, overrides); exists {
		return apierror.New(apierror.InvalidArgument, "the saved file %q is deleted, and the executor has not recorded whether it was moved to an excluded "+
			"path such as %q; nothing was committed: repeat the commit with --omit . and with --save PATH for each moved file to keep", source, target)
	}
	return nil
}

// FindUntracedDeletion returns one of deletedPaths that may have moved anywhere, and one of possibleTargets, if overrides decide neither.
func FindUntracedDeletion(moves Moves, deletedPaths, possibleTargets []string, overrides Overrides) (source, target string, exists bool) {
	index := slices.IndexFunc(possibleTargets, func(path string) bool { return !overrides.isDecided(path) })
	for _, move := range moves {
		if index >= 0 && move.Target == "" && !move.IsOverwritten && containsSorted(deletedPaths, move.Source) && !overrides.isOmitted(move.Source) {
			return move.Source, possibleTargets[index], true
		}
	}
	return "", "", false
}

func (o Overrides) isOmitted(path string) bool { return o.isDecided(path) && !o.Contains(path) }

func containsSorted(paths []string, path string) bool {
	_, exists := slices.BinarySearch(paths, path)
	return exists
}
