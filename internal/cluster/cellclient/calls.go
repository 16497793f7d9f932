package cellclient

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// This file has the calls to one cell, and the operator's calls that span all.

const openPollInterval = 50 * time.Millisecond

type storageAPI = pbconnect.StorageServiceClient

// A Method is one of storage's, as in pbconnect.StorageServiceClient.GetWorkspace.
type Method[Request, Response any] = func(storageAPI, context.Context, Request) (Response, error)

// Read calls a read method of any node of cell.
func Read[Request, Response any](ctx context.Context, cell *Cell, method Method[Request, Response], request Request) (Response, error) {
	return storageclient.Read(ctx, cell.Storage, func(ctx context.Context, api storageAPI) (Response, error) { return method(api, ctx, request) })
}

// CallLeader calls a method of the leader of cell.
func CallLeader[Request, Response any](ctx context.Context, cell *Cell, method Method[Request, Response], request Request) (Response, error) {
	return storageclient.CallLeader(ctx, cell.Storage, func(ctx context.Context, api storageAPI) (Response, error) { return method(api, ctx, request) })
}

// CallAll returns the result of call for each of cells, or none. It cancels the other calls after the first failure, whose cell the error names.
// A panic of call continues in the caller's goroutine, where a server ends only the request.
func CallAll[Result any](ctx context.Context, cells []*Cell, call func(context.Context, *Cell) (Result, error)) ([]Result, error) {
	results, panics := make([]Result, len(cells)), make([]any, len(cells))
	group, ctx := errgroup.WithContext(ctx)
	for index, cell := range cells {
		group.Go(func() (err error) {
			defer func() {
				if value := recover(); value != nil {
					panics[index], err = fmt.Sprintf("%v\n%s", value, debug.Stack()), context.Canceled
				}
			}()
			if results[index], err = call(ctx, cell); err != nil && (len(cells) > 1 || cell.Index != 0) {
				err = fmt.Errorf("cell %d: %w", cell.Index, err)
			}
			return err
		})
	}
	err := group.Wait()
	if value := cmp.Or(panics...); value != nil {
		panic(value)
	} else if err != nil {
		return nil, err
	}
	return results, nil
}

// CallCurrent is CallAll for the cell of the workspace or prefix name, or for ListCurrent if isForAll.
func CallCurrent[Result any](
	ctx context.Context, s *Set, name string, isForAll bool, call func(context.Context, *Cell) (Result, error),
) (results []Result, _ error) {
	if !isForAll {
		err := s.Route(ctx, name, func(cell *Cell) (err error) {
			results, err = CallAll(ctx, []*Cell{cell}, call)
			return err
		})
		return results, err
	}
	cells, err := s.ListCurrent(ctx)
	if err != nil {
		return nil, err
	}
	return CallAll(ctx, cells, call)
}

// GetClusterStatus is storageclient.Client.GetClusterStatus for every known cell. It needs no quorum.
func (s *Set) GetClusterStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	var statuses []*pb.ClusterStatus
	for len(statuses) < len(s.List()) { // The status of cell 0 can add cells.
		added, err := CallAll(ctx, s.List()[len(statuses):], func(ctx context.Context, cell *Cell) (*pb.ClusterStatus, error) {
			return cell.Storage.GetClusterStatus(ctx)
		})
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, added...)
	}
	joined := &pb.ClusterStatus{Leader: statuses[0].GetLeader()}
	var problems []string
	for index, status := range statuses {
		for _, node := range status.GetNodes() {
			node.Cell, joined.Nodes = uint32(index), append(joined.Nodes, node)
		}
		joined.Cells = append(joined.Cells, &pb.CellStatus{Leader: status.GetLeader(), FormatVersion: status.GetFormatVersion(), Problem: status.GetProblem()})
		if version := status.GetFormatVersion(); version != 0 {
			joined.FormatVersion = min(cmp.Or(joined.FormatVersion, version), version)
		}
		if len(statuses) == 1 {
			problems = []string{status.GetProblem()}
		} else if status.GetLeader() == "" {
			problems = append(problems, fmt.Sprintf("cell %d: %s", index, cmp.Or(status.GetProblem(), "no node leads")))
		}
	}
	joined.Problem = strings.Join(problems, "; ")
	return joined, nil
}

