package devcluster

import (
	"path/filepath"
	"slices"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/admin/provision"
	"github.com/quillfern/snapws/internal/cluster/identity"
)

// Gateway is the Node.Role of a gateway, whose certificate has the role of an executor.
const Gateway identity.Role = "gateway"

const maxGatewayCount = 99

// The signing key is with the CA's key, which is hidden from runs.
func getSigningKeyFile(clusterDirectory string) string {
	return filepath.Join(clusterDirectory, authorityDirectoryName, "token-signing-key.pem")
}

// GetKeySetFile returns the JWKS of the gateways of the cluster in clusterDirectory.
func GetKeySetFile(clusterDirectory string) string {
	return filepath.Join(clusterDirectory, authorityDirectoryName, "jwks.json")
}

func (n *Node) getServerCertificateFile() string {
	return filepath.Join(n.IdentityDirectory, "server.pem")
}

func (n *Node) configureGateway(clusterDirectory string) {
	n.URL, n.CAFile, n.SigningKeyFile = "https://"+n.Address, identity.GetTrustFile(n.IdentityDirectory), getSigningKeyFile(clusterDirectory)
	n.Argv = slices.Concat(n.Argv, []string{
		"--tls-cert-file", n.getServerCertificateFile(), "--tls-key-file", n.getServerCertificateFile(), "--jwks-file", GetKeySetFile(clusterDirectory),
	})
}

// provisionGateways creates the signing key, and each gateway's identity and server certificate.
func (c *Cluster) provisionGateways(authority *provision.Authority) error {
	gateways := c.GetNodes(Gateway)
	if len(gateways) == 0 {
		return nil
	}
	if _, err := access.CreateSigningKey(getSigningKeyFile(c.Directory), GetKeySetFile(c.Directory)); err != nil {
		return err
	}
	return forEachNode(gateways, func(node *Node) error {
		subject := identity.Subject{Name: node.Name, Role: identity.Executor, Zone: node.Zone}
		if err := authority.IssueIdentity(node.IdentityDirectory, subject, certificateValidity); err != nil {
			return err
		}
		return authority.IssueLoopbackCertificate(node.getServerCertificateFile(), certificateValidity)
	})
}
