package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// This file has what cell 0 does for the others. Each of its nodes keeps their addresses in its identity directory, which outlasts
// the log, and a cell is opened only once all have. So after any loss, the leader knows every cell that can have a namespace.

const (
	// The leader looks for work every cellCheckInterval, and compares its state with each other cell's every cellPollInterval.
	cellCheckInterval = 100 * time.Millisecond
	cellPollInterval  = 2 * time.Second
)

type storageAPI = pbconnect.StorageServiceClient

func (s *service) FindNamespace(ctx context.Context, request *pb.FindNamespaceRequest) (*pb.FindNamespaceResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).FindNamespace)
}

func (s *service) ListNamespaces(ctx context.Context, request *pb.ListNamespacesRequest) (*pb.ListNamespacesResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).ListNamespaces)
}

func (s *service) ListAncestors(ctx context.Context, request *pb.CreationSource) (*pb.ListAncestorsResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).ListAncestors)
}

func (s *service) PlanRemotePurge(ctx context.Context, request *pb.RemotePurge) (*pb.PurgePlan, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).PlanRemotePurge)
}

func (s *service) GetCellRecord(ctx context.Context, _ *pb.GetCellRecordRequest) (*pb.CellRecord, error) {
	if err := s.replica.waitForRead(ctx, 0); err != nil {
		return nil, err
	}
	return queryState(s.replica, (*state.View).GetCellRecord)
}

// answerListing is answerRead for a request that selects workspaces by their prefix.
func answerListing[Request interface{ GetPrefix() string }, Response any](
	ctx context.Context, r *replica, request Request, read func(*state.View, Request) (*Response, error),
) (*Response, error) {
	return answerRead(ctx, r, 0, &request, func(view *state.View, _ *Request) (*Response, error) {
		if err := view.CheckPrefix(request.GetPrefix()); err != nil {
			return nil, err
		}
		return read(view, request)
	})
}

// listOtherCells returns the memberships of the cells after cell 0, in a node of cell 0.
func (s *service) listOtherCells() (memberships []*pb.Membership) {
	if s.cells != nil {
		for _, cell := range s.cells.List()[1:] {
			memberships = append(memberships, cell.Storage.GetMembership())
		}
	}
	return memberships
}

func (s *service) ListCells(ctx context.Context, _ *pb.ListCellsRequest) (*pb.ListCellsResponse, error) {
	record, err := s.GetCellRecord(ctx, nil)
	if err != nil {
		return nil, err
	}
	others, count := s.listOtherCells(), len(record.GetNamespaceCounts())
	switch {
	case record.GetIndex() != 0:
		return nil, apierror.New(apierror.InvalidArgument, "only cell 0 lists the cells, and %q is in cell %d", s.self.Name, record.GetIndex())
	case len(others)+1 < count:
		return nil, s.newUnknownCellError()
	case record.GetIsUnreconciled():
		return &pb.ListCellsResponse{Cells: others}, nil
	}
	return &pb.ListCellsResponse{Cells: others[:count-1], OpenCount: uint32(count)}, nil
}

func (s *service) newUnknownCellError() error {
	return apierror.New(apierror.Unavailable, "storage node %q lacks the addresses of cell %d: run `snapws cluster add-cell` on one of its nodes",
		s.self.Name, len(s.cells.List()))
}

func (s *service) AddCell(ctx context.Context, membership *pb.Membership) (*pb.AddCellResponse, error) {
	if err := checkAdministrator(ctx); err != nil {
		return nil, err
	} else if s.cells == nil {
		return &pb.AddCellResponse{}, s.storeFirstCell(membership)
	}
	return &pb.AddCellResponse{}, s.cells.Provision(membership)
}

// storeFirstCell keeps the addresses of cell 0 for the operator's commands, in a node of another cell.
func (s *service) storeFirstCell(membership *pb.Membership) error {
	clusterID := membership.GetClusterId()
	if format.GetCell(clusterID) != 0 || format.GetDeploymentID(clusterID) != s.self.ClusterID || len(membership.GetMembers()) == 0 {
		return apierror.New(apierror.InvalidArgument, "only cell 0 lists the cells, and %q is in another", s.self.Name)
	}
	if stored, _ := identity.ReadMembership(identity.GetCellDirectory(s.self.Directory, 0)); proto.Equal(stored, membership) { // An unreadable one is replaced.
		return nil
	}
	return identity.WriteCell(s.self.Directory, membership)
}

// announceFirstCell sends the membership of cell 0 to each node of cell. The next call makes up for a failure.
func (s *service) announceFirstCell(ctx context.Context, cell *cellclient.Cell) {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range cell.Storage.GetMembership().GetMembers() {
		calls.Go(func() {
			_, _ = pbconnect.NewStorageServiceClient(s.httpClient, "https://"+member.GetAddress()).AddCell(ctx, s.replica.GetMembership())
		})
	}
	calls.Wait()
}

