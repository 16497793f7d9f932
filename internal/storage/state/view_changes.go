package state

import (
	"iter"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// MaxChangePageLength bounds the generations and changes of one page.
const MaxChangePageLength = 16384

// ReadChanges returns one page of the generations after after_generation. A generation that exceeds a page is alone on its pages.
// isFull says that the page ends at maxLength or at its limit of bytes.
func (v *View) ReadChanges(request *pb.PollChangesRequest, maxLength int) (_ *pb.PollChangesResponse, isFull bool, err error) {
	defer catchFailure(&err)
	if request.FenceIndex != nil && request.GetFenceIndex() != v.getGlobal().FenceIndex {
		return nil, false, apierror.New(apierror.BaseExpired,
			"storage recovered from a loss, so the generations up to %d may have been replaced; read the workspace again",
			request.AfterGeneration)
	}
	workspace, err := v.findWorkspaceByID(request.GetWorkspaceId())
	if err != nil {
		return nil, false, err
	}
	if request.AfterGeneration >= workspace.Head && workspace.Status != statusLive {
		return nil, false, apierror.New(apierror.NotFound, "workspace %q was deleted", workspace.Name)
	}
	response, budget := &pb.PollChangesResponse{}, pageBudget{}
	for previous := request.AfterGeneration; previous < workspace.Head; previous++ {
		isFirst := previous == request.AfterGeneration
		record, err := v.findGeneration(workspace, previous+1)
		if err == nil && previous > 0 && len(record.Info.KeyedDigest) == 0 { // It may predate version 2, and then needs the replaced rows.
			_, err = v.findGeneration(workspace, previous)
		}
		if err != nil && isFirst {
			return nil, false, err
		} else if err != nil || !budget.add(record.Info, maxLength) {
			return response, err == nil, nil
		}
		generation, afterPath := &pb.GenerationChanges{Info: record.Info}, ""
		if isFirst {
			afterPath = string(request.AfterPath)
		}
		for change := range v.scanChanges(workspace, record, afterPath) {
			if !budget.add(change, maxLength) {
				if response.IsIncomplete = isFirst; isFirst {
					response.Generations = append(response.Generations, generation)
				}
				return response, true, nil
			}
			generation.Changes = append(generation.Changes, change)
		}
		response.Generations = append(response.Generations, generation)
	}
	return response, false, nil
}

// scanChanges iterates in path order over the changes of a generation whose paths follow afterPath.
func (v *View) scanChanges(workspace *pb.WorkspaceRecord, record *pb.GenerationRecord, afterPath string) iter.Seq[*pb.PathChange] {
	return func(yield func(*pb.PathChange) bool) {
		rows, generation := v.openRows(workspace), record.Info.Generation
		defer rows.close()
		if generation == 1 {
			for path := range rows.scanPaths(getSuccessor([]byte(afterPath))) {
				if after, _ := rows.advance(path, 1); path > afterPath && after.getKind() != manifest.Absent && !yield(manifest.NewPathChange([]byte(path), false, true)) {
					return
				}
			}
			return
		}
		hasPrevious := v.getGeneration(workspace, generation-1) != nil
		v.visitChangedPaths(workspace, record, func(pathBytes []byte) bool {
			if string(pathBytes) <= afterPath {
				return true
			}
			path := string(pathBytes)
			after := rows.findVersion(path, generation)
			replaced := after.GetReplaced()
			if hasPrevious {
				before, _ := rows.advance(path, generation-1)
				replaced = compareReplaced(before.parseEntry(path), after.parseEntry(path))
			} else if after.generation != generation {
				replaced = pb.ReplacedEntry_REPLACED_ENTRY_EQUAL
			} else if after.isTimeOnly() {
				replaced = pb.ReplacedEntry_REPLACED_ENTRY_OTHER_TIME
			}
			change := manifest.NewPathChange([]byte(path), replaced != pb.ReplacedEntry_REPLACED_ENTRY_ABSENT, after.getKind() != manifest.Absent)
			if replaced == pb.ReplacedEntry_REPLACED_ENTRY_OTHER_TIME {
				change.Kind = manifest.TouchedKind
			}
			isDirectoryTime := change.Kind == manifest.TouchedKind && after.getKind() == manifest.Directory
			return replaced == pb.ReplacedEntry_REPLACED_ENTRY_EQUAL || isDirectoryTime || yield(change)
		})
	}
}

func compareReplaced(old, entry manifest.Entry) pb.ReplacedEntry {
	switch {
	case old.Equal(entry):
		return pb.ReplacedEntry_REPLACED_ENTRY_EQUAL
	case !old.Exists():
		return pb.ReplacedEntry_REPLACED_ENTRY_ABSENT
	case old.HasSameContent(entry):
		return pb.ReplacedEntry_REPLACED_ENTRY_OTHER_TIME
	}
	return pb.ReplacedEntry_REPLACED_ENTRY_OTHER_CONTENT
}
