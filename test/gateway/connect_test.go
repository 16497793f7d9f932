package gateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/test/testcluster"
)

// postJSON makes one call of the gateway without a client library, and returns the body of the response.
func postJSON(t *testing.T, c *testcluster.Cluster, token, method string, body io.Reader) string {
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM(getResult(os.ReadFile(c.Gateways[0].CAFile))(t)))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12}, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	request := getResult(http.NewRequestWithContext(t.Context(), http.MethodPost, c.Gateways[0].URL+"/snapws.v1.ExecutorService/"+method, body))(t)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return string(getResult(io.ReadAll(response.Body))(t))
}

func TestRequestThatArrivesAfterTheExpiryIsDenied(t *testing.T) {
	const ttl = 2 * time.Second
	c := startCluster(t)
	// On a slow machine the headers too can arrive after the expiry, with the same result.
	token := c.IssueToken(access.Grant{Subject: "acme-api", Prefix: "acme/", Rights: allRights}, ttl)
	body, input := io.Pipe()
	time.AfterFunc(ttl, func() {
		_, err := io.WriteString(input, `{"workspace": "acme/late"}`)
		input.CloseWithError(err)
	})
	require.Contains(t, postJSON(t, c, token, "Create", body), "the token expired")
}

func TestListingOfDeletedWorkspacesIgnoresNoFilter(t *testing.T) {
	c := startCluster(t)
	for _, filter := range []string{`"labels": {"plan": "pro"}`, `"limit": 1`, `"after": "acme/a"`} {
		body := strings.NewReader(`{"deleted": true, ` + filter + `}`)
		assert.Contains(t, postJSON(t, c, issueToken(c, access.Read), "ListWorkspaces", body), "invalid_argument")
	}
}
