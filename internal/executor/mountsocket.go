package executor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// These bounds keep one run from using up the executor's descriptors and calls.
const (
	maxMountSocketConnections = 128
	maxMountSocketCalls       = 8
	maxMountSocketWatches     = 8
)

// mountSocketProcedures are the calls that a mount socket may serve. Each needs a case in mountSocket.authorize.
var mountSocketProcedures = map[string]bool{
	pbconnect.ExecutorServiceCheckpointProcedure:        true,
	pbconnect.ExecutorServiceListCheckpointsProcedure:   true,
	pbconnect.ExecutorServiceDeleteCheckpointProcedure:  true,
	pbconnect.ExecutorServiceGetStatusProcedure:         true,
	pbconnect.ExecutorServiceCommitPathsProcedure:       true,
	pbconnect.ExecutorServiceBeginCommitProcedure:       true,
	pbconnect.ExecutorServiceCancelCommitProcedure:      true,
	pbconnect.ExecutorServiceAbortCommitProcedure:       true,
	pbconnect.ExecutorServiceCommitProcedure:            true,
	pbconnect.ExecutorServiceAcknowledgeCommitProcedure: true,
	pbconnect.ExecutorServiceCheckProcedure:             true,
	pbconnect.ExecutorServiceCheckFieldsProcedure:       true,
	pbconnect.ExecutorServiceRebaseProcedure:            true,
	pbconnect.ExecutorServiceReadLogProcedure:           true,
	pbconnect.ExecutorServiceDiffProcedure:              true,
	pbconnect.ExecutorServiceReadPatchProcedure:         true,
	pbconnect.ExecutorServiceListFilesProcedure:         true,
	pbconnect.ExecutorServiceReadFileProcedure:          true,
	pbconnect.ExecutorServiceWatchProcedure:             true,
}

// A mountSocket serves one mount and its workspace to an untrusted run.
//
// It denies by default: a call must be in mountSocketProcedures, and authorize must accept its request. Whatever directory
// the request names, the handler receives this mount's. The socket closes before its mount leaves the table, so it never
// serves a later mount at the same directory. Its directory may be writable by the run, so no link there is followed.
type mountSocket struct {
	service *service
	// record is the mount's first. A rebase keeps the fields that are used here.
	record *pb.LocalMount
	// calls does not count the watches, which never end by themselves.
	calls, watches *semaphore.Weighted
	// close removes the socket and cancels its calls.
	close func()
}

type mountSocketKey struct{}

// resolveSocketPath validates the mount socket of a request, and returns its path without symbolic links, or nil.
func (s *service) resolveSocketPath(requested []byte, mountDirectory string, caller snapshot.Credentials) ([]byte, error) {
	if len(requested) == 0 {
		return nil, nil
	}
	socketPath, err := cleanDirectory(requested)
	if err != nil {
		return nil, fmt.Errorf("mount socket: %w", err)
	}
	if socketPath, err = snapshot.ResolvePath(socketPath, caller, s.mounts.findOwningMount); err != nil {
		return nil, err
	}
	if manifest.IsWithin(socketPath, mountDirectory) || manifest.IsWithin(socketPath, s.dataDirectory) || s.mounts.FindOuter(socketPath) != "" {
		return nil, apierror.New(apierror.InvalidArgument, "mount socket %q is inside a mount or the executor's data directory", socketPath)
	}
	return []byte(socketPath), nil
}

// openMountSocket serves the socket that record names, if any, until the mount or the executor ends. It needs the mount's lock.
func (s *service) openMountSocket(m *mountEntry, record *pb.LocalMount) error {
	socketPath := string(record.GetMountSocket())
	if socketPath == "" {
		return nil
	}
	creator := snapshot.Credentials{UID: record.GetCreator().GetUid(), GID: record.GetCreator().GetGid(), Groups: record.GetCreatorGroups()}
	target, err := snapshot.OpenTarget(socketPath, creator, true)
	if err != nil {
		return err
	}
	listener, err := listenAsOwner(target, creator, record.GetOwner())
	if err != nil {
		target.Close()
		if _, isErrno := errors.AsType[unix.Errno](err); isErrno {
			return snapshot.NewPathError("create mount socket", socketPath, err)
		}
		return apierror.New(apierror.InvalidArgument, "create mount socket %q: %w", socketPath, err)
	}
	s.hideSocketFromRuns(listener, socketPath, record.GetOwner().GetUid())
	ctx, cancel := context.WithCancel(s.lifetime)
	socket := &mountSocket{service: s, record: record, calls: semaphore.NewWeighted(maxMountSocketCalls), close: sync.OnceFunc(func() {
		cancel()
		_ = listener.Close() // It unlinks the socket through target, once. The server may have closed it already.
		target.Close()
	})}
	socket.watches, m.socket = semaphore.NewWeighted(maxMountSocketWatches), socket
	go func() {
		defer socket.close()
		if err := transport.ServeHTTP(ctx, listener, socket.newServer()); ctx.Err() == nil {
			slog.Error("cannot serve a mount socket", "path", socketPath, "error", err)
		}
	}()
	return nil
}

