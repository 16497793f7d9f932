package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
)

// sessionCacheLength bounds the servers with which a node can resume a TLS session. An entry takes about 2 kB.
const sessionCacheLength = 512

// credentials is one version of a node's files, parsed. The sessions belong to it, so a rotated certificate is presented
// at the next connection. On resumption, crypto/tls checks the peer's chain again for expiry and against the current CAs.
type credentials struct {
	certificatePEM, trustPEM []byte
	config                   *tls.Config
}

// loadConfig returns the last usable version of the files, because an issuer may replace them one at a time. The caller must not modify the result.
func (i *Identity) loadConfig() (*tls.Config, error) {
	config, err := i.readConfig()
	if loaded := i.loaded.Load(); err != nil && loaded != nil {
		return loaded.config, nil
	}
	return config, err
}

// readConfig reads the files, and parses them if they changed.
func (i *Identity) readConfig() (*tls.Config, error) {
	certificatePEM, certificateErr := os.ReadFile(i.files.Certificate)
	trustPEM, trustErr := os.ReadFile(i.files.CA)
	keyPEM, keyErr := certificatePEM, error(nil)
	if i.files.Key != i.files.Certificate {
		keyPEM, keyErr = os.ReadFile(i.files.Key)
	}
	if err := errors.Join(certificateErr, keyErr, trustErr); err != nil {
		return nil, fmt.Errorf("read the node identity: %w", err)
	}
	if loaded := i.loaded.Load(); loaded != nil && bytes.Equal(loaded.certificatePEM, certificatePEM) && bytes.Equal(loaded.trustPEM, trustPEM) {
		return loaded.config, nil
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse the certificate %q with the key %q: %w", i.files.Certificate, i.files.Key, err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(trustPEM) {
		return nil, fmt.Errorf("%q has no certificate", i.files.CA)
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		RootCAs: roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		NextProtos: []string{ProtocolHTTP2, protocolHTTP1}, ClientSessionCache: tls.NewLRUClientSessionCache(sessionCacheLength),
		// Full records from the start: bulk streams are short and run inside a data center.
		DynamicRecordSizingDisabled: true,
	}
	i.loaded.Store(&credentials{certificatePEM, trustPEM, config})
	return config, nil
}

// The ALPN names of the protocols that a server offers.
const (
	ProtocolHTTP2 = "h2"
	protocolHTTP1 = "http/1.1"
)

// NewServerConfig returns a configuration that accepts only clients of this cluster.
func (i *Identity) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return i.loadConfig() },
	}
}

// NewClientConfig returns the configuration for one HTTP/1.1 connection to a server of this cluster that has serverRole.
// With an address, the connection resumes the latest session with that address.
func (i *Identity) NewClientConfig(serverRole Role, address string) (*tls.Config, error) {
	config, err := i.loadConfig()
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	config.ServerName, config.NextProtos = serverRole.getServerName(), nil
	config.ClientSessionCache, config.SessionTicketsDisabled = addressSessionCache{config.ClientSessionCache, address}, address == ""
	return config, nil
}

// addressSessionCache adds the address to the key, which is the server name and so the same for all servers of a role.
type addressSessionCache struct {
	sessions tls.ClientSessionCache
	address  string
}

func (c addressSessionCache) Get(serverName string) (*tls.ClientSessionState, bool) {
	return c.sessions.Get(serverName + "@" + c.address)
}

func (c addressSessionCache) Put(serverName string, session *tls.ClientSessionState) {
	c.sessions.Put(serverName+"@"+c.address, session)
}
