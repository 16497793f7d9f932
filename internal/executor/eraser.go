package executor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/statedir"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	purgePollInterval = 4 * time.Second
	// maxErasureTasks stops the reading of purges, which bounds the list in each renewal.
	maxErasureTasks     = 4096
	erasedIndexFileName = "erased-index"
	// fenceIndexFileName has the fence index of the log that the erased index belongs to.
	fenceIndexFileName = "erased-fence-index"
)

// An eraser follows the cluster's finished purges, and removes their content from this executor's files. See journal/purge.md.
//
// A task that waits for a mount delays no other. The file at path has the index up to which no task is left,
// so a restart, also on an older copy of the data directory, repeats every task that it needs.
//
// After a loss, storage uses log indexes and generation numbers again. It then lists the later purges anew. For those, neither
// a cached generation's number nor that of a mount from before the loss shows that it lacks purged content.
type eraser struct {
	*service
	path, fencePath             string
	fenceIndex, savedFenceIndex uint64
	// listedIndex is the finish_index up to which each purge is erased or has a task.
	listedIndex, savedIndex uint64
	listed                  *listedPurges
	tasks                   []*erasureTask
	namesPrunedTime         time.Time
}

type erasureTask struct {
	// finishIndex is 0 for the task that stands for all purges that storage no longer lists.
	finishIndex uint64
	erasures    []*cache.Erasure
	// endedPaths are files of ended mounts that are still being deleted.
	endedPaths []string
	// keptDirectories are what the unmounts of the workspace's copies could not delete.
	keptDirectories []snapshot.KeptDirectory
}

// A keptDirectoryLister is a backend whose unmount may keep files.
type keptDirectoryLister interface {
	ListKeptDirectories() ([]snapshot.KeptDirectory, error)
}

// A layerDropper is a backend that caches images of manifests.
type layerDropper interface{ DropLayers(id.Workspace) }

// newEraser reports the saved progress, so it precedes the first renewal.
func (s *service) newEraser() *eraser {
	e := &eraser{service: s, path: filepath.Join(s.dataDirectory, erasedIndexFileName), fencePath: filepath.Join(s.dataDirectory, fenceIndexFileName)}
	e.savedIndex, e.savedFenceIndex = durable.ReadNumber(e.path), durable.ReadNumber(e.fencePath)
	e.listedIndex, e.fenceIndex = e.savedIndex, e.savedFenceIndex
	e.listed = loadListedPurges(filepath.Join(s.dataDirectory, listedPurgesFileName))
	s.session.SetErasureProgress(&pb.ErasureProgress{Index: e.savedIndex, FenceIndex: e.fenceIndex})
	return e
}

func (e *eraser) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(purgePollInterval/2 + rand.N(purgePollInterval)):
		}
		if err := e.pruneCachedNames(); err != nil {
			slog.Warn("cannot prune the names of cached workspaces", "error", err)
		}
		if !e.storage.IsActive(format.StateVersion2) {
			continue
		}
		if err := e.addTasks(ctx); err != nil {
			slog.Debug("cannot list the purges", "error", err) // The session reports an outage.
		}
		if err := e.advanceTasks(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot erase purged content yet", "error", err)
		}
	}
}

func (e *eraser) addTasks(ctx context.Context) error {
	if len(e.tasks) >= maxErasureTasks {
		return nil
	}
	request := &pb.ListPurgesRequest{AfterIndex: e.listedIndex, FenceIndex: new(e.fenceIndex), Listed: e.listed.record}
	response, err := storageclient.Read(ctx, e.storage, func(ctx context.Context, api storageAPI) (*pb.ListPurgesResponse, error) {
		return api.ListPurges(ctx, request)
	})
	if err != nil {
		return err
	}
	fenceIndex := *cmp.Or(response.FenceIndex, request.FenceIndex)
	if response.GetLastIndex() == e.listedIndex && fenceIndex == e.fenceIndex {
		return nil
	}
	if fenceIndex > 0 {
		// The result names the mounts that the fence has invalidated.
		if err := e.session.Renew(ctx); err != nil {
			return err
		}
	}
	endedPaths := statedir.ListEndedPaths(e.mountDirectory)
	var kept []snapshot.KeptDirectory
	if lister, ok := e.backend.(keptDirectoryLister); ok {
		if kept, err = lister.ListKeptDirectories(); err != nil {
			return err
		}
	}
	lostErasures := make([][]*cache.Erasure, len(response.GetPurges()))
	for index, record := range response.GetPurges() {
		if lostErasures[index], err = e.newLostWorkspaceErasures(ctx, record, fenceIndex); err != nil {
			return err
		}
	}
	if response.GetIsIncomplete() {
		e.addTask(0, fenceIndex, e.fetcher.NewFullErasure(), endedPaths, kept)
	}
	for index, record := range response.GetPurges() {
		var workspaceID, rootID id.Workspace
		copy(workspaceID[:], record.GetWorkspaceId())
		copy(rootID[:], record.GetRootId())
		var erasures []*cache.Erasure
		if record.GetBeforeGeneration() > 1 {
			erasures = e.fetcher.NewErasures(workspaceID, rootID, manifest.Generation(record.GetBeforeGeneration()))
		}
		e.addTask(record.GetFinishIndex(), record.GetFenceIndex(), append(erasures, lostErasures[index]...), endedPaths, kept)
	}
	e.listed.addResponse(e.listedIndex, response, e.storage.IsActive(format.StateVersion3))
	e.listedIndex, e.fenceIndex = response.GetLastIndex(), fenceIndex
	return nil
}

