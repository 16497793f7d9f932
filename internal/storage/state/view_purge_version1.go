package state

import (
	"maps"
	"slices"
	"strings"

	"github.com/quillfern/snapws/proto/pb"
)

// A fork of version 1 names its source only in generation 1, and may share no pack with it. Once that generation is collected, the
// evidence that is left is a file with the path, the content and the modification time of one in the source.

// maxComparedPaths bounds the lookups in each workspace. A source with more files had them in packs, which its forks shared.
const maxComparedPaths = maxInlineCountDebt

// hasUnknownOrigin reports whether workspace was created at version 1, and has lost the generation that would say from what.
func (v *View) hasUnknownOrigin(workspace *pb.WorkspaceRecord) bool {
	isStored := workspace.Status == statusLive || workspace.Status == statusDeleted || workspace.Status == statusHidden
	return isStored && !workspace.HashesSummaryKeys && v.getGeneration(workspace, 1) == nil
}

// fileVersion identifies a file that a fork has copied and not changed.
type fileVersion struct {
	chunks     string
	modifiedNs int64
}

// visitFileVersions calls visit for each published row of path that has content, newest first. The iterator is at the newest row of path.
func (r *rowReader) visitFileVersions(path string, visit func(version fileVersion, generation uint64)) {
	for generation := uint64(newestGeneration); generation > 0; generation-- {
		version, _ := r.layerReader.advance(path, generation)
		if version.RowRecord == nil {
			return
		}
		if generation = version.generation; len(version.GetEntry().GetChunks()) > 0 {
			visit(fileVersion{string(version.Entry.Chunks), version.Entry.ModifiedNs}, generation)
		}
	}
}

// listPurgedFiles returns, by path, the versions whose content the path has only in generations of source below before.
// It omits what source is known to have copied from another workspace, whose other forks have that too.
func (v *View) listPurgedFiles(source *pb.WorkspaceRecord, before uint64) map[string][]fileVersion {
	forkPrefix, _, _ := strings.Cut(forkMessageFormat, "%")
	isFork := len(source.RootId) > 0 || strings.HasPrefix(v.getGeneration(source, 1).GetInfo().GetMessage(), forkPrefix)
	files, rows := map[string][]fileVersion{}, v.openRows(source)
	defer rows.close()
	keptRows := v.openRows(source)
	defer keptRows.close()
	for path := range rows.scanUpperPaths(nil, 1) {
		isKept := map[string]bool{}
		if before != allGenerations {
			isKept[string(keptRows.findVersion(path, before).GetEntry().GetChunks())] = true
		}
		rows.visitFileVersions(path, func(version fileVersion, generation uint64) {
			if generation > before {
				isKept[version.chunks] = true
			} else if !isKept[version.chunks] && (generation > 1 || !isFork) {
				files[path] = append(files[path], version)
			}
		})
		if len(files) == maxComparedPaths {
			break
		}
	}
	return files
}

// listUnlinkedForks returns the IDs of those candidates that have a file which only generations of source below before have.
func (v *View) listUnlinkedForks(source *pb.WorkspaceRecord, before uint64, candidates []*pb.WorkspaceRecord) (forkIDs [][]byte) {
	if len(candidates) == 0 || source.HashesSummaryKeys { // Version 1 had ended when source was created.
		return nil
	}
	files := v.listPurgedFiles(source, before)
	paths := slices.Sorted(maps.Keys(files))
	for _, candidate := range candidates {
		if v.hasAnyFile(candidate, paths, files) {
			forkIDs = append(forkIDs, candidate.Id)
		}
	}
	return forkIDs
}

// hasAnyFile skips the sorted paths that lie between two of the workspace, so an unrelated tree costs few seeks.
func (v *View) hasAnyFile(workspace *pb.WorkspaceRecord, paths []string, files map[string][]fileVersion) (isFound bool) {
	rows := v.openRows(workspace)
	defer rows.close()
	for len(paths) > 0 && !isFound {
		if rows.startScan([]byte(paths[0])); rows.getPath() == nil {
			return false
		}
		path := string(rows.getPath())
		index, isListed := slices.BinarySearch(paths, path)
		if paths = paths[index:]; isListed {
			rows.visitFileVersions(path, func(version fileVersion, _ uint64) { isFound = isFound || slices.Contains(files[path], version) })
			paths = paths[1:]
		}
	}
	return isFound
}
