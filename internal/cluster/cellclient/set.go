// Package cellclient has a process's clients for the cells of a deployment, and finds the cell of a workspace.
package cellclient

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
	"github.com/quillfern/snapws/proto/pb"
)

// A Cell has the clients of one cell. Cells share no limit, so calls that wait for a stopped cell delay no others.
type Cell struct {
	Index   int
	Storage *storageclient.Client
	Packs   *packclient.Client
}

// HasLeader asks each node once, so it does not wait for a cell that is down.
func (c *Cell) HasLeader(ctx context.Context) bool {
	status, err := c.Storage.GetClusterStatus(ctx)
	return err == nil && status.GetLeader() != ""
}

// Options configures a Set.
type Options struct {
	// Home configures the client of the cell in the identity's own members.json. For an executor that is cell 0.
	Home storageclient.Options
	// CellDirectory, unless it is empty, keeps the memberships of the other cells, and a copy of the namespace map.
	CellDirectory string
}

// Set is safe for concurrent use. It only grows: by the cells that the nodes of cell 0 name in their status, and by Provision.
type Set struct {
	self          *identity.Identity
	httpClient    *http.Client
	cellDirectory string
	homeIndex     int
	namespaces    *namespaceCache
	// cells is by index.
	cells atomic.Pointer[[]*Cell]

	// mutex serializes the additions of cells and of observers.
	mutex     sync.Mutex
	observers []func(*Cell)
}

// Open returns the cells that the identity's directory or options.CellDirectory lists. It does not use the network.
func Open(self *identity.Identity, httpClient *http.Client, options Options) (*Set, error) {
	s := &Set{self: self, httpClient: httpClient, cellDirectory: options.CellDirectory, namespaces: openNamespaceCache(options.CellDirectory)}
	s.cells.Store(new([]*Cell))
	if self.Directory != "" {
		home, _ := identity.ReadMembership(self.Directory) // The storage client reports an error.
		s.homeIndex = format.GetCell(home.GetClusterId())
	}
	for index := 0; ; index++ {
		cellOptions := options.Home
		if index != s.homeIndex {
			cellOptions = s.getOptions(index)
		}
		if index > s.homeIndex && !hasMembership(cellOptions.IdentityDirectory) && !hasMembership(cellOptions.DataDirectory) {
			return s, nil
		}
		if err := s.appendCell(cellOptions); err != nil {
			return nil, err
		}
	}
}

func hasMembership(directory string) bool {
	if directory == "" {
		return false
	}
	_, err := identity.ReadMembership(directory)
	return err == nil
}

func (s *Set) getOptions(index int) (options storageclient.Options) {
	if s.self.Directory != "" {
		options.IdentityDirectory = identity.GetCellDirectory(s.self.Directory, index)
	}
	if s.cellDirectory != "" {
		options.DataDirectory = identity.GetCellDirectory(s.cellDirectory, index)
	}
	return options
}

// appendCell requires the mutex, except in Open.
func (s *Set) appendCell(options storageclient.Options) error {
	options.OnOtherCells = s.mergeCells
	storage, err := storageclient.NewWithOptions(s.self, s.httpClient, options)
	if err != nil {
		return err
	}
	if options.DataDirectory != "" && len(s.List()) != s.homeIndex {
		_ = durable.MakeDirectories(options.DataDirectory, 0o755) // The storage client reports that it cannot save there.
	}
	cell := &Cell{Index: len(s.List()), Storage: storage, Packs: packclient.New(s.httpClient, storage, s.self.Zone)}
	for _, observer := range s.observers {
		observer(cell)
	}
	s.cells.Store(new(append(slices.Clip(s.List()), cell)))
	return nil
}

// mergeCells adds the cells that are new, and the addresses of a cell that was restored on other nodes.
func (s *Set) mergeCells(memberships []*pb.Membership) {
	for _, membership := range memberships {
		if index, cells := format.GetCell(membership.GetClusterId()), s.List(); index < len(cells) {
			cells[index].Storage.AddContacts(membership)
		} else if err := s.Provision(membership); err != nil {
			slog.Warn("cannot store the addresses of a cell", "cell", index, "error", err)
		}
	}
}

