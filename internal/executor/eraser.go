package executor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/statedir"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	purgePollInterval = 4 * time.Second
	// maxErasureTasks stops the reading of purges, which bounds the list in each renewal.
	maxErasureTasks = 4096
	// purgeCounterFileName has the pb.PurgeCounter up to which no task is left.
	purgeCounterFileName  = "purge-counter"
	maxCachedNames        = 1 << 16
	cachedNamePrunePeriod = time.Hour
)

// An eraser follows one cell's purge counter, and removes purged content from this executor's files. See journal/purge-ancestry.md.
//
// Storage decides which parts of the cache a purge concerns, and which generations in them may stay. Those decisions depend only on
// its current state, so repeating a task is harmless. The eraser repeats all of them after a loss, or if its saved counter is missing.
// A task that waits for a mount delays no other.
type eraser struct {
	*service
	cell    int
	storage *storageclient.Client
	session *session.Session
	path    string
	// Each purge up to listed is erased or has a task. Both are nil until the first poll of a new executor.
	listed, saved   *pb.PurgeCounter
	tasks           []*erasureTask
	namesPrunedTime time.Time
}

type erasureTask struct {
	// finishIndex is 0 for the task that stands for all purges that storage no longer lists.
	finishIndex uint64
	// erasures are shared by the tasks of one page of purges.
	erasures []*cacheErasure
	// endedPaths are files of ended mounts that are still being deleted.
	endedPaths []string
	// keptDirectories are what the unmounts of the workspace's copies could not delete.
	keptDirectories []snapshot.KeptDirectory
	// doneTime is when only the freed blocks were left to erase, or zero.
	doneTime time.Time
}

type cacheErasure struct {
	*cache.Erasure
	// purgedIDs has the workspaces that had a purged name. They are erased if storage has lost them.
	purgedIDs map[id.Workspace]bool
}

// newEraser reports the saved progress, so it precedes the first renewal.
func (s *service) newEraser(cell int) *eraser {
	e, saved := &eraser{service: s, cell: cell, storage: s.GetService(cell).GetStorage(), session: s.GetService(cell).GetSession()}, &pb.PurgeCounter{}
	if e.path = filepath.Join(s.dataDirectory, purgeCounterFileName); cell != 0 {
		e.path += fmt.Sprint("-", cell)
	}
	if data, err := os.ReadFile(e.path); err == nil && proto.Unmarshal(data, saved) == nil {
		e.listed, e.saved = saved, saved
	}
	e.session.SetErasureProgress(&pb.ErasureProgress{Counter: e.saved})
	return e
}

func (e *eraser) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.storage.GetPurgeCounterChanges():
		case <-time.After(purgePollInterval/2 + rand.N(purgePollInterval)):
		}
		if err := e.pruneCachedNames(); err != nil {
			slog.Warn("cannot prune the names of cached workspaces", "error", err)
		}
		if err := e.pollPurges(ctx); err != nil {
			slog.Debug("cannot list the purges", "error", err) // The session reports an outage.
		}
		if err := e.advanceTasks(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot erase purged content yet", "error", err)
		}
	}
}

func (e *eraser) pollPurges(ctx context.Context) error {
	if isActive, err := e.storage.QueryActive(ctx, format.StateVersion4); !isActive {
		return err
	}
	counter, err := e.storage.GetPurgeCounter(ctx)
	if err != nil {
		return err
	}
	request := &pb.ListCachePurgesRequest{Counter: counter}
	if counter.GetFenceIndex() == e.listed.GetFenceIndex() && bytes.Equal(counter.GetClusterEpoch(), e.listed.GetClusterEpoch()) {
		request.AfterIndex = e.listed.GetPurgeIndex()
	}
	if request.AfterIndex == counter.GetPurgeIndex() || request.AfterIndex > 0 && len(e.tasks) >= maxErasureTasks {
		return nil
	}
	if counter.GetFenceIndex() > 0 {
		// The result names the mounts that the loss has invalidated.
		if err := e.session.Renew(ctx); err != nil {
			return err
		}
	}
	return e.addTasks(ctx, request)
}

