package writeback

import (
	"bytes"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxAnnouncedBytes is the most that the leader accepts in a PendingAppend.
	maxAnnouncedBytes = 16 << 10
	// maxChainedChanges keeps a commit in one log entry. The leader cannot order a staged one within a chain.
	maxChainedChanges = 64
	// maxChainedAttempts bounds the attempts that other writers' failures can cost. Later ones reserve the file for themselves.
	maxChainedAttempts = 2
)

// findAppend returns what the commit adds to the end of its one contended file, if a union merge will do nothing else there.
// The leader then need not wait for each writer's result before it admits the next.
func (l *mergeLoop) findAppend() *pb.PendingAppend {
	if len(l.isContended) != 1 || l.needsTree || len(l.changes) > maxChainedChanges || l.chainedAttemptCount == maxChainedAttempts {
		return nil
	}
	path := sortKeys(l.isContended)[0]
	sides, isRead := l.own.Sides[path]
	data, isAppended := bytes.CutPrefix(sides.Ours, sides.Ancestor)
	isWholeLines := bytes.HasSuffix(data, []byte("\n")) && (len(sides.Ancestor) == 0 || bytes.HasSuffix(sides.Ancestor, []byte("\n")))
	if !isRead || !isAppended || !isWholeLines || len(data) > maxAnnouncedBytes || l.rules.GetMergeMode(path, l.request.GetMerge()) != pathrules.MergeUnion {
		return nil
	}
	return &pb.PendingAppend{Path: []byte(path), Data: data}
}

// addPendingAppends changes head to what it will be once the earlier writers of a chain have appended data to a file.
func (l *mergeLoop) addPendingAppends(ctx context.Context, head *headReading, path string, data []byte) error {
	current := head.entries[path]
	l.predictedPath = ""
	if len(data) == 0 || current.entry.Kind != manifest.File || current.entry.Size > merge.MaxFileBytes {
		return nil
	}
	// Only the last chunk changes.
	keptCount := int(current.entry.Size / chunk.MaxSize)
	last := manifest.Entry{Size: current.entry.Size % chunk.MaxSize, Chunks: current.entry.Chunks[keptCount:]}
	content, err := l.readStored(ctx, last, head.index, head.chunks)
	if err != nil {
		return markHeadMoved(err)
	}
	current.entry.Size, current.entry.Chunks = current.entry.Size+int64(len(data)), slices.Clone(current.entry.Chunks[:keptCount])
	for part := range slices.Chunk(append(content, data...), chunk.MaxSize) {
		hash := chunk.ComputeHash(part)
		head.chunks[hash], current.entry.Chunks = part, append(current.entry.Chunks, hash)
	}
	head.entries[path], l.predictedPath = current, path
	l.chainedAttemptCount++
	return nil
}
