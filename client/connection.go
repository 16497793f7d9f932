package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/platform/socketpath"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	maxIdleConnections = 64
	// dialTimeout includes the TLS handshake.
	dialTimeout = 10 * time.Second
	// gatewayIdleTimeout is below that of the gateway and of common proxies, so no request is sent on a connection that they are closing.
	gatewayIdleTimeout = 30 * time.Second
	// gatewaySessionCount is enough for the one server name of a client.
	gatewaySessionCount = 1
)

// Options says where a Client connects, and as whom.
type Options struct {
	// Endpoint is the https URL of a gateway. Without it, the client connects to the executor at Socket.
	Endpoint, Socket string
	// Token is the bearer token of each call, unless WithToken replaces it. A gateway requires one, and an executor may.
	Token string
	// CAFile has, in PEM, the CAs of the gateway's certificate. The default is those of the system.
	CAFile string
}

// ReadEnvironment returns the Options in SNAPWS_ENDPOINT, SNAPWS_SOCKET, SNAPWS_TOKEN and SNAPWS_CA_FILE.
func ReadEnvironment() Options {
	return Options{
		Endpoint: os.Getenv("SNAPWS_ENDPOINT"), Socket: os.Getenv("SNAPWS_SOCKET"), Token: os.Getenv("SNAPWS_TOKEN"), CAFile: os.Getenv("SNAPWS_CA_FILE"),
	}
}

// New returns a client of the executor at socketPath, without a token. It connects on first use.
func New(socketPath string) *Client { return newSocketClient(socketPath, "") }

// NewWithOptions returns a client of a gateway or an executor. It connects on first use.
func NewWithOptions(options Options) (*Client, error) {
	if options.Endpoint == "" && options.Socket == "" {
		return nil, newError(ErrInvalidArgument, "Endpoint and Socket are both empty, expected one")
	} else if options.Endpoint == "" {
		return newSocketClient(options.Socket, options.Token), nil
	}
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil || endpoint.Scheme != "https" || endpoint.Hostname() == "" || endpoint.User != nil || strings.ContainsAny(options.Endpoint, "?#") {
		return nil, newError(ErrInvalidArgument, "the endpoint is %q, expected a URL of the form https://HOST[:PORT][/PATH]", options.Endpoint)
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(gatewaySessionCount)}
	if options.CAFile != "" {
		data, err := os.ReadFile(options.CAFile)
		if err != nil {
			return nil, newError(ErrInvalidArgument, "read the CA file: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(data) {
			return nil, newError(ErrInvalidArgument, "the CA file %q has no certificate in PEM", options.CAFile)
		}
	}
	// The connections speak HTTP/1.1, on which a count of writes tells whether one request was sent.
	dialer := &tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: dialTimeout}}
	transport := &http.Transport{DialTLSContext: countWrites(dialer.DialContext), IdleConnTimeout: gatewayIdleTimeout}
	c := newClient(fmt.Sprintf("gateway %q", options.Endpoint), options.Endpoint, transport, options.Token)
	c.isGateway = true
	return c, nil
}

func newSocketClient(socketPath, token string) *Client {
	transport := &http.Transport{DialContext: countWrites(func(ctx context.Context, _, _ string) (net.Conn, error) {
		path, release, err := socketpath.Shorten(socketPath)
		if err != nil {
			return nil, err
		}
		defer release()
		return new(net.Dialer).DialContext(ctx, "unix", path)
	})}
	return newClient(fmt.Sprintf("executor %q", socketPath), "http://executor", transport, token)
}

func newClient(server, baseURL string, transport *http.Transport, token string) *Client {
	transport.MaxIdleConnsPerHost, transport.DisableCompression = maxIdleConnections, true
	service := pbconnect.NewExecutorServiceClient(httpClient{transport}, baseURL, connect.WithAcceptCompression("gzip", nil, nil))
	return &Client{server: server, token: token, transport: transport, service: service}
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func countWrites(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &countingConnection{Conn: connection}, nil
	}
}

type tokenKey struct{}

// WithToken returns a context whose calls carry token in place of Options.Token, also if it is empty. One Client can so serve many tenants.
func WithToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

// addToken returns a context that has the token of a call.
func (c *Client) addToken(ctx context.Context) (context.Context, error) {
	token, isReplaced := ctx.Value(tokenKey{}).(string)
	if !isReplaced {
		token = c.token
	}
	if token = strings.TrimSpace(token); strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, newError(ErrPermissionDenied, "the token is invalid: it has a space or a character outside ASCII")
	}
	return WithToken(ctx, token), nil
}
