package executor

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/reads"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// maxReadKeyCount bounds the tracked reads of a mount, and maxStaleKeyCount the stale ones that its record lists.
const maxReadKeyCount, maxStaleKeyCount = 1 << 18, 4096

// maxRootCount bounds the paths at which a mount is known to be seen.
const maxRootCount = 64

// readTracking has the reads of a mount that tracks some. The mount's lock guards it.
//
// The record on disk has only the globs and a superset of the stale reads. After a restart, every match therefore counts as read.
type readTracking struct {
	// record is nil for a copy.
	record          *reads.Record
	isRead, isStale map[string]bool
	// lastCurrentKeys is Reads.Current of the last collection.
	lastCurrentKeys []string
	// roots has each of Reads.Roots so far, sorted.
	roots []string
	isAll bool
}

func encodeKeys(isListed map[string]bool) (keys [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(isListed)) {
		keys = append(keys, []byte(key))
	}
	return keys
}

// inheritReads adds the globs and reads of a rule, a checkpoint or a replaced instance to an instance that has no snapshot yet.
func (i *instance) inheritReads(inherited *pb.TrackedReads) {
	globs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(i.record.GetTrackedReads().GetGlobs(), inherited.GetGlobs()))))
	if len(globs) == 0 {
		return
	}
	i.record.TrackedReads = &pb.TrackedReads{Globs: globs, StaleKeys: inherited.GetStaleKeys(), HasUnknownStaleKeys: inherited.GetHasUnknownStaleKeys()}
	i.reads = readTracking{isRead: map[string]bool{}, isStale: map[string]bool{}, isAll: inherited.GetIsAll()}
	for _, key := range inherited.GetKeys() {
		i.reads.isRead[string(key)] = true
	}
	for _, key := range inherited.GetStaleKeys() {
		i.reads.isStale[string(key)] = true
	}
}

// prepareReadTracking makes the snapshot of spec record its reads from before it is published.
func (i *instance) prepareReadTracking(spec *snapshot.Spec) {
	if i.record.GetTrackedReads() == nil {
		return
	}
	i.commitState.SetReadSource(i.collectReads)
	spec.BeforePublish = func(root int, layers reads.Layers) {
		i.reads.record = reads.Start(root, &layers)
		var paths []string
		for _, entry := range spec.Changes {
			paths = append(paths, entry.Path)
		}
		if len(paths) > 0 || len(i.reads.isStale) > 0 || spec.Replaces != nil {
			i.reads.record.Place(root, paths)
		}
	}
}

// recoverReadTracking follows a restart. It records only the reads that clear a stale one.
func (i *instance) recoverReadTracking() {
	if i.record.GetTrackedReads() == nil {
		return
	}
	i.record = proto.CloneOf(i.record)
	i.inheritReads(i.record.GetTrackedReads())
	i.commitState.SetReadSource(i.collectReads)
	if i.reads.isAll = true; i.isCopy {
		return
	}
	var paths []string
	for key := range i.reads.isStale {
		paths = append(paths, strings.TrimSuffix(key, "/"))
	}
	i.useRoot(func(root int) {
		i.reads.record = reads.Start(root, nil)
		i.reads.record.Place(root, paths)
	})
}

// placeUpdatedPaths follows a live rebase from one tree to another. The run must still be frozen.
func (i *instance) placeUpdatedPaths(from, to manifest.Tree) {
	if i.reads.record == nil {
		return
	}
	isPlaced := map[string]bool{}
	for _, entry := range manifest.Diff(from, to) {
		parent, _ := manifest.SplitPath(entry.Path)
		isPlaced[entry.Path], isPlaced[parent] = true, true
	}
	i.useRoot(func(root int) { i.reads.record.Place(root, slices.Collect(maps.Keys(isPlaced))) })
}

// useRoot calls use with the root of the published overlay. If that cannot be opened, every match counts as read.
func (i *instance) useRoot(use func(root int)) {
	root, err := (&snapshot.Target{Path: string(i.record.GetDirectory())}).Open()
	if err != nil {
		i.reads.isAll = true
		return
	}
	defer unix.Close(root)
	use(root)
}

// collectReads returns all that the run has read so far, or nil if the mount tracks nothing.
func (i *instance) collectReads() *pb.TrackedReads {
	stored, t := i.record.GetTrackedReads(), &i.reads
	if stored == nil {
		return nil
	}
	taken := t.record.Take()
	opened := slices.Concat(taken.Opened, changeset.ListBytecodeSources(taken.Opened), i.commitState.TakeMovedKeys())
	if t.roots = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.roots, taken.Roots)))); len(t.roots) > maxRootCount {
		t.roots = []string{reads.UnknownRoot}
	}
	var filters []changeset.ReadFilter
	t.lastCurrentKeys = nil
	for _, tree := range i.commitState.ListLinkTrees() {
		filter, err := changeset.NewReadFilter(stored.GetGlobs(), tree, append([]string{string(i.record.GetDirectory())}, t.roots...))
		filters, t.isAll = append(filters, filter), t.isAll || err != nil
		t.addReads(filter, opened, taken)
	}
	for _, key := range t.lastCurrentKeys {
		delete(t.isStale, key)
	}
	tracked := &pb.TrackedReads{Globs: stored.GetGlobs(), StaleKeys: encodeKeys(t.isStale), HasUnknownStaleKeys: stored.GetHasUnknownStaleKeys()}
	if t.isAll = t.isAll || !taken.IsExact || len(t.isRead) > maxReadKeyCount; t.isAll {
		clear(t.isRead)
		for _, filter := range filters {
			for _, key := range filter.ListIndirectKeys() {
				t.isRead[key] = true
			}
		}
	}
	tracked.Keys, tracked.IsAll = encodeKeys(t.isRead), t.isAll
	return tracked
}

