package state

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// planForkDifference is planDifference between two workspaces that have a layer in common.
// It compares only the paths of the layers above that one, and those that changed between its two generations.
func (v *View) planForkDifference(fromWorkspace, toWorkspace *pb.WorkspaceRecord, from, to *pb.GenerationRecord) (iter.Seq2[*pb.Entry, row], error) {
	fromLayers, toLayers := listLayers(fromWorkspace, from), listLayers(toWorkspace, to)
	// The layers after a common one are its bases, so the lists end alike.
	commonCount := 0
	for commonCount < min(len(fromLayers), len(toLayers)) &&
		bytes.Equal(fromLayers[len(fromLayers)-1-commonCount].WorkspaceId, toLayers[len(toLayers)-1-commonCount].WorkspaceId) {
		commonCount++
	}
	if commonCount == 0 {
		return nil, apierror.New(apierror.NotFound, "workspaces %q and %q share no base", fromWorkspace.Name, toWorkspace.Name)
	}
	fromIndex, toIndex := len(fromLayers)-commonCount, len(toLayers)-commonCount
	return func(yield func(*pb.Entry, row) bool) {
		paths, reportProgress := map[string]bool{}, func() bool { return yield(nil, row{}) }
		for _, layer := range slices.Concat(fromLayers[:fromIndex], toLayers[:toIndex]) {
			if !v.addLayerPaths(paths, layer.WorkspaceId, 0, layer.Generation, reportProgress) {
				return
			}
		}
		first, second := fromLayers[fromIndex].Generation, toLayers[toIndex].Generation
		if !v.addLayerPaths(paths, toLayers[toIndex].WorkspaceId, min(first, second), max(first, second), reportProgress) {
			return
		}
		fromRows, toRows := v.openRows(fromWorkspace), v.openRows(toWorkspace)
		defer fromRows.close()
		defer toRows.close()
		for _, path := range slices.Sorted(maps.Keys(paths)) {
			before, after := fromRows.findVersion(path, from.Info.Generation), toRows.findVersion(path, to.Info.Generation)
			var entry *pb.Entry
			if !before.hasSameEntry(after) {
				entry = after.getEntry(path)
			}
			if !yield(entry, before) {
				return
			}
		}
	}, nil
}

// addLayerPaths adds the paths for which the workspace has a row of its own after generation older, up to newer. It may add others.
// It returns false as soon as reportProgress does, which it calls for each path that it scans.
func (v *View) addLayerPaths(paths map[string]bool, workspaceID []byte, older, newer uint64, reportProgress func() bool) bool {
	workspace := &pb.WorkspaceRecord{Id: workspaceID}
	if older > 0 {
		if changed, isListed := v.listChangedPaths(workspace, older, newer); isListed {
			for _, path := range changed {
				paths[path] = true
			}
			return true
		}
	}
	rows := v.openRows(workspace)
	defer rows.close()
	for path := range rows.scanPaths(nil) {
		if version, _ := rows.layerReader.advance(path, newer); version.generation > older {
			paths[path] = true
		}
		if !reportProgress() {
			return false
		}
	}
	return true
}