// addTasks lists the cache after request.Counter was read, so the list has everything that was cached before those purges finished.
func (e *eraser) addTasks(ctx context.Context, request *pb.ListCachePurgesRequest) (err error) {
	endedPaths, cacheIDs := statedir.ListEndedPaths(e.mountDirectory), e.fetcher.ListCacheIDs()
	kept, err := e.backend.ListKeptDirectories()
	if err != nil {
		return err
	}
	for _, directory := range kept {
		cacheIDs = append(cacheIDs, directory.WorkspaceID) // Storage takes the zero ID for an unknown workspace.
	}
	for _, cacheID := range cacheIDs {
		if id.GetCell(cacheID.Bytes()) == e.cell || cacheID.IsZero() {
			request.CacheIds = append(request.CacheIds, cacheID.Bytes())
		}
	}
	response, err := storageclient.Read(ctx, e.storage, func(ctx context.Context, api storageAPI) (*pb.ListCachePurgesResponse, error) {
		return api.ListCachePurges(ctx, request)
	})
	isCounterStale := len(response.GetPurges()) == 0 && response.GetLastIndex() < request.AfterIndex
	if err != nil || isCounterStale {
		return err
	}
	var tasks []*erasureTask
	erasures := map[id.Workspace]*cacheErasure{}
	for _, purge := range response.GetPurges() {
		task := &erasureTask{finishIndex: purge.GetFinishIndex(), endedPaths: slices.Clone(endedPaths)}
		if task.erasures, err = e.startErasures(erasures, slices.Concat(purge.GetCacheIds(), response.GetUnknownCacheIds()), purge.GetLostName()); err != nil {
			return err
		}
		for _, directory := range kept {
			if slices.Contains(task.erasures, erasures[directory.WorkspaceID]) {
				slog.Warn("a purge lists this executor until the files that an unmount kept are deleted", "path", directory.Path)
				task.keptDirectories = append(task.keptDirectories, directory)
			}
		}
		tasks = append(tasks, task)
	}
	if request.AfterIndex == 0 {
		e.tasks = nil // Their indexes belong to a lost log.
	}
	e.tasks, e.listed = append(e.tasks, tasks...), proto.CloneOf(request.Counter)
	e.listed.PurgeIndex = response.GetLastIndex()
	return nil
}

// startErasures returns the erasures of cacheIDs and of the workspaces that had lostName, and adds the missing ones to erasures.
func (e *eraser) startErasures(erasures map[id.Workspace]*cacheErasure, cacheIDs [][]byte, lostName string) (selected []*cacheErasure, _ error) {
	selectErasure := func(encodedID []byte) *cacheErasure {
		cacheID := parseWorkspaceID(encodedID)
		if erasures[cacheID] == nil {
			erasures[cacheID] = &cacheErasure{e.fetcher.NewErasure(cacheID), map[id.Workspace]bool{}}
			e.backend.DropLayers(cacheID)
		}
		selected = append(selected, erasures[cacheID])
		return erasures[cacheID]
	}
	for _, cacheID := range cacheIDs {
		selectErasure(cacheID)
	}
	records, err := e.store.ListCachedNames(lostName)
	for _, record := range records {
		if id.GetCell(record.GetWorkspaceId()) != e.cell {
			continue
		}
		for _, cacheID := range [][]byte{record.GetWorkspaceId(), record.GetRootId()} {
			selectErasure(cacheID).purgedIDs[parseWorkspaceID(record.GetWorkspaceId())] = true
		}
	}
	return selected, err
}

// parseWorkspaceID returns the zero ID for empty data.
func parseWorkspaceID(data []byte) (workspaceID id.Workspace) {
	copy(workspaceID[:], data)
	return workspaceID
}

func (e *eraser) advanceErasure(ctx context.Context, erasure *cacheErasure) (isDone bool, _ error) {
	if e.listed.GetFenceIndex() > 0 && e.hasExpiredMount(erasure.WorkspaceID()) {
		return false, nil // Its lost commits may have the content, whatever its base is.
	}
	return e.fetcher.AdvanceErasure(erasure.Erasure, func(generations []*pb.CachedGeneration) (isDropped []bool, _ error) {
		response, err := storageclient.Read(ctx, e.storage, func(ctx context.Context, api storageAPI) (*pb.CheckGenerationsResponse, error) {
			return api.CheckGenerations(ctx, &pb.CheckGenerationsRequest{Generations: generations})
		})
		if err != nil || len(response.GetStatuses()) != len(generations) {
			return nil, cmp.Or(err, fmt.Errorf("storage checked %d generations, expected %d", len(response.GetStatuses()), len(generations)))
		}
		for index, status := range response.GetStatuses() {
			isDropped = append(isDropped, status == pb.GenerationStatus_GENERATION_STATUS_DROPPED ||
				status == pb.GenerationStatus_GENERATION_STATUS_WORKSPACE_LOST && erasure.purgedIDs[parseWorkspaceID(generations[index].GetWorkspaceId())])
		}
		return isDropped, nil
	})
}