func (e *eraser) addTask(finishIndex, fenceIndex uint64, erasures []*cache.Erasure, endedPaths []string, kept []snapshot.KeptDirectory) {
	for _, erasure := range erasures {
		erasure.MayHaveLostGenerations = fenceIndex > 0
	}
	if dropper, ok := e.backend.(layerDropper); ok {
		for _, erasure := range erasures {
			dropper.DropLayers(erasure.WorkspaceID())
		}
	}
	task := &erasureTask{finishIndex: finishIndex, erasures: erasures, endedPaths: slices.Clone(endedPaths)}
	for _, directory := range kept {
		mayHaveContent := func(erasure *cache.Erasure) bool {
			return directory.WorkspaceID.IsZero() || directory.WorkspaceID == erasure.WorkspaceID()
		}
		if finishIndex == 0 || slices.ContainsFunc(erasures, mayHaveContent) {
			slog.Warn("a purge lists this executor until the files that an unmount kept are deleted", "path", directory.Path)
			task.keptDirectories = append(task.keptDirectories, directory)
		}
	}
	e.tasks = append(e.tasks, task)
}

// advanceTasks removes the tasks that it can finish, and reports the progress.
func (e *eraser) advanceTasks(ctx context.Context) (err error) {
	for _, task := range e.tasks {
		task.erasures = slices.DeleteFunc(task.erasures, func(erasure *cache.Erasure) bool {
			if erasure.MayHaveLostGenerations && e.hasExpiredMount(erasure.WorkspaceID()) {
				return false
			}
			isDone, erasureErr := e.fetcher.AdvanceErasure(erasure)
			err = errors.Join(err, erasureErr)
			return isDone
		})
		task.endedPaths = slices.DeleteFunc(task.endedPaths, func(path string) bool { _, err := os.Lstat(path); return os.IsNotExist(err) })
		task.keptDirectories = slices.DeleteFunc(task.keptDirectories, snapshot.KeptDirectory.IsEmptyOrRemoved)
	}
	isDone := func(task *erasureTask) bool {
		return len(task.erasures)+len(task.endedPaths)+len(task.keptDirectories) == 0
	}
	if slices.ContainsFunc(e.tasks, isDone) {
		// This comes last, because a task may have waited for a mount to end.
		if storeErr := e.store.EraseDeleted(ctx); storeErr != nil {
			return errors.Join(err, storeErr)
		}
		e.tasks = slices.DeleteFunc(e.tasks, isDone)
	}
	progress, erasedIndex := &pb.ErasureProgress{Index: e.listedIndex, FenceIndex: e.fenceIndex}, e.listedIndex
	for _, task := range e.tasks {
		if task.finishIndex == 0 {
			progress.Index, erasedIndex = 0, 0
			break
		}
		progress.PendingIndexes, erasedIndex = append(progress.PendingIndexes, task.finishIndex), min(erasedIndex, task.finishIndex-1)
	}
	if erasedIndex != e.savedIndex {
		if writeErr := durable.WriteNumber(e.path, erasedIndex); writeErr != nil {
			return errors.Join(err, writeErr)
		}
		e.savedIndex = erasedIndex
	}
	if e.fenceIndex != e.savedFenceIndex { // It is written second, because it makes the saved index valid.
		if writeErr := durable.WriteNumber(e.fencePath, e.fenceIndex); writeErr != nil {
			return errors.Join(err, writeErr)
		}
		e.savedFenceIndex = e.fenceIndex
	}
	e.session.SetErasureProgress(progress)
	return errors.Join(err, e.listed.saveRecord()) // It is written last, because it keeps storage from listing its purges under the previous fence.
}

// hasExpiredMount reports whether storage has no pin for a mount of this workspace, or of a fork that has it as its root.
func (e *eraser) hasExpiredMount(workspaceID id.Workspace) bool {
	return slices.ContainsFunc(e.mounts.listStatuses(), func(status *mountStatus) bool {
		workspace := status.record.GetWorkspace()
		isRelated := bytes.Equal(workspace.GetId(), workspaceID[:]) || bytes.Equal(workspace.GetRootId(), workspaceID[:])
		return isRelated && e.session.IsExpired(status.id)
	})
}
