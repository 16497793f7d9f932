package conformance

import (
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

// A mockServer answers a few calls as an executor would, unless the test has set a fault.
type mockServer struct {
	pbconnect.UnimplementedExecutorServiceHandler
	server  *httptest.Server
	options client.Options

	mutex sync.Mutex
	// faults replace the handlers of methods. The key "" stands for all.
	faults  map[string]http.HandlerFunc
	methods []string
	header  http.Header
}

func startMockServer(t *testing.T, usesTLS bool) *mockServer {
	directory, err := os.MkdirTemp("", "snapws-mock") // The name of a test is too long for a socket's path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	m := &mockServer{}
	_, service := pbconnect.NewExecutorServiceHandler(m, apierror.WithInterceptor())
	m.server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		m.selectHandler(request, service).ServeHTTP(writer, request)
	}))
	m.server.Config.ErrorLog = log.New(io.Discard, "", 0)
	t.Cleanup(m.server.Close)
	if usesTLS {
		m.server.StartTLS()
		m.options = client.Options{Endpoint: m.server.URL, CAFile: filepath.Join(directory, "ca.pem"), Token: "secret"}
		require.NoError(t, os.WriteFile(m.options.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: m.server.Certificate().Raw}), 0o600))
		return m
	}
	require.NoError(t, m.server.Listener.Close())
	m.options = client.Options{Socket: filepath.Join(directory, "socket"), Token: "secret"}
	m.server.Listener, err = new(net.ListenConfig).Listen(t.Context(), "unix", m.options.Socket)
	require.NoError(t, err)
	m.server.Start()
	return m
}

func (m *mockServer) selectHandler(request *http.Request, service http.Handler) http.Handler {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if method := path.Base(request.URL.Path); method != "GetProgress" && method != "CheckFields" { // A client may probe a server with these.
		m.methods, m.header = append(m.methods, method), request.Header.Clone()
		for _, key := range []string{method, ""} {
			if fault := m.faults[key]; fault != nil {
				return fault
			}
		}
	}
	return service
}

func (m *mockServer) setFault(method string, fault http.HandlerFunc) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults, m.methods = map[string]http.HandlerFunc{method: fault}, nil
}

// getRequests returns the methods that were called since setFault, and the header of the last.
func (m *mockServer) getRequests() (string, http.Header) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return strings.Join(m.methods, " "), m.header
}

func (*mockServer) CheckFields(context.Context, *pb.CheckFieldsRequest) (*pb.CheckFieldsResponse, error) {
	return &pb.CheckFieldsResponse{}, nil
}

func (*mockServer) Create(_ context.Context, request *pb.CreateRequest) (*pb.CreateResponse, error) {
	return nil, &apierror.Error{Code: apierror.Code(request.GetWorkspace()), Message: "as requested", Conflicts: []*pb.Conflict{{Path: []byte("a\xff")}}}
}

func (*mockServer) ListWorkspaces(_ context.Context, request *pb.ListWorkspacesRequest) (*pb.ListWorkspacesResponse, error) {
	return map[string]*pb.ListWorkspacesResponse{
		"":  {Workspaces: []*pb.WorkspaceInfo{{Name: "a"}}, More: true, NextAfter: "b"},
		"b": {More: true, NextAfter: "c"},
		"c": {Workspaces: []*pb.WorkspaceInfo{{Name: "d"}}, More: true},
		"d": {Workspaces: []*pb.WorkspaceInfo{{Name: "e"}}},
	}[request.GetAfter()], nil
}

func (*mockServer) ReadFile(_ context.Context, _ *pb.ReadFileRequest, stream *connect.ServerStream[pb.ReadFileResponse]) error {
	_ = stream.Send(&pb.ReadFileResponse{Generation: 1, FileSize: 2, Data: []byte("1")}) // The stream is cut off in any case.
	panic(http.ErrAbortHandler)
}

func (*mockServer) BeginCommit(context.Context, *pb.CommitRequest) (*pb.BeginCommitResponse, error) {
	return &pb.BeginCommitResponse{MountId: "mount"}, nil
}

func (*mockServer) Commit(context.Context, *pb.CommitRequest) (*pb.CommitResponse, error) {
	return &pb.CommitResponse{Generation: 2, Changed: true, NeedsAcknowledgement: true, Repeated: true, Warnings: []string{"warning"}}, nil
}