// addReads adds the keys that filter tracks, of opened and of the outdated and current reads of taken.
func (t *readTracking) addReads(filter changeset.ReadFilter, opened []string, taken reads.Reads) {
	selectKeys := func(keys []string) []string {
		keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !filter.IsTracked(key) })
		return append(keys, filter.ListLinks(keys)...)
	}
	for _, key := range append(selectKeys(opened), filter.ListOutwardLinks()...) {
		t.isRead[key] = true
	}
	for _, key := range taken.Outdated {
		if filter.IsTracked(key) {
			t.isStale[key] = true
		}
	}
	t.lastCurrentKeys = append(t.lastCurrentKeys, selectKeys(taken.Current)...)
}

// recordLinks precedes a use of the reads or preconditions of an acquired mount that has no capture of all its paths.
func (s *service) recordLinks(ctx context.Context, m *mountEntry) error {
	capture, err := s.newCaptureFunc(m, snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: true})(ctx)
	if err == nil {
		m.commitState.RecordLinks(capture)
		capture.Close()
	}
	return err
}

// describe returns MountInfo.read_tracking.
func (t readTracking) describe(record *pb.LocalMount) string {
	if record.GetTrackedReads() == nil {
		return ""
	} else if t.isAll || t.record.HasGap() {
		return "all"
	}
	return "exact"
}

// storeStaleReads durably replaces the stale reads in the record of an acquired mount.
func (s *service) storeStaleReads(i *instance, hasUnknownKeys bool) error {
	if len(i.reads.isStale) > maxStaleKeyCount {
		clear(i.reads.isStale)
		hasUnknownKeys = true
	}
	record := proto.CloneOf(i.record)
	record.TrackedReads.StaleKeys, record.TrackedReads.HasUnknownStaleKeys = encodeKeys(i.reads.isStale), hasUnknownKeys
	if proto.Equal(record.GetTrackedReads(), i.record.GetTrackedReads()) {
		return nil
	}
	return s.replaceRecord(i, record)
}

// rebaseWithReads calls rebase, and marks the reads that it has changed as stale. A crash in between leaves them unknown.
func (s *service) rebaseWithReads(ctx context.Context, m *mountEntry, rebase func() (*pb.RebaseResponse, error)) (*pb.RebaseResponse, error) {
	if m.record.GetTrackedReads() == nil {
		return rebase()
	}
	if err := s.recordLinks(ctx, m); err != nil {
		return nil, err
	}
	hadUnknownKeys, before := m.collectReads().GetHasUnknownStaleKeys(), m.commitState.GetSavedTree()
	if err := s.storeStaleReads(m.instance, true); err != nil {
		return nil, err
	}
	response, rebaseErr := rebase()
	failpoint.Reach("rebase.before-stale-reads")
	tracked, err := changeset.NewTrackedReads(m.collectReads())
	for shown, rebased := range manifest.Diff(before, m.commitState.GetSavedTree()) {
		for _, key := range tracked.ListStaleKeys(before, shown, rebased) {
			// A new link counts as read if it leaves the tree, but the run cannot have followed it before the rebase.
			if isNewLink := key == rebased.Path && rebased.Kind == manifest.Symlink && !shown.Exists(); !isNewLink || tracked.GetIsAll() {
				m.reads.isStale[key] = true
			}
		}
	}
	// The run may have gone on already. Only a file has a new inode by which its read is known to follow the rebase.
	for _, key := range m.reads.lastCurrentKeys {
		if shown, rebased := before.Get(key), m.commitState.GetSavedTree().Get(key); shown.Kind == manifest.File && !slices.Equal(shown.Chunks, rebased.Chunks) {
			delete(m.reads.isStale, key)
		}
	}
	return response, cmp.Or(rebaseErr, s.storeStaleReads(m.instance, hadUnknownKeys || err != nil))
}

// takeOverReads adds what the run has read in the instance that i replaces, up to its end.
func (i *instance) takeOverReads(replaced *instance) {
	if replaced.collectReads() != nil {
		i.reads.roots = replaced.reads.roots
		i.reads.isRead, i.reads.isStale, i.reads.isAll = replaced.reads.isRead, replaced.reads.isStale, replaced.reads.isAll
	}
}

// acceptStaleReads follows a commit with accept_stale_reads.
func (s *service) acceptStaleReads(i *instance) error {
	if i.record.GetTrackedReads() == nil {
		return nil
	}
	clear(i.reads.isStale)
	return s.storeStaleReads(i, false)
}

func (s *service) Check(ctx context.Context, request *pb.CheckRequest) (*pb.GenerationResponse, error) {
	if slices.ContainsFunc(request.GetPaths(), func(path []byte) bool { return len(path) == 0 }) {
		return nil, apierror.New(apierror.InvalidArgument, `a path is empty; "." names the whole mount`)
	} else if err := workspaceapi.NormalizePreconditions(request.GetPaths()); err != nil {
		return nil, err
	}
	m, err := s.acquireResolved(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	if err := s.recoverMount(ctx, m); err != nil {
		return nil, err
	}
	if err := s.checkHistory(ctx, m.instance, true); err != nil {
		return nil, err
	} else if m.getFence().Has(apierror.HistoryLost) { // Storage has reused the numbers of its generations.
		return nil, m.getFence().NewError(m.Directory)
	}
	capture, err := s.newCaptureFunc(m, snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: true})(ctx)
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	return m.commitState.Check(ctx, capture, request.GetPaths())
}