// Provision adds the next cell, or addresses to a known one. It uses the cell even if it fails to store the addresses.
func (s *Set) Provision(membership *pb.Membership) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, cells := format.GetCell(membership.GetClusterId()), s.List()
	if format.GetDeploymentID(membership.GetClusterId()) != s.self.ClusterID || len(membership.GetMembers()) == 0 || index == s.homeIndex {
		return apierror.New(apierror.InvalidArgument, "cluster %.200q is not another cell of deployment %q", membership.GetClusterId(), s.self.ClusterID)
	} else if index > len(cells) {
		return apierror.New(apierror.InvalidArgument, "cell %d must be added before cell %d", len(cells), index)
	}
	options := s.getOptions(index)
	if s.cellDirectory != "" && !hasMembership(options.DataDirectory) {
		err = identity.WriteCell(s.cellDirectory, membership)
	}
	if index < len(cells) {
		cells[index].Storage.AddContacts(membership)
		return err
	}
	options.Membership = membership
	return errors.Join(err, s.appendCell(options))
}

// ListCurrent returns every cell that can have a workspace, as of a linearizable read of cell 0.
func (s *Set) ListCurrent(ctx context.Context) ([]*Cell, error) {
	cells, _, err := s.queryCells(ctx)
	return cells, err
}

// CountOpen returns the number of cells to which cell 0 assigns namespaces now.
func (s *Set) CountOpen(ctx context.Context) (int, error) {
	_, openCount, err := s.queryCells(ctx)
	return openCount, err
}

// queryCells also returns ListCellsResponse.open_count.
func (s *Set) queryCells(ctx context.Context) (_ []*Cell, openCount int, _ error) {
	if isActive, err := s.GetFirst().Storage.QueryActive(ctx, format.StateVersion4); !isActive {
		if len(s.List()) > 1 { // Cell 0 may have been restored from a backup of an earlier release.
			return s.List(), 0, err
		}
		return s.List()[:1], 1, err
	}
	response, err := Read(ctx, s.GetFirst(), storageAPI.ListCells, &pb.ListCellsRequest{})
	if err != nil {
		return nil, 0, err
	}
	s.mergeCells(response.GetCells())
	if cells := s.List(); len(cells) > len(response.GetCells()) {
		return cells[:len(response.GetCells())+1], int(response.GetOpenCount()), nil
	}
	return nil, 0, apierror.New(apierror.Internal, "cell 0 lists %d other cells, of which %d are usable", len(response.GetCells()), len(s.List())-1)
}

// GetHome returns the cell of Options.Home.
func (s *Set) GetHome() *Cell { return s.List()[s.homeIndex] }

// List returns the known cells, by index. The caller must not modify the result.
func (s *Set) List() []*Cell { return *s.cells.Load() }

// GetFirst returns cell 0.
func (s *Set) GetFirst() *Cell { return s.List()[0] }

// ListClusters returns the source of each known cell's membership, by index.
func (s *Set) ListClusters() (clusters []packclient.Cluster) {
	for _, cell := range s.List() {
		clusters = append(clusters, cell.Storage)
	}
	return clusters
}

// FindByID returns the cell of a workspace or checkpoint.
func (s *Set) FindByID(workspaceID []byte) (*Cell, error) {
	if index, cells := id.GetCell(workspaceID), s.List(); index < len(cells) {
		return cells[index], nil
	}
	return nil, apierror.New(apierror.Unavailable, "ID %x belongs to cell %d, whose addresses %q does not know", workspaceID, id.GetCell(workspaceID), s.self.Name)
}

// Observe calls observer for each cell in the order of their indexes, and for each later one before List returns that.
func (s *Set) Observe(observer func(*Cell)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observers = append(s.observers, observer)
	for _, cell := range s.List() {
		observer(cell)
	}
}

// Run runs the storage client and each of tasks for every present and later cell, until ctx ends.
func (s *Set) Run(ctx context.Context, tasks ...func(context.Context, *Cell)) {
	var group sync.WaitGroup
	s.Observe(func(cell *Cell) {
		if ctx.Err() == nil {
			group.Go(func() { _ = cell.Storage.Run(ctx) }) // It only ends with ctx.
			for _, task := range tasks {
				group.Go(func() { task(ctx, cell) })
			}
		}
	})
	<-ctx.Done()
	s.mutex.Lock()   // An observer that is running may still add to group.
	s.mutex.Unlock() //nolint:staticcheck // See above.
	group.Wait()
}