// runCells follows the other cells until ctx ends, in a node of cell 0. While that leads, it also keeps them consistent with the map.
func (s *service) runCells(ctx context.Context) error {
	if s.cells == nil {
		return s.replica.client.Run(ctx)
	}
	s.cells.Run(ctx, func(ctx context.Context, cell *cellclient.Cell) {
		interval, step := cellPollInterval, s.updateCell
		if cell.Index == 0 {
			interval, step = cellCheckInterval, s.openCells
		}
		var warningTime time.Time
		for delay := interval; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
			if delay = interval; !s.replica.Status().IsLeader || !s.replica.isActive(format.StateVersion4) {
				continue
			}
			if err := step(ctx, cell); err != nil && ctx.Err() == nil {
				if delay = max(interval, 5*cellCheckInterval); time.Since(warningTime) > time.Minute {
					warningTime = time.Now()
					slog.Warn("cannot reconcile the cells yet", "error", err)
				}
			}
		}
	})
	return nil
}

// openCells imports every cell's namespaces after a loss, and otherwise opens the next provisioned cell.
func (s *service) openCells(ctx context.Context, _ *cellclient.Cell) error {
	record, err := queryState(s.replica, (*state.View).GetCellRecord)
	cells, openCount := s.cells.List(), len(record.GetNamespaceCounts())
	switch {
	case err != nil || len(cells) == openCount && !record.GetIsUnreconciled():
		return err
	case len(cells) < openCount:
		return s.newUnknownCellError()
	}
	imported, others := &pb.ImportNamespaces{CellCount: uint32(len(cells))}, cells[1:]
	if imported.MapEpoch, err = s.replica.client.QueryClusterEpoch(ctx); err != nil {
		return err
	}
	// This read follows that of the epoch, so that an import for the next cell alone cannot end a later reconciliation.
	if record, err = s.GetCellRecord(ctx, nil); err != nil || len(record.GetNamespaceCounts()) != openCount {
		return err
	}
	if !record.GetIsUnreconciled() {
		if others = cells[openCount:min(openCount+1, len(cells))]; len(others) == 0 {
			return nil
		}
		if err := s.provisionMembers(ctx, cells[1:openCount+1]); err != nil {
			return err
		}
		imported.CellCount = uint32(openCount + 1)
	}
	for _, cell := range others {
		if err := s.reconcileCell(ctx, cell, imported); err != nil {
			return fmt.Errorf("cell %d: %w", cell.Index, err)
		}
	}
	imported.Namespaces, imported.IsLast = nil, true
	return s.submitImport(ctx, imported)
}