// reopenMountSockets creates the sockets of the stored mounts again. It precedes their recovery.
func (s *service) reopenMountSockets(mounts []*mountEntry) {
	for _, m := range mounts {
		if err := s.openMountSocket(m, m.record); err != nil {
			slog.Error("cannot create a mount socket again", "directory", m.Directory, "error", err)
		}
	}
}

func listenAsOwner(target *snapshot.Target, creator snapshot.Credentials, owner *pb.Owner) (listener net.Listener, err error) {
	if err := target.CreateAs(creator, func(path string) (err error) {
		listener, err = listenOnSocket(path, "")
		return err
	}); err != nil {
		return nil, err
	}
	if err := giveSocket(target, owner); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// giveSocket changes the socket's owner, unless the run has put a link to another file in its place.
func giveSocket(target *snapshot.Target, owner *pb.Owner) error {
	file, err := unix.Openat(target.Parent, target.Name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	var stat unix.Stat_t
	switch err := unix.Fstat(file, &stat); {
	case err != nil || stat.Uid == owner.GetUid():
		return err
	case stat.Mode&unix.S_IFMT != unix.S_IFSOCK || stat.Nlink != 1:
		return errors.New("another process replaced it")
	}
	return unix.Fchownat(file, "", int(owner.GetUid()), int(owner.GetGid()), unix.AT_EMPTY_PATH)
}

func (k *mountSocket) newServer() *http.Server {
	server := newSocketServer(access.Audit(k, func(context.Context) string { return "mount:" + k.record.GetPublicId() }))
	server.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: maxMountSocketCalls + maxMountSocketWatches}
	var connectionCount atomic.Int32
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew && connectionCount.Add(1) > maxMountSocketConnections {
			_ = connection.Close() // The client sees that the executor is unreachable.
		} else if state == http.StateClosed {
			connectionCount.Add(-1)
		}
	}
	return server
}

func (k *mountSocket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !mountSocketProcedures[request.URL.Path] {
		err := newScopeError("%.64q is not among its calls", path.Base(request.URL.Path))
		access.Reject(writer, request, err)
		return
	}
	slots := k.calls
	if request.URL.Path == pbconnect.ExecutorServiceWatchProcedure {
		if slots = k.watches; !slots.TryAcquire(1) {
			access.Reject(writer, request, apierror.New(apierror.Busy, "this mount socket is serving its limit of %d watches", maxMountSocketWatches))
			return
		}
	} else if slots.Acquire(request.Context(), 1) != nil {
		panic(http.ErrAbortHandler)
	}
	defer slots.Release(1)
	ctx := workspaceapi.WithScope(request.Context(), workspaceapi.Scope{CheckWorkspace: k.checkWorkspaceID, MountID: k.record.GetPublicId()})
	k.service.handler.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, mountSocketKey{}, k)))
}

func newScopeError(format string, arguments ...any) error {
	return apierror.New(apierror.PermissionDenied, "a mount socket serves only its own mount and workspace, and "+format, arguments...)
}

// authorizeMountSocket is the interceptor that checks the requests that came through a mount socket.
func authorizeMountSocket(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if socket, ok := ctx.Value(mountSocketKey{}).(*mountSocket); ok {
			if err := socket.authorize(ctx, request.Any()); err != nil {
				return nil, err
			}
		}
		return next(ctx, request)
	}
}

