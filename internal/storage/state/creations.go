package state

import (
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A directory that was deleted and created again is another directory. Its newest row names its creation, which so outlasts
// the collection of the deletion. A staged row does not know its own generation, so the creating row has only a flag. Since version 4.

// getCreatedGeneration returns the generation that created the directory of r, or 0.
func (r row) getCreatedGeneration() uint64 {
	if r.GetIsDirectoryCreation() {
		return r.generation
	}
	return r.GetCreatedGeneration()
}

// setCreation completes the record that puts entry above head.
func (e *editor) setCreation(record *pb.RowRecord, entry manifest.Entry, head row) {
	record.IsDirectoryCreation, record.CreatedGeneration = false, 0
	if entry.Kind == manifest.Directory && e.mount != nil && e.t.isActive(format.StateVersion4) {
		record.IsDirectoryCreation, record.CreatedGeneration = head.getKind() != manifest.Directory, head.getCreatedGeneration()
	}
}

// checkParentCreation adds a conflict if the parent of path was created after parentBase, unless that is 0.
func (e *editor) checkParentCreation(path string, parentBase uint64) {
	parent, _ := manifest.SplitPath(path)
	if parentBase == 0 || parentBase >= e.workspace.Head || parent == "" || parent == e.checkedParent {
		return
	}
	e.checkedParent = parent
	if created := e.rows.findVersion(parent, e.workspace.Head).getCreatedGeneration(); created > parentBase {
		e.addConflict(parent, created)
	}
}
