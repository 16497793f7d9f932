package writeback

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// newClientWithoutReplies returns a client whose calls the executor completes, and whose connection then breaks.
func newClientWithoutReplies(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	return newProxiedClient(t, cluster, func(response *http.Response) error {
		if strings.HasSuffix(response.Request.URL.Path, "/BeginCommit") && response.StatusCode == http.StatusOK {
			return nil // Otherwise the client would send no commit.
		}
		return http.ErrAbortHandler
	})
}

// newProxiedClient returns a client of the first executor, whose replies pass inspectReply. Its error breaks the connection.
func newProxiedClient(t *testing.T, cluster *testcluster.Cluster, inspectReply func(*http.Response) error) *client.Client {
	return client.New(startProxy(t, cluster, inspectReply))
}

// startProxy returns the socket path of newProxiedClient's proxy. It breaks the connection of a call in droppedMethods without forwarding it.
func startProxy(t *testing.T, cluster *testcluster.Cluster, inspectReply func(*http.Response) error, droppedMethods ...string) string {
	path := cluster.NewPath()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", path)
	require.NoError(t, err)
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", cluster.Executors[0].Socket)
	}}
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: &httputil.ReverseProxy{
		Transport: transport,
		Rewrite: func(request *httputil.ProxyRequest) {
			if slices.Contains(droppedMethods, filepath.Base(request.In.URL.Path)) {
				panic(http.ErrAbortHandler)
			}
			request.Out.URL.Scheme, request.Out.URL.Host = "http", "executor"
		},
		ModifyResponse: inspectReply,
		ErrorHandler:   func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return path
}

func TestLostReplyOfCommitToFork(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient := newClientWithoutReplies(t, cluster)
	for _, next := range []string{"plain commit", "repeat", "second lost reply", "rebase", "restart"} {
		t.Run(next, func(t *testing.T) {
			w := newWorkspace(t, cluster, "")
			r, toFork, options := w.mount(0, "echo 1 > a"), client.CommitOptions{ToFork: w.name + "-fork"}, plain
			_, err := lossyClient.Commit(t.Context(), r.Path, toFork)
			requireCode(t, err, client.ErrOutcomeUnknown)
			switch next {
			case "repeat":
				options = toFork
			case "second lost reply":
				_, err = lossyClient.Commit(t.Context(), r.Path, plain)
				requireCode(t, err, client.ErrOutcomeUnknown)
			case "rebase":
				r.rebase(client.RebaseOptions{})
			case "restart":
				cluster.Executors[0].Kill()
				cluster.Executors[0].Restart()
			}
			require.Equal(t, toFork.ToFork, r.commit(options).Workspace)
			require.Len(t, w.readLog(), 1)

			// The result has now been received.
			r.failCommit(toFork, client.ErrAlreadyExists)
			require.Equal(t, w.name, r.commit(plain).Workspace)
			require.Equal(t, files{"a": "1\n"}, w.readHead())
		})
	}
}
