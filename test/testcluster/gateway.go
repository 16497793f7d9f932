package testcluster

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
)

// IssueToken returns a token of the cluster's signing key, which only a cluster with gateways has.
func (c *Cluster) IssueToken(grant access.Grant, ttl time.Duration) string {
	c.t.Helper()
	key, err := access.LoadSigningKey(c.Gateways[0].SigningKeyFile)
	require.NoError(c.t, err)
	token, err := access.IssueToken(key, grant, access.TokenOptions{Audience: access.DefaultAudience, Expiry: time.Now().Add(ttl)})
	require.NoError(c.t, err)
	return token
}

// NewClient returns a client of a gateway or an executor that sends token. It is closed when the test ends.
func (n *Node) NewClient(token string) *client.Client {
	n.t.Helper()
	connected, err := client.NewWithOptions(client.Options{Endpoint: n.URL, Socket: n.Socket, Token: token, CAFile: n.CAFile})
	require.NoError(n.t, err)
	n.t.Cleanup(connected.Close)
	return connected
}
