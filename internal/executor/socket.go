package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/platform/socketpath"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const maxRequestBytes = 16 << 20

// listenOnSocket replaces the socket at path. Only the executor's user and the members of groupName can connect.
func listenOnSocket(path, groupName string) (net.Listener, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	shortPath, release, err := socketpath.Shorten(path)
	if err != nil {
		return nil, err
	}
	defer release()
	if info, err := os.Lstat(path); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, fmt.Errorf("socket path %q exists and is not a socket", path)
		}
		if connection, err := net.Dial("unix", shortPath); err == nil {
			return nil, errors.Join(fmt.Errorf("another process is listening on %q", path), connection.Close())
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	// On Linux the file takes the mode of the unbound socket, so it is never open to others.
	config := net.ListenConfig{Control: func(_, _ string, connection syscall.RawConn) error {
		var chmodErr error
		err := connection.Control(func(descriptor uintptr) { chmodErr = unix.Fchmod(int(descriptor), 0o600) })
		return errors.Join(err, chmodErr)
	}}
	listener, err := config.Listen(context.Background(), "unix", shortPath)
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", path, err)
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(shortPath == path)
	if groupName != "" {
		if err := shareWithGroup(path, groupName); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	return listener, nil
}

func shareWithGroup(path, groupName string) error {
	groupID, err := strconv.Atoi(groupName)
	if err != nil {
		group, err := user.LookupGroup(groupName)
		if err != nil {
			return fmt.Errorf("socket group: %w", err)
		}
		groupID, _ = strconv.Atoi(group.Gid) // Decimal on Linux.
	}
	return errors.Join(os.Chown(path, -1, groupID), os.Chmod(path, 0o660))
}

// newHandler returns the handler of the executor's socket and of the mount sockets.
func (s *service) newHandler() http.Handler {
	_, handler := pbconnect.NewExecutorServiceHandler(s,
		apierror.WithInterceptor(), access.WithReporter(),
		connect.WithInterceptors(s.calls, streamAuthorizer{authorizeMountSocket}, connect.UnaryInterceptorFunc(s.reportRunCalls)),
		transport.WithRequestChecks(), connect.WithReadMaxBytes(maxRequestBytes), access.WithAuthorizer(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(admitAbandonedCleanup)),
	)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !hasCaller(request.Context()) {
			access.Reject(writer, request, apierror.New(apierror.PermissionDenied, "the kernel reported no credentials for this connection"))
			return
		}
		handler.ServeHTTP(writer, request.WithContext(withExpectedMountID(request.Context(), request.Header)))
	})
}

// serveSockets serves listener until ctx ends. With a guard it requires tokens there, and serves operatorListener without.
func (s *service) serveSockets(ctx context.Context, listener, operatorListener net.Listener, guard *access.Guard) error {
	serve := func(ctx context.Context, listener net.Listener, handler http.Handler) error {
		return transport.ServeHTTP(ctx, reservingListener{listener, ctx}, newSocketServer(s.addIdentityPath(access.Audit(handler, getLocalSubject))))
	}
	if guard == nil {
		return serve(ctx, listener, s.handler)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { guard.Run(ctx); return nil })
	checkVersion := func(ctx context.Context) error { // Version 3 applies no prefix, and records no subject.
		return s.cells.GetFirst().Storage.RequireVersion(ctx, format.StateVersion4, "a call with a token")
	}
	group.Go(func() error {
		return serve(ctx, listener, guard.RequireToken(access.RequireStorage(checkVersion, s.handler)))
	})
	group.Go(func() error { return serve(ctx, operatorListener, s.handler) })
	return group.Wait()
}

// getLocalSubject names a caller without a token in the audit log.
func getLocalSubject(ctx context.Context) string {
	if !hasCaller(ctx) {
		return ""
	}
	return "uid:" + strconv.FormatUint(uint64(getCaller(ctx).UID), 10)
}

func newSocketServer(handler http.Handler) *http.Server {
	server := &http.Server{Handler: handler, ConnContext: addCaller, Protocols: &http.Protocols{}}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return server
}

type callerKey struct{}

// addCaller records the credentials that the kernel reports for the connection's peer.
func addCaller(ctx context.Context, connection net.Conn) context.Context {
	raw, err := connection.(*net.UnixConn).SyscallConn()
	if err != nil {
		return ctx
	}
	_ = raw.Control(func(descriptor uintptr) { // Without credentials every call is refused.
		if peer, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			ctx = context.WithValue(ctx, callerKey{}, snapshot.Credentials{
				UID: peer.Uid, GID: peer.Gid, Groups: getPeerGroups(descriptor), ProcessID: cmp.Or(peer.Pid, snapshot.UnknownProcess),
			})
		}
	})
	return ctx
}

// getPeerGroups returns the peer's supplementary groups, or none if it has more than maxPeerGroups. Package unix has no wrapper for this option.
func getPeerGroups(descriptor uintptr) []uint32 {
	const maxPeerGroups, groupSize = 1024, 4
	var groups [maxPeerGroups]uint32
	length := uint32(maxPeerGroups * groupSize)
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
		uintptr(unsafe.Pointer(&groups)), uintptr(unsafe.Pointer(&length)), 0)
	if errno != 0 {
		return nil
	}
	return slices.Clone(groups[:length/groupSize])
}

func hasCaller(ctx context.Context) bool { return ctx.Value(callerKey{}) != nil }

// getCaller returns the credentials of the client. The handler admits no call without them.
func getCaller(ctx context.Context) snapshot.Credentials {
	return ctx.Value(callerKey{}).(snapshot.Credentials)
}

// userNames caches one name for each user that has connected.
var userNames sync.Map

// getAuthor returns the default author of the caller's commits.
func (s *service) getAuthor(ctx context.Context) string {
	if subject := access.GetSubject(ctx); subject != "" {
		return subject
	}
	userID := strconv.FormatUint(uint64(getCaller(ctx).UID), 10)
	name, ok := userNames.Load(userID)
	if !ok {
		name = userID
		if account, err := user.LookupId(userID); err == nil {
			name = account.Username
		}
		userNames.Store(userID, name)
	}
	return name.(string) + "@" + s.name
}