// advanceTasks removes the tasks that it can finish, and reports the progress.
func (e *eraser) advanceTasks(ctx context.Context) (err error) {
	isErased := map[*cacheErasure]bool{}
	for _, task := range e.tasks {
		for _, erasure := range task.erasures {
			if _, isAdvanced := isErased[erasure]; !isAdvanced {
				isDone, erasureErr := e.advanceErasure(ctx, erasure)
				isErased[erasure], err = isDone, errors.Join(err, erasureErr)
			}
		}
		task.erasures = slices.DeleteFunc(task.erasures, func(erasure *cacheErasure) bool { return isErased[erasure] })
		task.endedPaths = slices.DeleteFunc(task.endedPaths, func(path string) bool { _, err := os.Lstat(path); return os.IsNotExist(err) })
		task.keptDirectories = slices.DeleteFunc(task.keptDirectories, snapshot.KeptDirectory.IsEmptyOrRemoved)
	}
	for _, task := range e.tasks {
		if task.doneTime.IsZero() && len(task.erasures)+len(task.endedPaths)+len(task.keptDirectories) == 0 {
			task.doneTime = time.Now()
		}
	}
	isDone := func(task *erasureTask) bool { return !task.doneTime.IsZero() }
	if slices.ContainsFunc(e.tasks, isDone) {
		// This comes last, because a task may have waited for a mount to end.
		erasedTime, poolErr := e.backend.EraseFreedBlocks()
		if storeErr := errors.Join(e.store.EraseDeleted(ctx), poolErr); storeErr != nil {
			return errors.Join(err, storeErr)
		}
		e.tasks = slices.DeleteFunc(e.tasks, func(task *erasureTask) bool { return isDone(task) && !task.doneTime.After(erasedTime) })
	}
	return errors.Join(err, e.reportProgress())
}

// reportProgress saves the counter first, so that a restart, also on an older copy of the data directory, repeats every task that it needs.
func (e *eraser) reportProgress() error {
	progress, erased := &pb.ErasureProgress{Counter: e.listed}, proto.CloneOf(e.listed)
	for _, task := range e.tasks {
		if task.finishIndex == 0 {
			progress.Counter, erased.PurgeIndex = nil, 0
			break
		}
		progress.PendingIndexes, erased.PurgeIndex = append(progress.PendingIndexes, task.finishIndex), min(erased.PurgeIndex, task.finishIndex-1)
	}
	if !proto.Equal(erased, e.saved) {
		data, err := proto.Marshal(erased)
		if err == nil {
			err = durable.WriteFile(e.path, data, 0o600)
		}
		if err != nil {
			return err
		}
		e.saved = erased
	}
	e.session.SetErasureProgress(progress)
	return nil
}

// pruneCachedNames does nothing until cachedNamePrunePeriod has passed since its last pruning. That of cell 0 covers all cells.
func (e *eraser) pruneCachedNames() error {
	if e.cell != 0 || time.Since(e.namesPrunedTime) < cachedNamePrunePeriod {
		return nil
	}
	e.namesPrunedTime = time.Now()
	isCached := map[id.Workspace]bool{}
	for _, cacheID := range e.fetcher.ListCacheIDs() {
		isCached[cacheID] = true
	}
	return e.store.PruneCachedNames(maxCachedNames, func(record *pb.CachedName) bool {
		isRecent := time.Since(time.Unix(0, record.GetRecordedNs())) <= cachedNamePrunePeriod // A name precedes its content.
		return !isRecent && !isCached[parseWorkspaceID(record.GetWorkspaceId())] && !isCached[parseWorkspaceID(record.GetRootId())]
	})
}

// hasExpiredMount reports whether storage has no pin for a mount of this workspace, or of a fork that has it as its root.
func (e *eraser) hasExpiredMount(workspaceID id.Workspace) bool {
	return slices.ContainsFunc(e.mounts.listStatuses(), func(status *mountStatus) bool {
		workspace := status.record.GetWorkspace()
		isRelated := bytes.Equal(workspace.GetId(), workspaceID[:]) || bytes.Equal(workspace.GetRootId(), workspaceID[:])
		return isRelated && e.session.IsExpired(status.id)
	})
}
