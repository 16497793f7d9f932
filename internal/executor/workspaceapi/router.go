package workspaceapi

import (
	"context"
	"sync"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/executor/identitymonitor"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/spool"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// Config has the dependencies of a Router.
type Config struct {
	Cells     *cellclient.Set
	Manifests Manifests
	// Connect returns this process's session, writer and identity monitor in one cell.
	Connect func(*cellclient.Cell) (*session.Session, *writeback.Writer, *identitymonitor.Monitor)
	// NewSpool returns the temporary storage of one upload.
	NewSpool func() (*spool.Spool, error)
	// GetAuthor returns the default author of the caller's commits.
	GetAuthor func(context.Context) string
}

// shared is what the cells of a process have in common.
type shared struct {
	manifests Manifests
	newSpool  func() (*spool.Spool, error)
	getAuthor func(context.Context) string
	exports   *exportMemory
	lists     *listMemory
	patches   *patchMemory
	archives  *archiveMemory
	watches   watchMemory
}

// A Router passes each call to the Service of its workspace's cell. It is safe for concurrent use.
type Router struct {
	*shared
	cells *cellclient.Set
	// services maps the index of each of cells to its *Service.
	services sync.Map
}

// NewRouter returns a Router. The caller runs the session and MonitorIdentity of each cell.
func NewRouter(config Config) *Router {
	r := &Router{cells: config.Cells, shared: &shared{
		newChargedManifests(config.Manifests), config.NewSpool, config.GetAuthor,
		newExportMemory(), newListMemory(), newPatchMemory(), newArchiveMemory(getArchiveCapacity()), newWatchMemory(getWatchCapacity()),
	}}
	config.Cells.Observe(func(cell *cellclient.Cell) {
		s := newService(r.shared, cell)
		s.session, s.writer, s.identity = config.Connect(cell)
		s.session.MayRelease = s.identity.MayRelease
		r.services.Store(cell.Index, s)
		s.writer.JoinCells(cell.Index, r)
	})
	return r
}

// GetService returns the Service of a known cell.
func (r *Router) GetService(cell int) *Service {
	s, _ := r.services.Load(cell)
	return s.(*Service)
}

// GetWriter implements writeback.Cells.
func (r *Router) GetWriter(cell int) *writeback.Writer { return r.GetService(cell).writer }

// RouteWriter implements writeback.Cells.
func (r *Router) RouteWriter(ctx context.Context, name string, isNew bool, call func(*writeback.Writer) error) error {
	operands := []cellclient.Operand{{Name: name, IsNew: isNew}}
	return r.cells.RouteAll(ctx, operands, func(cells []*cellclient.Cell) error { return call(r.GetWriter(cells[0].Index)) })
}

// FindByID returns the Service of a workspace or checkpoint.
func (r *Router) FindByID(workspaceID []byte) (*Service, error) {
	if _, err := r.cells.FindByID(workspaceID); err != nil {
		return nil, err
	}
	return r.GetService(id.GetCell(workspaceID)), nil
}

// CheckIdentity is identitymonitor.Monitor.Check for all cells.
func (r *Router) CheckIdentity() error {
	for _, cell := range r.cells.List() {
		if err := r.GetService(cell.Index).identity.Check(); err != nil {
			return err
		}
	}
	return nil
}

// ExplainFailure is identitymonitor.Monitor.ExplainFailure.
func (r *Router) ExplainFailure(err error) error { return r.GetService(0).identity.ExplainFailure(err) }

// Route returns the result of call in the cell of the workspace with this name. It repeats a call that the cell refused as another's.
func Route[Result any](ctx context.Context, r *Router, name string, call func(*Service) (Result, error)) (result Result, _ error) {
	err := r.cells.Route(ctx, name, func(cell *cellclient.Cell) (err error) {
		result, err = call(r.GetService(cell.Index))
		return err
	})
	return result, err
}

// routeNew is Route for a call that creates the workspace.
func routeNew[Result any](ctx context.Context, r *Router, name string, call func(*Service) (Result, error)) (result Result, _ error) {
	err := r.cells.RouteAll(ctx, []cellclient.Operand{{Name: name, IsNew: true}}, func(cells []*cellclient.Cell) (err error) {
		result, err = call(r.GetService(cells[0].Index))
		return err
	})
	return result, err
}

type workspaceRequest interface{ GetWorkspace() string }

func routeUnary[Request workspaceRequest, Response any](
	ctx context.Context, r *Router, request Request, method func(*Service, context.Context, Request) (Response, error),
) (Response, error) {
	return Route(ctx, r, request.GetWorkspace(), func(s *Service) (Response, error) { return method(s, ctx, request) })
}

func routeStream[Request workspaceRequest, Stream any](
	ctx context.Context, r *Router, request Request, stream Stream, method func(*Service, context.Context, Request, Stream) error,
) error {
	return r.cells.Route(ctx, request.GetWorkspace(), func(cell *cellclient.Cell) error { return method(r.GetService(cell.Index), ctx, request, stream) })
}

// OpenPin is Service.OpenPin in the cell of open's workspace.
func (r *Router) OpenPin(ctx context.Context, open *pb.OpenMount) (*Pin, error) {
	return routeUnary(ctx, r, open, (*Service).OpenPin)
}

func (r *Router) GetWorkspace(ctx context.Context, name string) (*pb.WorkspaceInfo, error) {
	return Route(ctx, r, name, func(s *Service) (*pb.WorkspaceInfo, error) { return s.GetWorkspace(ctx, name) })
}

func (r *Router) ListCheckpoints(ctx context.Context, request *pb.ListCheckpointsRequest) (*pb.ListCheckpointsResponse, error) {
	return routeUnary(ctx, r, request, (*Service).ListCheckpoints)
}

func (r *Router) UpdateLabels(ctx context.Context, request *pb.UpdateLabelsRequest) (*pb.PathRules, error) {
	return routeUnary(ctx, r, request, (*Service).UpdateLabels)
}

func (r *Router) Restore(ctx context.Context, request *pb.RestoreRequest) (*pb.GenerationResponse, error) {
	return routeUnary(ctx, r, request, (*Service).Restore)
}

func (r *Router) Tag(ctx context.Context, request *pb.TagRequest) (*pb.GenerationResponse, error) {
	return routeUnary(ctx, r, request, (*Service).Tag)
}

func (r *Router) Delete(ctx context.Context, request *pb.WorkspaceRequest) (*pb.WorkspaceInfo, error) {
	return routeUnary(ctx, r, request, (*Service).Delete)
}

func (r *Router) Configure(ctx context.Context, request *pb.ConfigureRequest) (*pb.PathRules, error) {
	return routeUnary(ctx, r, request, (*Service).Configure)
}

func (r *Router) UpdateRules(ctx context.Context, request *pb.UpdateRulesRequest) (*pb.PathRules, error) {
	return routeUnary(ctx, r, request, (*Service).UpdateRules)
}

func (r *Router) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	return routeUnary(ctx, r, request, (*Service).ReadLog)
}

