package executor

import (
	"bytes"
	"context"
	"math"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Storage has no record of a workspace whose creation it has lost. So an executor records the names of the workspaces that it caches,
// and the purge of a whole workspace after a loss also erases the lost ones of the same name.

const (
	maxCachedNames        = 1 << 16
	cachedNamePrunePeriod = time.Hour
)

// newLostWorkspaceErasures returns the erasures that purge implies for lost workspaces. fenceIndex is the current one.
func (e *eraser) newLostWorkspaceErasures(ctx context.Context, purge *pb.PurgeRecord, fenceIndex uint64) (erasures []*cache.Erasure, _ error) {
	if purge.GetFenceIndex() == 0 || purge.GetBeforeGeneration() != math.MaxUint64 {
		return nil, nil
	}
	records, err := e.store.ListCachedNames(purge.GetName())
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if record.GetFenceIndex() == fenceIndex || bytes.Equal(record.GetWorkspaceId(), purge.GetWorkspaceId()) || !e.isCached(record) {
			continue
		}
		_, err := writeback.Read(ctx, e.writer, storageAPI.ReadEntries, &pb.ReadEntriesRequest{WorkspaceId: record.GetWorkspaceId()})
		if apierror.HasCode(err, apierror.NotFound) {
			workspaceID, rootID := parseCachedIDs(record)
			erasures = append(erasures, e.fetcher.NewErasures(workspaceID, rootID, manifest.Generation(purge.GetBeforeGeneration()))...)
		} else if err != nil {
			return nil, err
		}
	}
	return erasures, nil
}

// parseCachedIDs returns a zero rootID unless the workspace is a fork.
func parseCachedIDs(record *pb.CachedName) (workspaceID, rootID id.Workspace) {
	copy(workspaceID[:], record.GetWorkspaceId())
	copy(rootID[:], record.GetRootId())
	return workspaceID, rootID
}

func (e *eraser) isCached(record *pb.CachedName) bool {
	return e.fetcher.MayHaveContent(parseCachedIDs(record))
}

// pruneCachedNames does nothing until cachedNamePrunePeriod has passed since its last pruning.
func (e *eraser) pruneCachedNames() error {
	if time.Since(e.namesPrunedTime) < cachedNamePrunePeriod {
		return nil
	}
	e.namesPrunedTime = time.Now()
	return e.store.PruneCachedNames(maxCachedNames, func(record *pb.CachedName) bool {
		return time.Since(time.Unix(0, record.GetRecordedNs())) > cachedNamePrunePeriod && !e.isCached(record) // A name precedes its content.
	})
}