// provisionMembers returns once every member has stored the addresses of cells.
func (s *service) provisionMembers(ctx context.Context, cells []*cellclient.Cell) error {
	ctx, cancel := context.WithTimeout(ctx, 10*memberProbeTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, member := range s.replica.GetMembership().GetMembers() {
		calls.Go(func() error {
			for _, cell := range cells {
				if _, err := pbconnect.NewStorageServiceClient(s.httpClient, "https://"+member.GetAddress()).AddCell(ctx, cell.Storage.GetMembership()); err != nil {
					return fmt.Errorf("storage node %q has not stored the addresses of cell %d: %w", member.GetName(), cell.Index, err)
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// reconcileCell ends the cell's acceptance of assignments from other epochs before the import, so the list that this reads is complete.
func (s *service) reconcileCell(ctx context.Context, cell *cellclient.Cell, imported *pb.ImportNamespaces) error {
	record, err := readCellRecord(ctx, cell)
	if err == nil {
		err = s.shareRevocations(ctx, cell)
	}
	if err == nil {
		err = setMapEpoch(ctx, cell, record, imported.GetMapEpoch())
	}
	if err != nil {
		return err
	}
	return s.importCell(ctx, cell, imported)
}

// importCell adds the cell's namespaces to the map. It fails if one had two cells, since the resolution changes the lists.
func (s *service) importCell(ctx context.Context, cell *cellclient.Cell, imported *pb.ImportNamespaces) error {
	for page, err := range cellclient.ListNamespaces(ctx, cell) {
		if imported.Namespaces = page; err == nil && len(page) > 0 {
			err = s.submitImport(ctx, imported)
		}
		if err == nil {
			err = s.resolveDuplicates(ctx, cell, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *service) submitImport(ctx context.Context, imported *pb.ImportNamespaces) error {
	_, err := s.replica.Submit(ctx, &pb.Command{Operation: &pb.Command_ImportNamespaces{ImportNamespaces: imported}})
	return err
}

func readCellRecord(ctx context.Context, cell *cellclient.Cell) (*pb.CellRecord, error) {
	record, err := cellclient.Read(ctx, cell, storageAPI.GetCellRecord, &pb.GetCellRecordRequest{})
	if err == nil && int(record.GetIndex()) != cell.Index {
		err = fmt.Errorf("its addresses lead to cell %d", record.GetIndex())
	}
	return record, err
}

// setMapEpoch takes the cell's record.
func setMapEpoch(ctx context.Context, cell *cellclient.Cell, record *pb.CellRecord, epoch []byte) (err error) {
	if record.GetIsUnreconciled() || !bytes.Equal(record.GetMapEpoch(), epoch) {
		update := &pb.SetMapEpoch{PreviousEpoch: record.GetMapEpoch(), MapEpoch: epoch}
		_, err = cell.Storage.Submit(ctx, &pb.Command{Operation: &pb.Command_SetMapEpoch{SetMapEpoch: update}})
	}
	return err
}

// reopenCell lets a cell that has recovered from a loss accept assignments again. Its backup may have had namespaces that the map lacks.
func (s *service) reopenCell(ctx context.Context, cell *cellclient.Cell) error {
	epoch, err := s.replica.client.QueryClusterEpoch(ctx)
	if err != nil {
		return err
	}
	own, err := s.GetCellRecord(ctx, nil)
	if err != nil {
		return err
	}
	record, err := readCellRecord(ctx, cell)
	if err == nil {
		err = s.shareRevocations(ctx, cell)
	}
	openCount := len(own.GetNamespaceCounts())
	if err != nil || own.GetIsUnreconciled() || cell.Index >= openCount { // openCells does the rest.
		return err
	}
	if record.GetIsUnreconciled() {
		if err := s.importCell(ctx, cell, &pb.ImportNamespaces{MapEpoch: epoch, CellCount: uint32(openCount)}); err != nil {
			return err
		}
	}
	return setMapEpoch(ctx, cell, record, epoch)
}

// updateCell is reopenCell, and also shares the addresses of cell 0 with the cell.
func (s *service) updateCell(ctx context.Context, cell *cellclient.Cell) error {
	err := s.reopenCell(ctx, cell)
	if s.announceFirstCell(ctx, cell); err != nil {
		return fmt.Errorf("cell %d: %w", cell.Index, err)
	}
	return nil
}

// shareRevocations revokes in cell 0 and in cell what only the other has revoked. Both then have the lower of their horizons.
func (s *service) shareRevocations(ctx context.Context, cell *cellclient.Cell) error {
	other, err := queryRevocations(ctx, cell.Storage)
	if err != nil {
		return err
	}
	own, err := queryRevocations(ctx, s.replica.client)
	if err != nil {
		return err
	}
	return errors.Join(copyRevocations(ctx, cell.Storage.Submit, other, own), copyRevocations(ctx, s.replica.Submit, own, other))
}

func queryRevocations(ctx context.Context, client *storageclient.Client) (*pb.GetNodeStatusResponse, error) {
	return storageclient.Read(ctx, client, func(ctx context.Context, api storageAPI) (*pb.GetNodeStatusResponse, error) {
		return api.GetNodeStatus(ctx, &pb.GetNodeStatusRequest{IsLinearizable: true, KnownRevocationIndex: new(uint64(0))})
	})
}

// copyRevocations takes two results of queryRevocations. submit reaches the cell of target.
func copyRevocations(ctx context.Context, submit func(context.Context, *pb.Command) (*pb.Result, error), target, source *pb.GetNodeStatusResponse) error {
	err := revokeMissing(ctx, submit, target.GetRevokedNames(), source.GetRevokedNames())
	if err == nil && source.GetRevocationHorizon() < target.GetRevocationHorizon() {
		update := &pb.LowerRevocationHorizon{Horizon: source.GetRevocationHorizon(), ClusterEpoch: target.GetClusterEpoch()}
		_, err = submit(ctx, &pb.Command{Operation: &pb.Command_LowerRevocationHorizon{LowerRevocationHorizon: update}})
	}
	return err
}

// spanningProcedures return what a build that knows only cell 0 would report as the whole.
var spanningProcedures = []string{
	pbconnect.StorageServiceListWorkspacesProcedure, pbconnect.StorageServiceListUsageProcedure, pbconnect.StorageServiceListOpenMountsProcedure,
	pbconnect.StorageServiceListContendedPathsProcedure, pbconnect.StorageServiceCollectProcedure, pbconnect.StorageServiceVerifyProcedure,
	pbconnect.StorageServicePlanPurgeProcedure, pbconnect.BackupServiceHoldPacksProcedure, pbconnect.BackupServiceReadStateProcedure,
}

// refuseSingleCellBuilds keeps spanningProcedures from the builds that predate cells, once there are several.
func (s *service) refuseSingleCellBuilds(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isOneOfSeveral := s.cells == nil || len(s.cells.List()) > 1
		if transport.GetSupportedVersion(request) < format.StateVersion4 && isOneOfSeveral && slices.Contains(spanningProcedures, request.URL.Path) {
			transport.WriteError(writer, request, apierror.New(apierror.InvalidArgument, "this call covers several cells, and its sender knows only one: upgrade it"))
			return
		}
		next.ServeHTTP(writer, request)
	})
}
