package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/platform/tracing"
)

const (
	// serverIdleTimeout exceeds those of the clients, so a client never sends on a connection that the server is closing.
	serverIdleTimeout = 2 * sharedIdleTimeout
	headerTimeout     = 30 * time.Second
	shutdownTimeout   = 200 * time.Millisecond
)

type (
	peerKey       struct{}
	connectionKey struct{}
)

// GetPeer returns the authenticated sender of the request that ctx belongs to.
func GetPeer(ctx context.Context) identity.Subject {
	subject, _ := ctx.Value(peerKey{}).(identity.Subject)
	return subject
}

// GetRemoteAddress returns the address of the connection that ctx belongs to, which Serve has accepted.
func GetRemoteAddress(ctx context.Context) string {
	return ctx.Value(connectionKey{}).(net.Conn).RemoteAddr().String()
}

// RequireRole refuses requests from nodes that have another role.
func RequireRole(role identity.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if peer := GetPeer(request.Context()); peer.Role != role {
			http.Error(writer, fmt.Sprintf("node %q has role %q, and this endpoint requires %q", peer.Name, peer.Role, role), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// Serve serves handler to the cluster's nodes until ctx ends.
func Serve(ctx context.Context, listener net.Listener, self *identity.Identity, handler http.Handler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go monitorCertificate(ctx, self)
	handler = tracing.WrapHandler(handler)
	admission := newAdmissionListener(ctx, listener, self.Role)
	defer func() { cancel(); admission.streams.wait() }()
	return ServeHTTP(ctx, tls.NewListener(admission, self.NewServerConfig()), &http.Server{
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReceiveBufferPerConnection: 4<<20 - 1},
		ConnState: logRefusedHandshake,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			admitted := connection.(*tls.Conn).NetConn().(*admittedConnection)
			if admitted.isReserved {
				go closeUnlessStorage(ctx, connection.(*tls.Conn))
			}
			return context.WithValue(ctx, connectionKey{}, admitted)
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			admission.requestCount.Add(1)
			defer admission.requestCount.Add(-1)
			if checkVersion(writer, request) && checkPeer(writer, request, self) {
				ctx, peer := request.Context(), identity.GetSubject(request.TLS.PeerCertificates[0])
				connection := ctx.Value(connectionKey{}).(*admittedConnection)
				if connection.hasPriority.Store(peer.Role == identity.Storage); connection.isReserved && peer.Role != identity.Storage {
					panic(http.ErrAbortHandler) // The request has overtaken closeUnlessStorage.
				}
				handler.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, peerKey{}, peer)))
			}
		}),
	})
}

// ServeHTTP runs server with the common timeouts until ctx ends. Running requests get a short time to finish.
func ServeHTTP(ctx context.Context, listener net.Listener, server *http.Server) error {
	server.ReadHeaderTimeout, server.IdleTimeout = headerTimeout, serverIdleTimeout
	server.Handler, server.ErrorLog = reportPanics(server.Handler), slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)
	server.BaseContext = func(net.Listener) context.Context { return context.WithoutCancel(ctx) } // Requests inherit the node's failpoints.
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownContext) // Close ends whatever outlasts the timeout.
	return server.Close()
}

// MetricsConfig configures ServeMetrics.
type MetricsConfig struct {
	Address string
	// ServesProfiles adds /debug/pprof. It is off because every run can reach a loopback port, and could read
	// the node's stacks and load it with traces. Set it while a node is being profiled.
	ServesProfiles bool
}

// ServeMetrics serves /metrics, /healthz and /readyz without TLS until ctx ends. It does nothing if config.Address is empty.
func ServeMetrics(ctx context.Context, config MetricsConfig, checkReady func() error) error {
	if config.Address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return fmt.Errorf("listen for metrics: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("/metrics", metrics.Handler())
	mux.HandleFunc("/healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("/readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	if config.ServesProfiles {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return ServeHTTP(ctx, listener, &http.Server{Handler: mux})
}
