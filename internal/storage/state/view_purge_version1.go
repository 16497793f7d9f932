package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quillfern/snapws/proto/pb"
)

// A fork of version 1 names its source only in generation 1, and may share no pack with it. Once that generation is collected, the
// evidence that is left is a file with the path, the content and the modification time of one in the source.
// The same holds for a commit to a fork by an executor that predates id.NewWithOrigin.

// maxComparedPaths bounds the lookups in each workspace that shares no pack. A source with more files had them in packs, which its forks shared.
const maxComparedPaths = maxInlineCountDebt

// addVersion1Forks adds the forks whose generation 1 names source or one of workspaces, and returns the set of their IDs.
func (v *View) addVersion1Forks(graph copyGraph, workspaces []*pb.WorkspaceRecord, source *pb.WorkspaceRecord) map[string]bool {
	byName, isAdded := map[string][]*pb.WorkspaceRecord{source.Name: {source}}, map[string]bool{}
	for _, workspace := range workspaces {
		if !workspace.HashesSummaryKeys && !bytes.Equal(workspace.Id, source.Id) {
			byName[workspace.Name] = append(byName[workspace.Name], workspace)
		}
	}
	for _, fork := range workspaces {
		if len(fork.RootId) > 0 {
			continue
		}
		first, name, generation := v.getGeneration(fork, 1).GetInfo(), "", uint64(0)
		if _, err := fmt.Sscanf(first.GetMessage(), forkMessageFormat, &name, &generation); err != nil {
			continue
		}
		for _, named := range byName[name] {
			copied := v.getGeneration(named, generation)
			if bytes.Equal(named.Id, fork.Id) || generation > named.Head || copied != nil && !bytes.Equal(copied.Info.Digest, first.Digest) {
				continue // It was another workspace of that name.
			}
			graph.addFork(fork.Id, []*pb.BaseReference{{WorkspaceId: named.Id, Generation: generation}})
			isAdded[string(fork.Id)] = true
		}
	}
	return isAdded
}

// mayBeUnlinkedFork reports whether workspace, whose message names no stored workspace, can have copied source without a record of that.
func (v *View) mayBeUnlinkedFork(workspace, source *pb.WorkspaceRecord, isLaterSharer bool) bool {
	isStored := workspace.Status == statusLive || workspace.Status == statusDeleted || workspace.Status == statusHidden
	if !isStored || bytes.Equal(workspace.Id, source.Id) || len(workspace.Bases)+len(workspace.CopiedLayers) > 0 {
		return false
	}
	areOfVersion1 := !workspace.HashesSummaryKeys && !source.HashesSummaryKeys
	hasEmptyParent := len(workspace.RootId) > 0 && containsID([][]byte{source.Id, source.RootId}, workspace.RootId)
	if !areOfVersion1 && !hasEmptyParent && !isLaterSharer {
		return false
	}
	first := v.getGeneration(workspace, 1)
	return first == nil || first.Info.EntryCount > 0 && first.Clock >= v.getGeneration(source, 1).GetClock()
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

// visitPurgedFiles passes to visit, by path, the versions whose content the path has only in generations of source below before.
// Each call gets at most maxComparedPaths paths, and returns whether to continue.
// It omits what source is known to have copied from another workspace, whose other forks have that too.
func (v *View) visitPurgedFiles(source *pb.WorkspaceRecord, before uint64, visit func(files map[string][]fileVersion) bool) {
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
			if !visit(files) {
				return
			}
			clear(files)
		}
	}
	visit(files)
}

// listUnlinkedForks returns the IDs of those candidates that have a file which only generations of source below before have.
func (v *View) listUnlinkedForks(
	source *pb.WorkspaceRecord, before uint64, candidates []*pb.WorkspaceRecord, isLaterSharer map[string]bool,
) (forkIDs [][]byte) {
	if len(candidates) == 0 {
		return nil
	}
	v.visitPurgedFiles(source, before, func(files map[string][]fileVersion) bool {
		paths := slices.Sorted(maps.Keys(files))
		var remaining []*pb.WorkspaceRecord
		for _, candidate := range candidates {
			if v.hasAnyFile(candidate, paths, files) {
				forkIDs = append(forkIDs, candidate.Id)
			} else if isLaterSharer[string(candidate.Id)] {
				remaining = append(remaining, candidate)
			}
		}
		candidates = remaining
		return len(candidates) > 0
	})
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
			rows.visitFileVersions(path, func(version fileVersion, generation uint64) {
				isFound = isFound || (generation == 1 || !workspace.HashesSummaryKeys) && slices.Contains(files[path], version)
			})
			paths = paths[1:]
		}
	}
	return isFound
}