func (*mockServer) AcknowledgeCommit(context.Context, *pb.AcknowledgeCommitRequest) (*pb.AcknowledgeCommitResponse, error) {
	return &pb.AcknowledgeCommitResponse{}, nil
}

func (*mockServer) CancelCommit(context.Context, *pb.AcknowledgeCommitRequest) (*pb.AcknowledgeCommitResponse, error) {
	return &pb.AcknowledgeCommitResponse{}, nil
}

func dropReply(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	panic(http.ErrAbortHandler)
}

func replyAsProxy(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	http.Error(writer, "no upstream", http.StatusServiceUnavailable)
}

// truncateReply is the reply that an HTTP/1.0 proxy passes on when the server dies. No client can decode it.
func truncateReply(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
	_, _ = io.WriteString(writer, `{"work`)
}

func newUpload() call {
	return newCommit("gateway/w", reply{Generation: 1, GenerationID: strings.Repeat("00", 16)}, newWrite("file", "content"), newWrite("other", ""))
}

// TestOutcomes runs against a mock, whose failures are exact.
func TestOutcomes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(driver, *mockServer){
		"ErrorCodes": testErrorCodes, "LostReplies": testLostReplies, "Unreachable": testUnreachable, "Timeout": testTimeout,
		"InterruptedStreams": testInterruptedStreams, "CommitProtocol": testCommitProtocol, "Pages": testPages,
	} {
		for server, usesTLS := range map[string]bool{"socket": false, "gateway": true} {
			t.Run(server+"/"+name, func(t *testing.T) {
				t.Parallel()
				mock := startMockServer(t, usesTLS)
				test(startDriver(t, mock.options), mock)
			})
		}
	}
}

func TestUntrustedServerGetsNoToken(t *testing.T) {
	t.Parallel()
	mock := startMockServer(t, true)
	mock.options.CAFile = ""
	startDriver(t, mock.options).requireCode(client.ErrPermissionDenied, call{Operation: "create", Workspace: "w"})
	methods, _ := mock.getRequests()
	require.Empty(t, methods)
}

// Without TCP keepalive a call, such as a watch, would wait forever after the gateway's machine has lost power.
func TestFirstCallOfAConnectionHasTCPKeepalive(t *testing.T) {
	t.Parallel()
	mock := startMockServer(t, true)
	mock.setFault("", func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		clientPort := netip.MustParseAddrPort(request.RemoteAddr).Port()
		serverPort := netip.MustParseAddrPort(mock.server.Listener.Addr().String()).Port()
		// The timer of an established connection is 02 for keepalive.
		pattern := regexp.MustCompile(fmt.Sprintf(`:%04X \w+:%04X 01 \S+ 02:`, clientPort, serverPort))
		assert.Eventually(t, func() bool {
			table, _ := os.ReadFile("/proc/net/tcp")
			return pattern.Match(table)
		}, testcluster.WaitTimeout/2, 10*time.Millisecond)
		replyAsProxy(writer, request)
	})
	startDriver(t, mock.options).requireCode(client.ErrUnavailable, call{Operation: "list_files", Workspace: "w"})
	methods, _ := mock.getRequests()
	require.Equal(t, "ListFiles", methods)
}

func testErrorCodes(d driver, _ *mockServer) {
	for _, code := range []client.Code{
		client.ErrNotFound, client.ErrAlreadyExists, client.ErrInvalidArgument, client.ErrLimitExceeded, client.ErrPermissionDenied,
		client.ErrUncommittedChanges, client.ErrBaseExpired, client.ErrBaseDamaged, client.ErrBaseReadFailed, client.ErrSuperseded, client.ErrHistoryLost,
		client.ErrInternal, client.ErrUnavailable, client.ErrBusy, client.ErrNoSpace, client.ErrOutcomeUnknown,
	} {
		require.Equal(d.t, "as requested", d.requireCode(code, call{Operation: "create", Workspace: string(code)}).Message)
	}
	require.Equal(d.t, []string{"a\xff"}, d.requireCode(client.ErrConflict, call{Operation: "create", Workspace: "conflict"}).listNames())
}