// findMemberCell returns nil unless a storage node has this name.
func (s *Set) findMemberCell(name string) *Cell {
	for _, cell := range s.List() {
		if slices.ContainsFunc(cell.Storage.GetMembership().GetMembers(), func(member *pb.Member) bool { return member.GetName() == name }) {
			return cell
		}
	}
	return nil
}

// CheckStop is storageclient.Client.CheckStop in each cell that has one of the named nodes.
func (s *Set) CheckStop(ctx context.Context, names []string) (remainingNames []string, _ error) {
	if slices.ContainsFunc(names, func(name string) bool { return s.findMemberCell(name) == nil }) {
		if _, err := s.GetClusterStatus(ctx); err != nil { // It updates the memberships.
			return nil, err
		}
	}
	namesByCell := map[*Cell][]string{}
	for _, name := range names {
		cell := cmp.Or(s.findMemberCell(name), s.GetFirst())
		namesByCell[cell] = append(namesByCell[cell], name)
	}
	cells := slices.DeleteFunc(slices.Clone(s.List()), func(cell *Cell) bool { return len(namesByCell[cell]) == 0 && len(names) > 0 })
	remaining, err := CallAll(ctx, cells, func(ctx context.Context, cell *Cell) ([]string, error) {
		return cell.Storage.CheckStop(ctx, namesByCell[cell])
	})
	return slices.Concat(remaining...), err
}

// Revoke revokes name in every cell that answers, and fails unless all do. Cell 0 passes a revocation on to a cell that has missed it.
func (s *Set) Revoke(ctx context.Context, name string) error {
	if _, err := s.GetClusterStatus(ctx); err != nil { // It updates the cells and their memberships.
		return err
	}
	cells := s.List()
	if cell := s.findMemberCell(name); cell != nil {
		cells = []*Cell{cell} // It refuses.
	}
	errs := make([]error, len(cells))
	var group sync.WaitGroup
	for index, cell := range cells {
		group.Go(func() {
			_, errs[index] = CallAll(ctx, []*Cell{cell}, func(ctx context.Context, cell *Cell) (struct{}, error) {
				return struct{}{}, revokeOnEveryMember(ctx, cell, name)
			})
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}

// revokeOnEveryMember succeeds only once no declare-lost can undo the revocation.
func revokeOnEveryMember(ctx context.Context, cell *Cell, name string) (pendingErr error) {
	const pendingTimeout = 30 * time.Second
	for start := time.Now(); pendingErr == nil || time.Since(start) < pendingTimeout; { // Each call takes storageclient.RevocationDelay.
		response, err := CallLeader(ctx, cell, storageAPI.Revoke, &pb.RevokeIdentity{Name: name})
		if err != nil {
			return cmp.Or(pendingErr, err)
		} else if len(response.GetPendingMembers()) == 0 {
			return nil
		}
		pendingErr = apierror.New(apierror.Unavailable, "the running nodes refuse %q, but declare-lost could undo that until every member has stored it: "+
			"start or remove %s, and repeat this command", name, strings.Join(response.GetPendingMembers(), ", "))
	}
	return pendingErr
}

// AddHomeCell gives the nodes of cell 0 the addresses of the home cell, and returns once that is open.
func (s *Set) AddHomeCell(ctx context.Context) error {
	home, first := s.GetHome(), s.GetFirst()
	if home == first {
		return apierror.New(apierror.InvalidArgument, "%q is a node of cell 0, expected one of the cell to add", s.self.Name)
	}
	if err := home.Storage.Refresh(ctx); err != nil {
		return fmt.Errorf("cell %d: %w", home.Index, err)
	}
	status, err := first.Storage.GetClusterStatus(ctx)
	if err := cmp.Or(err, first.Storage.RequireVersion(ctx, format.StateVersion4, "a second cell")); err != nil {
		return err
	}
	for _, node := range status.GetNodes() {
		api := pbconnect.NewStorageServiceClient(s.httpClient, "https://"+node.GetAddress())
		if _, err := api.AddCell(ctx, home.Storage.GetMembership()); err != nil {
			return fmt.Errorf("every node of cell 0 must store the addresses: %w", packclient.ConvertError(&pb.Member{Name: node.GetName()}, err))
		}
	}
	for {
		openCount, err := s.CountOpen(ctx)
		if err != nil || openCount > home.Index {
			return err
		}
		select {
		case <-ctx.Done():
			return apierror.New(apierror.Unavailable, "cell 0 has not opened cell %d yet, and goes on trying: its leader logs the cause", home.Index)
		case <-time.After(openPollInterval):
		}
	}
}
