// Package workspaceapi implements the calls of ExecutorService that need no mount and name no path of the host.
// The executor and the gateway embed its Router.
package workspaceapi

import (
	"context"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/identitymonitor"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const maxWorkspaceHints = 16384

// Manifests reads and caches the manifests of pinned generations.
type Manifests interface {
	// ReadTree returns a manifest that matches the request's digests.
	ReadTree(ctx context.Context, request fetch.Request) (manifest.Tree, error)
	// GetCachedGeneration returns the generation from which a pin's response should carry the difference, or 0.
	GetCachedGeneration(workspaceID id.Workspace) manifest.Generation
}

// A Service executes calls in one cell. It is safe for concurrent use.
// It stores nothing durable: only a repeat with the same request key resolves an unknown outcome.
type Service struct {
	*shared
	storage  *storageclient.Client
	packs    *packclient.Client
	session  *session.Session
	writer   *writeback.Writer
	identity *identitymonitor.Monitor

	// workspaceIDs only suggests which cached manifest to catch up from. Storage says what a name means.
	workspaceIDs *lru.Cache[string, id.Workspace]
	// deletionIndex is the log index of the last workspace deletion that this process requested.
	deletionIndex atomic.Uint64
}

func newService(shared *shared, cell *cellclient.Cell) *Service {
	workspaceIDs, _ := lru.New[string, id.Workspace](maxWorkspaceHints) // The size is positive.
	return &Service{shared: shared, storage: cell.Storage, packs: cell.Packs, workspaceIDs: workspaceIDs}
}

// GetStorage returns the cell's storage client.
func (s *Service) GetStorage() *storageclient.Client { return s.storage }

// GetSession returns this process's lease in the cell.
func (s *Service) GetSession() *session.Session { return s.session }

// GetWriter returns the cell's Writer.
func (s *Service) GetWriter() *writeback.Writer { return s.writer }

// MonitorIdentity runs the identity monitor of a cell until ctx ends.
func (r *Router) MonitorIdentity(ctx context.Context, cell *cellclient.Cell) {
	s := r.GetService(cell.Index)
	s.identity.Run(ctx, s.session.RenewSoon)
}

// A Scope restricts the calls of a mount socket by what only storage knows. The zero value restricts nothing.
type Scope struct {
	// CheckWorkspace may reject the workspace that a name has resolved to.
	CheckWorkspace func(*pb.WorkspaceInfo) error
	// MountID is the public ID of the only mount whose checkpoints the caller may delete.
	MountID string
}

type scopeKey struct{}

// WithScope returns a context whose calls are restricted by scope.
func WithScope(ctx context.Context, scope Scope) context.Context {
	return context.WithValue(ctx, scopeKey{}, scope)
}

func getScope(ctx context.Context) Scope {
	scope, _ := ctx.Value(scopeKey{}).(Scope)
	return scope
}

func checkScope(ctx context.Context, workspace *pb.WorkspaceInfo) error {
	if check := getScope(ctx).CheckWorkspace; check != nil {
		return check(workspace)
	}
	return nil
}