func testLostReplies(d driver, mock *mockServer) {
	for _, fault := range []http.HandlerFunc{dropReply, replyAsProxy, truncateReply} {
		mock.setFault("", nil)
		d.requireCode("", call{Operation: "list_workspaces"}) // The first failure is then on a pooled connection, if the client has a pool.
		mock.setFault("", fault)
		d.requireCode(client.ErrOutcomeUnknown, call{Operation: "create", Workspace: "w", RequestID: "key"})
		d.requireCode(client.ErrOutcomeUnknown, newUpload())
		d.requireCode(client.ErrUnavailable, call{Operation: "list_workspaces"})
		d.requireCode(client.ErrUnavailable, call{Operation: "list_files", Workspace: "w"})
		methods, _ := mock.getRequests()
		require.Equal(d.t, "Create CommitFiles ListWorkspaces ListFiles", methods, "a client repeats no call")
	}
}

func testUnreachable(d driver, mock *mockServer) {
	require.NoError(d.t, mock.server.Listener.Close())
	for _, c := range []call{{Operation: "create", Workspace: "w"}, newUpload(), {Operation: "list_files", Workspace: "w"}} {
		d.requireCode(client.ErrUnavailable, c)
	}
}

func testTimeout(d driver, mock *mockServer) {
	d.requireCode("", call{Operation: "list_workspaces", Limit: 1, TimeoutMs: 600_000})
	_, header := mock.getRequests()
	require.Equal(d.t, "Bearer secret", header.Get("Authorization"))
	serverTimeoutMs, err := strconv.Atoi(header.Get("Connect-Timeout-Ms"))
	require.NoError(d.t, err)
	require.True(d.t, 0 < serverTimeoutMs && serverTimeoutMs <= 599_000, "the server's timeout of %d ms must end first", serverTimeoutMs)

	mock.setFault("", func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
		panic(http.ErrAbortHandler) // An implicit 200 could reach the client between its TLS alert and its close.
	})
	// On a busy machine a short timeout can expire before the request is sent, and the result is then unavailable.
	for timeoutMs := int64(100); ; timeoutMs *= 2 {
		if r := d.call(call{Operation: "create", Workspace: "w", TimeoutMs: timeoutMs}); r.Code != "unavailable" {
			require.Equal(d.t, "outcome_unknown", r.Code, r.Message)
			return
		}
		require.Less(d.t, timeoutMs, int64(30_000), "a request that got no reply must have an unknown outcome")
	}
}

func testInterruptedStreams(d driver, mock *mockServer) {
	d.requireCode(client.ErrUnavailable, call{Operation: "read_file", Workspace: "w", Path: []byte("file")})
	mock.setFault("", func(writer http.ResponseWriter, _ *http.Request) {
		if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			_ = connection.Close()
		}
	})
	upload := newUpload()
	upload.Changes[0].RepeatCount = 10_000_000 // No socket buffers that much, so the last message is never sent.
	d.requireCode(client.ErrUnavailable, upload)
}

func testCommitProtocol(d driver, mock *mockServer) {
	for _, step := range []struct {
		requestID, lostMethod string
		expected              client.Code
		expectedMethods       string
	}{
		{"", "none", "", "Commit AcknowledgeCommit"},
		{"key", "BeginCommit", client.ErrUnavailable, "BeginCommit CancelCommit"},
		{"key", "Commit", client.ErrOutcomeUnknown, "BeginCommit Commit"},
		{"key", "AcknowledgeCommit", "", "BeginCommit Commit AcknowledgeCommit"},
		{"next", "AcknowledgeCommit", client.ErrUnavailable, "AcknowledgeCommit"},
		{"next", "none", "", "AcknowledgeCommit BeginCommit Commit AcknowledgeCommit"},
	} {
		mock.setFault(step.lostMethod, dropReply)
		result := d.requireCode(step.expected, call{Operation: "commit", Directory: path.Join("/", d.t.Name(), "mount"), RequestID: step.requestID})
		if step.expected == "" {
			require.Equal(d.t, []any{true, []string{"warning"}}, []any{result.Repeated, result.Warnings})
		}
		methods, header := mock.getRequests()
		require.Equal(d.t, step.expectedMethods, methods, "%+v", step)
		if step.lostMethod == "Commit" {
			require.Equal(d.t, "mount", header.Get("Snapws-Mount-Id"))
		}
	}
}

func testPages(d driver, _ *mockServer) {
	require.Equal(d.t, []string{"a", "d", "e"}, d.requireCode("", call{Operation: "list_workspaces"}).listNames())
	require.Equal(d.t, []string{"a", "d"}, d.requireCode("", call{Operation: "list_workspaces", Limit: 2}).listNames())
}