func (k *mountSocket) authorize(ctx context.Context, message any) error {
	switch request := message.(type) {
	case *pb.CheckFieldsRequest:
		return nil
	case *pb.GetStatusRequest:
		return k.translateDirectory(ctx, &request.Directory)
	case *pb.CheckRequest:
		return k.translateDirectory(ctx, &request.Directory)
	case *pb.CheckpointRequest:
		if k.record.GetReadOnly() { // A token without the right to write can make this mount, and a checkpoint uses quota and blocks a purge.
			return apierror.New(apierror.PermissionDenied, "the socket of a read-only mount makes no checkpoint: use the executor's socket")
		}
		return k.translateDirectory(ctx, &request.Directory)
	case *pb.ListCheckpointsRequest:
		return k.checkWorkspace(ctx, request.GetWorkspace())
	case *pb.DeleteCheckpointRequest:
		return nil // Storage checks that the checkpoint is one of this mount.
	case *pb.AcknowledgeCommitRequest:
		return k.translateDirectory(ctx, &request.Directory)
	case *pb.AbortCommitRequest:
		return k.translateDirectory(ctx, &request.Directory)
	case *pb.RebaseRequest:
		return k.translateDirectory(ctx, &request.Directory)
	case *pb.CommitRequest:
		if request.GetToFork() != "" {
			return newScopeError("a commit to a fork would create workspace %q", request.GetToFork())
		} else if k.record.GetRequiresReview() {
			return apierror.New(apierror.PermissionDenied, "this run ends with a proposal, so its mount socket makes no commit: "+
				"`snapws merge` saves its changes after their review")
		}
		return k.translateDirectory(ctx, &request.Directory)
	case *pb.ReadLogRequest:
		return k.checkWorkspace(ctx, request.GetWorkspace())
	case *pb.WatchRequest, *pb.ListFilesRequest, *pb.ReadFileRequest:
		return k.checkWorkspaceName(request.(interface{ GetWorkspace() string }).GetWorkspace())
	case *pb.DiffRequest:
		return k.checkWorkspace(ctx, request.GetWorkspace())
	default:
		return newScopeError("%T is not among its requests", message)
	}
}

// translateDirectory replaces the path at which the caller sees the mount by the executor's.
func (k *mountSocket) translateDirectory(ctx context.Context, directory *[]byte) error {
	requested := string(*directory)
	if *directory = k.record.GetDirectory(); requested == "." || requested == string(*directory) || k.isMountRoot(getCaller(ctx), requested) {
		return nil
	}
	return newScopeError("%q is not the root of that mount", requested)
}

func (k *mountSocket) isMountRoot(caller snapshot.Credentials, requested string) bool {
	seen, err := caller.OpenDirectory(requested, unix.O_PATH)
	if errors.Is(err, snapshot.ErrUnknownView) {
		// The call can only reach this mount, so it is enough to refuse a path that evidently means another.
		return k.service.mounts.Get(path.Clean(requested)) == nil
	} else if err != nil {
		return false
	}
	defer unix.Close(seen)
	var seenStat, ownStat unix.Stat_t
	err = errors.Join(unix.Fstat(seen, &seenStat), unix.Lstat(string(k.record.GetDirectory()), &ownStat))
	return err == nil && seenStat.Dev == ownStat.Dev && seenStat.Ino == ownStat.Ino
}

// checkWorkspace also compares the ID, because the name can be reused once the mount's lease has expired.
func (k *mountSocket) checkWorkspace(ctx context.Context, name string) error {
	if err := k.checkWorkspaceName(name); err != nil {
		return err
	}
	workspace, err := k.service.GetWorkspace(ctx, name)
	if err != nil {
		return err
	}
	return k.checkWorkspaceID(workspace)
}

func (s *service) ListProtectedPaths(context.Context, *pb.ListProtectedPathsRequest) (*pb.ListProtectedPathsResponse, error) {
	response := &pb.ListProtectedPathsResponse{Directories: [][]byte{[]byte(s.dataDirectory), []byte(s.identityDirectory)}}
	for directory := range s.unpublishedCopies.Range {
		response.Directories = append(response.Directories, []byte(directory.(string)))
	}
	for _, m := range s.mounts.List() {
		response.Directories = append(response.Directories, []byte(m.Directory))
		if status := m.status.Load(); status != nil && len(status.record.GetMountSocket()) > 0 {
			response.Sockets = append(response.Sockets, status.record.GetMountSocket())
		}
	}
	return response, nil
}