func (r *Router) Diff(ctx context.Context, request *pb.DiffRequest) (*pb.DiffResponse, error) {
	return routeUnary(ctx, r, request, (*Service).Diff)
}

func (r *Router) Export(ctx context.Context, request *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	return routeStream(ctx, r, request, stream, (*Service).Export)
}

func (r *Router) ListFiles(ctx context.Context, request *pb.ListFilesRequest, stream *connect.ServerStream[pb.ListFilesResponse]) error {
	return routeStream(ctx, r, request, stream, (*Service).ListFiles)
}

func (r *Router) ReadFile(ctx context.Context, request *pb.ReadFileRequest, stream *connect.ServerStream[pb.ReadFileResponse]) error {
	return routeStream(ctx, r, request, stream, (*Service).ReadFile)
}

func (r *Router) ReadPatch(ctx context.Context, request *pb.DiffRequest, stream *connect.ServerStream[pb.ReadPatchResponse]) error {
	return routeStream(ctx, r, request, stream, (*Service).ReadPatch)
}

func (r *Router) Watch(ctx context.Context, request *pb.WatchRequest, stream *connect.ServerStream[pb.GenerationChanges]) error {
	return routeStream(ctx, r, request, stream, (*Service).Watch)
}

func (r *Router) UpdateConfiguration(ctx context.Context, request *pb.UpdateConfigurationRequest) (*pb.PathRules, error) {
	return routeUnary(ctx, r, request, (*Service).UpdateConfiguration)
}
