package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/durable"
)

const (
	authorityFileName   = "authority.pem"
	authorityCommonName = "snapws CA"
	authorityValidity   = 20 * 365 * 24 * time.Hour
	// backdating keeps a new certificate valid on a node whose clock is behind.
	backdating = 48 * time.Hour
)

// Authority is a cluster's certificate authority.
type Authority struct {
	directory   string
	certificate tls.Certificate
}

// CreateAuthority creates the CA of a new cluster in directory.
func CreateAuthority(directory string) (*Authority, error) {
	path := filepath.Join(directory, authorityFileName)
	if _, err := os.Lstat(path); err == nil {
		return nil, apierror.New(apierror.AlreadyExists, "%q already holds a certificate authority", directory)
	}
	if err := writeAuthority(path, strings.ToLower(rand.Text()), authorityValidity); err != nil {
		return nil, err
	}
	return LoadAuthority(directory)
}

func writeAuthority(path, clusterID string, validity time.Duration) error {
	return writeKeyPair(path, &x509.Certificate{
		Subject: pkix.Name{CommonName: authorityCommonName, Organization: []string{clusterID}},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil, validity)
}

// LoadAuthority reads the CA in directory.
func LoadAuthority(directory string) (*Authority, error) {
	path := filepath.Join(directory, authorityFileName)
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	return &Authority{directory: directory, certificate: certificate}, nil
}

// ClusterID returns the cluster's unique ID.
func (a *Authority) ClusterID() string { return getFirst(a.certificate.Leaf.Subject.Organization) }

// Issue writes a new key and certificate for subject into nodeDirectory, replacing any earlier one.
func (a *Authority) Issue(nodeDirectory string, subject Subject, validity time.Duration) error {
	if err := manifest.ValidateName("node", subject.Name); err != nil {
		return err
	}
	if err := manifest.ValidateName("zone", subject.Zone); err != nil {
		return err
	}
	if subject.Role != Storage && subject.Role != Executor {
		return apierror.New(apierror.InvalidArgument, "role %q is neither %q nor %q", subject.Role, Storage, Executor)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{
			CommonName: subject.Name, Organization: []string{a.ClusterID()},
			OrganizationalUnit: []string{string(subject.Role)}, Locality: []string{subject.Zone},
		},
		DNSNames:    []string{subject.Role.getServerName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if subject.NodeID != 0 {
		template.Subject.SerialNumber = strconv.FormatUint(subject.NodeID, 10)
	}
	if err := writeKeyPair(filepath.Join(nodeDirectory, nodeFileName), template, &a.certificate, validity); err != nil {
		return err
	}
	return a.WriteTrust(nodeDirectory)
}

// writeKeyPair writes a new key and its certificate, which is self-signed if issuer is nil.
func writeKeyPair(path string, template *x509.Certificate, issuer *tls.Certificate, validity time.Duration) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, append(encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes})...), 0o600)
}

func encodeCertificate(raw []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: raw})
}

// IssueLoopbackCertificate writes to path the key and the certificate of a TLS server on this machine. No node accepts it as an identity.
func (a *Authority) IssueLoopbackCertificate(path string, validity time.Duration) error {
	return writeKeyPair(path, &x509.Certificate{
		Subject: pkix.Name{CommonName: "localhost"}, DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}, &a.certificate, validity)
}

// GetTrustFile returns the file of the CAs in a node's identity directory.
func GetTrustFile(nodeDirectory string) string { return filepath.Join(nodeDirectory, trustFileName) }
