// Package merge decides what a mount's changes become on top of a newer generation: file contents, directories, atomic groups and Git directories.
// It gets trees and readers as arguments, and reaches neither storage nor the mount store.
package merge

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// MaxFileBytes is the size of the largest file that is merged.
const MaxFileBytes = 64 << 20

// The reasons for conflicts that a commit also finds without a merge.
const (
	ReasonAtomic         = "part of an atomic group, which is never merged"
	ReasonReplaced       = "in a directory that one side deleted and created again"
	ReasonRevertedReplay = "this mount undid a replayed change of it"
)

const (
	reasonRegenerable  = "regenerable, and upstream changed it or deleted its directory"
	reasonDeletedTwice = "deleted or moved on both sides, so both may have acted on it; if that does no harm, rebase with --theirs for it"
)

// A FileReader returns the content of a file of one version of the workspace.
type FileReader func(context.Context, manifest.Entry) ([]byte, error)

// Input is the side of a merge that does not depend on the head.
type Input struct {
	Rules *pathrules.Rules
	// Base is the mount's generation, Saved is that with the mount's own commits, and Own is what the mount shows. Saved is the common ancestor.
	Base, Saved, Own   manifest.Tree
	ReadSaved, ReadOwn FileReader
	ReadOwnChunk       func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error)
	// IsSelected is nil unless the commit saves only some paths.
	IsSelected func(path string) bool
	// Optional says which of the mount's changes may yield to upstream.
	Optional *changeset.OptionalChanges
	// ListRequiredUpstream returns those of paths that another commit wrote as more than a regenerable file.
	ListRequiredUpstream func(ctx context.Context, paths []string) ([]string, error)
	// NoMergeReason, unless it is empty, is the conflict of every file whose content would be merged.
	NoMergeReason string
	// Memory counts the content that all merges hold, up to MaxBytes.
	Memory   *semaphore.Weighted
	MaxBytes int64
}

// A Mount holds an Input, and the files that the merges of one request have read. The caller closes it.
type Mount struct {
	Input
	// Sides has the results of ReadSides by path.
	Sides     map[string]Sides
	heldBytes int64
	// sideBytes is the part of heldBytes that ReadSides has reserved.
	sideBytes int64
	// queuedWeight is what WaitForMemory has acquired.
	queuedWeight int64
	// looseRefs holds the content of Git's files of one ref. isGitRefresh says of an index or packed-refs whether it has the saved one's entries.
	looseRefs    map[contentKey]string
	isGitRefresh map[manifest.Digest]bool
}

// Sides are the contents of a file in Input.Saved and Input.Own.
type Sides struct{ Ancestor, Ours []byte }

// NewMount returns the Mount of input.
func NewMount(input Input) *Mount {
	return &Mount{Input: input, Sides: map[string]Sides{}, looseRefs: map[contentKey]string{}, isGitRefresh: map[manifest.Digest]bool{}}
}

func (m *Mount) reserveMemory(byteCount int64) error {
	if m.heldBytes+byteCount > m.MaxBytes {
		return apierror.New(apierror.LimitExceeded, "the files to merge need more than %d bytes of memory; rebase with --ours or --theirs for the large ones",
			m.MaxBytes)
	}
	if !m.Memory.TryAcquire(byteCount) {
		return apierror.New(apierror.Busy, "running merges hold the executor's limit of %d bytes", m.MaxBytes)
	}
	m.heldBytes += byteCount
	return nil
}

func (m *Mount) releaseMemory(byteCount int64) {
	m.Memory.Release(byteCount)
	m.heldBytes -= byteCount
}

// Close frees the memory of m and of its Mergers.
func (m *Mount) Close() {
	m.releaseMemory(m.heldBytes)
	largeMerges.Release(m.queuedWeight)
	m.queuedWeight = 0
}

// ReadSides reads the two contents of change once.
func (m *Mount) ReadSides(ctx context.Context, change changeset.Change) (sides Sides, err error) {
	sides, ok := m.Sides[change.After.Path]
	if ok {
		return sides, nil
	}
	if err = m.reserveMemory(change.Before.Size + change.After.Size); err != nil {
		return sides, err
	}
	m.sideBytes += change.Before.Size + change.After.Size
	if sides.Ancestor, err = m.ReadSaved(ctx, change.Before); err != nil {
		return sides, err
	}
	if sides.Ours, err = m.ReadOwn(ctx, change.After); err == nil {
		m.Sides[change.After.Path] = sides
	}
	return sides, err
}

func sortKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }
