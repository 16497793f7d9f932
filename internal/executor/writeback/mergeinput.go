package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// newMergeMount returns the mount's side of the merges of capture. The caller closes it.
func (l *CommitState) newMergeMount(capture *snapshot.Capture, optional *changeset.OptionalChanges) *merge.Mount {
	input := merge.Input{
		Rules: l.rules, Base: l.base.Tree(), Saved: l.savedTree, Own: capture.Tree, ReadSaved: l.readSaved, ReadOwnChunk: capture.ReadChunk,
		ReadOwn: func(ctx context.Context, entry manifest.Entry) ([]byte, error) {
			return readCaptured(ctx, capture, entry)
		},
		Optional: optional, ListRequiredUpstream: l.listRequiredUpstream, Memory: l.mergeBytes, MaxBytes: getMaxMergeBytes(),
	}
	if capture.Selection != nil {
		input.IsSelected = capture.Selection.Contains
	}
	if !commitfsm.MayMergeFiles(l.GetCopyGroups()) {
		input.NoMergeReason = reasonSuperseded
	}
	return merge.NewMount(input)
}

// listRequiredUpstream implements merge.Input.ListRequiredUpstream.
func (l *CommitState) listRequiredUpstream(ctx context.Context, paths []string) (requiredPaths []string, _ error) {
	head, err := l.readHead(ctx, paths)
	if err != nil {
		return nil, err
	}
	for path, entry := range head.entries {
		if entry.requiredGeneration > l.getBaseGeneration(path) {
			requiredPaths = append(requiredPaths, path)
		}
	}
	return requiredPaths, nil
}
