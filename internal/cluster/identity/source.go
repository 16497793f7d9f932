package identity

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// Files are the paths of an identity's PEM files. Certificate may continue with intermediate CAs.
type Files struct{ Certificate, Key, CA string }

func getFilesIn(directory string) Files {
	nodePath := filepath.Join(directory, nodeFileName)
	return Files{Certificate: nodePath, Key: nodePath, CA: filepath.Join(directory, trustFileName)}
}

// Source names an identity: a directory that the cluster's CA wrote, or the files of another issuer.
type Source struct {
	Directory string
	Files     Files
}

// Load reads the identity, and requires it to be valid now.
func (s Source) Load() (*Identity, error) {
	identity := &Identity{Directory: s.Directory, files: s.Files}
	switch hasFiles := s.Files != (Files{}); {
	case s.Directory != "" && hasFiles:
		return nil, apierror.New(apierror.Usage, "--identity-dir excludes --cert-file, --key-file and --ca-file")
	case s.Directory != "":
		identity.files = getFilesIn(s.Directory)
	case s.Files.Certificate == "" || s.Files.Key == "" || s.Files.CA == "":
		return nil, apierror.New(apierror.Usage, "an identity needs --identity-dir, or all of --cert-file, --key-file and --ca-file")
	}
	config, err := identity.readConfig()
	if err != nil {
		return nil, err
	}
	leaf := config.Certificates[0].Leaf
	identity.Subject, identity.ClusterID = GetSubject(leaf), getFirst(leaf.Subject.Organization)
	if err := identity.Check(); err != nil {
		return nil, err
	}
	return identity, nil
}

// GetKeyDirectory returns the directory that holds the private key.
func (i *Identity) GetKeyDirectory() string { return filepath.Dir(i.files.Key) }

// CheckFiles returns why the files cannot be used as they are now. Their last usable version then stays in use.
func (i *Identity) CheckFiles() error {
	_, err := i.readConfig()
	return err
}

// Check returns why other nodes would refuse the current certificate, by this machine's clock and CAs.
func (i *Identity) Check() error {
	config, err := i.loadConfig()
	if err != nil {
		return err
	}
	leaf := config.Certificates[0].Leaf
	if subject := GetSubject(leaf); subject.Name != i.Name || subject.Role != i.Role {
		err = fmt.Errorf("names %s %q now, and a change of name needs a restart", subject.Role, subject.Name)
	} else {
		err = cmp.Or(checkValidityPeriod(leaf, time.Now()), checkProfile(leaf, i.ClusterID), verifyChain(config))
	}
	if err != nil {
		return fmt.Errorf("the certificate of %q in %q %w", i.Name, i.files.Certificate, err)
	}
	return nil
}

func checkValidityPeriod(leaf *x509.Certificate, now time.Time) error {
	format := func(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }
	if now.After(leaf.NotAfter) {
		return fmt.Errorf("expired at %s", format(leaf.NotAfter))
	} else if now.Before(leaf.NotBefore) {
		return fmt.Errorf("is not valid before %s, by this machine's clock", format(leaf.NotBefore))
	}
	return nil
}

// CheckPeer returns an error unless a verified certificate is that of a node of this cluster. A trusted CA may also serve other systems.
func (i *Identity) CheckPeer(leaf *x509.Certificate) error {
	if err := checkProfile(leaf, i.ClusterID); err != nil {
		return apierror.New(apierror.PermissionDenied, "the certificate of %q %w", leaf.Subject.CommonName, err)
	}
	return nil
}

func checkProfile(leaf *x509.Certificate, clusterID string) error {
	subject := GetSubject(leaf)
	switch organization := getFirst(leaf.Subject.Organization); {
	case organization == "":
		return errors.New("needs the cluster's ID as its organization (O)")
	case organization != clusterID:
		return fmt.Errorf("has the organization (O) %q, and this cluster's ID is %q", organization, clusterID)
	case subject.Role != Executor && subject.Role != Storage:
		return fmt.Errorf("has the organizational unit (OU) %q, which must be %q or %q", subject.Role, Executor, Storage)
	}
	if err := cmp.Or(manifest.ValidateName("node", subject.Name), manifest.ValidateName("zone", subject.Zone)); err != nil {
		return fmt.Errorf("needs the node's name as its common name (CN), and its zone as its locality (L): %w", err)
	}
	return nil
}

// verifyChain verifies a node's own certificate as its clients and its servers do.
func verifyChain(config *tls.Config) error {
	own := config.Certificates[0]
	options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool(), DNSName: GetSubject(own.Leaf).Role.getServerName()}
	for _, raw := range own.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(raw)
		if err != nil {
			return fmt.Errorf("has a malformed intermediate CA: %w", err)
		}
		options.Intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := own.Leaf.Verify(options); err != nil {
			return fmt.Errorf("needs a trusted CA, the DNS name %s, and the usages clientAuth and serverAuth: %w", options.DNSName, err)
		}
	}
	return nil
}
