package writeback

import (
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxRemovedOutputs and maxRemovedOutputBytes bound pb.Commit.RemovedOutputs. Beyond them, the root stands for its paths.
const (
	maxRemovedOutputs     = 256
	maxRemovedOutputBytes = 64 << 10
)

// findOptionalChanges decides which of changes, those of capture, another commit can displace.
func (l *CommitState) findOptionalChanges(capture *snapshot.Capture, changes changeset.List, moves changeset.Moves) *changeset.OptionalChanges {
	return changeset.FindOptionalChanges(changeset.OptionalInput{
		Outputs: l.outputs, Changes: changes, Moves: moves, Selection: capture.Selection, Included: capture.Included, IsSent: l.sentPaths != nil,
	})
}

// listRemovedOutputs returns pb.Commit.RemovedOutputs: the sources of the omitted moves, and the deleted outputs, whose moves may be unrecorded.
func (c *commit) listRemovedOutputs() (paths [][]byte) {
	isMoveSource, byteCount := map[string]bool{}, 0
	for _, source := range c.optional.OmittedMoves {
		isMoveSource[source] = true
	}
	for change := range c.changes.All() {
		saved := change.Before
		isRemoved := saved.Exists() && saved.Kind != manifest.Directory && (change.After.Kind != saved.Kind || isMoveSource[saved.Path])
		if !isRemoved || !c.outputs.IsRegenerable(saved) {
			continue
		}
		if byteCount += len(saved.Path); len(paths) == maxRemovedOutputs || byteCount > maxRemovedOutputBytes {
			return [][]byte{{}}
		}
		paths = append(paths, []byte(saved.Path))
	}
	return paths
}
