package state_test

import (
	"path"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// modelOutputName is the name of the regenerable files. Every other file is a source.
const modelOutputName = "o"

func getModelRole(entry manifest.Entry) pb.ChangeRole {
	switch {
	case entry.Kind != manifest.File:
		return pb.ChangeRole_CHANGE_ROLE_UNSPECIFIED
	case path.Base(entry.Path) == modelOutputName:
		return pb.ChangeRole_CHANGE_ROLE_REGENERABLE
	default:
		return pb.ChangeRole_CHANGE_ROLE_SOURCE
	}
}

// isOmitted reports whether change is regenerable, and another mount has changed anything or is publishing a stage.
func (m *model) isOmitted(commit *modelCommit, change manifest.Entry) bool {
	isBehindStage := commit.command.GetCommit().Payload.StageId == nil && len(m.queue) > 0
	return getModelRole(change) == pb.ChangeRole_CHANGE_ROLE_REGENERABLE &&
		(isBehindStage || m.findChange(commit.mount.Generation, func(_ string, writer *modelMount) bool { return writer != commit.mount }))
}

// judgeTime returns the entry that a change of time alone leaves at its path. isChanged says that the content changed after base.
func (m *model) judgeTime(mount *modelMount, change manifest.Entry, base uint64, isChanged bool) manifest.Entry {
	old := m.history[m.getHead()].tree.Get(change.Path)
	isTouched := slices.ContainsFunc(m.history[base+1:], func(g *modelGeneration) bool { return g.writer != mount && slices.Contains(g.touched, change.Path) })
	switch {
	case change.Kind == manifest.Directory && old.Kind == manifest.Directory:
		return old.WithTime(max(old.ModifiedNanos, change.ModifiedNanos))
	case change.Kind == manifest.Directory, isChanged, isTouched:
		return old
	default:
		return change
	}
}

// adjustTime makes a source newer than every output since the first one that another mount saved after the mount's generation.
func (m *model) adjustTime(mount *modelMount, old, change manifest.Entry) manifest.Entry {
	if change.Kind == manifest.Directory && old.Kind == manifest.Directory {
		change.ModifiedNanos = max(change.ModifiedNanos, old.ModifiedNanos)
	}
	later := m.history[mount.Generation+1:]
	first := slices.IndexFunc(later, func(g *modelGeneration) bool { return g.writer != mount && g.outputTime != 0 })
	if first >= 0 && getModelRole(change) == pb.ChangeRole_CHANGE_ROLE_SOURCE {
		for _, g := range later[first:] {
			change.ModifiedNanos = max(change.ModifiedNanos, g.outputTime+int64(time.Millisecond))
		}
	}
	return change
}

// abortIdleStages requires that a direct commit with outputs first aborts each stage at the front of the queue that has made no step for 4 s.
func (m *model) abortIdleStages(commit *modelCommit) {
	hasOutputs := slices.ContainsFunc(commit.changes, func(change manifest.Entry) bool { return getModelRole(change) == pb.ChangeRole_CHANGE_ROLE_REGENERABLE })
	for hasOutputs && len(m.queue) > 0 && m.GetClock()-m.queue[0].stepClock >= int64(4*time.Second) {
		require.True(m.T, m.Step(commit.command).InProgress)
		require.Equal(m.T, string(apierror.UploadExpired), m.Step(m.queue[0].command).Error.GetCode())
		m.queue[0].mount.pending, m.queue = nil, m.queue[1:]
		m.outcomes["idle stage"]++
	}
}
