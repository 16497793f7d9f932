package writeback

import (
	"cmp"
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/dbquery"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// findQueriedGroups maps each group whose data files were rewritten by queries alone to the name of its program.
func (l *CommitState) findQueriedGroups(
	ctx context.Context, capture *snapshot.Capture, changedPaths map[*pathrules.Group][]string,
) (programs map[*pathrules.Group]string, firstErr error) {
	if l.isRebasingLive {
		return nil, nil // It leaves skipped files in place, where they would mix with upstream's version of the database.
	}
	newVersion := func(tree manifest.Tree, read merge.FileReader) dbquery.Version {
		return dbquery.Version{Tree: tree, ReadFile: func(entry manifest.Entry) []byte {
			if entry.Kind != manifest.File || entry.Size > merge.MaxFileBytes {
				return nil
			}
			content, err := read(ctx, entry)
			if err != nil && !apierror.HasCode(err, apierror.Busy) && !apierror.HasCode(err, apierror.NotFound) {
				firstErr = cmp.Or(firstErr, err)
			}
			return content
		}}
	}
	before := newVersion(l.savedTree, l.readSaved)
	after := newVersion(capture.Tree, func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
		return readCaptured(ctx, capture, entry)
	})
	programs = map[*pathrules.Group]string{}
	for group, paths := range changedPaths {
		programs[group] = dbquery.FindQueried(before, after, paths)
	}
	return programs, firstErr
}
