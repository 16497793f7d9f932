package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

func createAuthority(t testing.TB) *identity.Authority {
	authority, err := identity.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	return authority
}

func issueIdentity(t testing.TB, authority *identity.Authority, name string, role identity.Role) *identity.Identity {
	directory := t.TempDir()
	require.NoError(t, authority.Issue(directory, identity.Subject{Name: name, Role: role, Zone: "a"}, time.Hour))
	loaded, err := identity.Load(directory)
	require.NoError(t, err)
	return loaded
}

func startServer(t testing.TB, self *identity.Identity) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	echo := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, GetPeer(request.Context()).Name)
	})
	mux := http.NewServeMux()
	mux.Handle("/", echo)
	mux.HandleFunc("/resumed", func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.TLS.DidResume) })
	mux.Handle("/storage", RequireRole(identity.Storage, echo))
	done := make(chan error)
	go func() { done <- Serve(t.Context(), listener, self, mux) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return "https://" + listener.Addr().String()
}

func getBody(client *http.Client, url string) (string, error) {
	defer client.CloseIdleConnections()
	response, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body)), err
}

func TestTrust(t *testing.T) {
	authority := createAuthority(t)
	storage, executor := issueIdentity(t, authority, "s", identity.Storage), issueIdentity(t, authority, "e", identity.Executor)
	foreign := issueIdentity(t, createAuthority(t), "f", identity.Storage)
	url := startServer(t, storage)

	body, err := getBody(NewClient(executor, identity.Storage), url)
	require.NoError(t, err)
	require.Equal(t, "200 e", body)

	body, err = getBody(NewClient(executor, identity.Storage), url+"/storage")
	require.NoError(t, err)
	require.Contains(t, body, "403")

	_, err = getBody(NewClient(executor, identity.Storage), startServer(t, executor))
	require.ErrorIs(t, err, ErrNotConnected, "an executor must not pass as a storage node")
	_, err = getBody(NewClient(executor, identity.Storage), startServer(t, foreign))
	require.ErrorIs(t, err, ErrNotConnected, "a server of another cluster")

	foreignConfig, err := foreign.NewClientConfig(identity.Storage, "")
	require.NoError(t, err)
	config, err := executor.NewClientConfig(identity.Storage, "")
	require.NoError(t, err)
	body, err = getBody(&http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone()}}, url)
	require.NoError(t, err)
	require.Contains(t, body, "426", "a request without the protocol version")
	for _, certificate := range []tls.Certificate{{}, foreignConfig.Certificates[0]} {
		config := config.Clone()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		_, err = getBody(&http.Client{Transport: versionSender{&multiplexer{pool: &http.Transport{TLSClientConfig: config}}}}, url)
		require.Error(t, err, "a missing or foreign client certificate")
	}
}

func TestRotationNeedsNoRestart(t *testing.T) {
	authority := createAuthority(t)
	storage := issueIdentity(t, authority, "s", identity.Storage)
	url, client := startServer(t, storage), NewClient(issueIdentity(t, authority, "e", identity.Executor), identity.Storage)

	require.NoError(t, authority.Issue(storage.Directory, storage.Subject, -time.Minute))
	_, err := getBody(client, url)
	require.ErrorContains(t, err, "expired")

	require.NoError(t, authority.Issue(storage.Directory, storage.Subject, time.Hour))
	_, err = getBody(client, url)
	require.NoError(t, err)
}

func TestResumptionFollowsRotationAndExpiry(t *testing.T) {
	authority := createAuthority(t)
	storage, executor := issueIdentity(t, authority, "s", identity.Storage), issueIdentity(t, authority, "e", identity.Executor)
	url, otherURL, client := startServer(t, storage), startServer(t, storage), NewClient(executor, identity.Storage)
	requireBody := func(url, expected string) {
		t.Helper()
		body, err := getBody(client, url)
		require.NoError(t, err)
		require.Equal(t, "200 "+expected, body)
	}
	for _, expected := range []string{"false", "true"} {
		requireBody(url+"/resumed", expected)
		requireBody(otherURL+"/resumed", expected)
	}

	require.NoError(t, authority.Issue(executor.Directory, identity.Subject{Name: "renamed", Role: identity.Executor, Zone: "a"}, 3*time.Second))
	requireBody(url, "renamed")
	requireBody(url, "renamed")
	expiry, err := executor.GetExpiry()
	require.NoError(t, err)
	time.Sleep(time.Until(expiry) + 10*time.Millisecond)
	_, err = getBody(client, url)
	require.Error(t, err, "the session of an expired certificate")

	require.NoError(t, authority.Issue(executor.Directory, executor.Subject, time.Hour))
	requireBody(url, "e")
	requireBody(url+"/resumed", "true")
	require.NoError(t, createAuthority(t).WriteTrust(storage.Directory))
	_, err = getBody(client, url)
	require.Error(t, err, "the session of a certificate whose CA is no longer trusted")
}
