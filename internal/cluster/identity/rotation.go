package identity

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/durable"
)

// alternateFileName holds a second CA that nodes trust during a rotation:
// first the next one, and then, once the two have been exchanged, the previous one.
const alternateFileName = "authority-alternate.pem"

// ReadCertificate returns the holder and the expiry of the certificate in nodeDirectory, also if it has expired.
func ReadCertificate(nodeDirectory string) (Subject, time.Time, error) {
	config, err := (&Identity{files: getFilesIn(nodeDirectory)}).loadConfig()
	if err != nil {
		return Subject{}, time.Time{}, err
	}
	leaf := config.Certificates[0].Leaf
	return GetSubject(leaf), leaf.NotAfter, nil
}

func (a *Authority) getAlternatePath() string { return filepath.Join(a.directory, alternateFileName) }

// loadAlternate returns nil outside a rotation.
func (a *Authority) loadAlternate() (alternate *tls.Certificate, isNext bool, err error) {
	certificate, err := tls.LoadX509KeyPair(a.getAlternatePath(), a.getAlternatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return &certificate, certificate.Leaf.NotAfter.After(a.certificate.Leaf.NotAfter), nil
}

// WriteTrust writes the CAs that the node in nodeDirectory trusts.
func (a *Authority) WriteTrust(nodeDirectory string) error {
	bundle := encodeCertificate(a.certificate.Leaf.Raw)
	if alternate, _, err := a.loadAlternate(); err != nil {
		return err
	} else if alternate != nil {
		bundle = append(bundle, encodeCertificate(alternate.Leaf.Raw)...)
	}
	return durable.WriteFile(filepath.Join(nodeDirectory, trustFileName), bundle, 0o644)
}

// TrustNext is the first step of a rotation: it creates the next CA, which WriteTrust then includes. Each step can be repeated.
func (a *Authority) TrustNext() error {
	alternate, isNext, err := a.loadAlternate()
	switch {
	case err != nil || isNext:
		return err
	case alternate != nil:
		return apierror.New(apierror.InvalidArgument, "the previous CA is still trusted: retire it first")
	}
	// The later expiry is what marks a CA as the next one, whatever the clock did.
	validity := max(authorityValidity, time.Until(a.certificate.Leaf.NotAfter)) + time.Minute
	return writeAuthority(a.getAlternatePath(), a.ClusterID(), validity)
}

// SignWithNext is the second step: Issue then signs with the next CA, and the previous one stays trusted.
func (a *Authority) SignWithNext() error {
	alternate, isNext, err := a.loadAlternate()
	switch {
	case err != nil || alternate != nil && !isNext:
		return err
	case alternate == nil:
		return apierror.New(apierror.InvalidArgument, "there is no next CA: trust one first")
	}
	if err := unix.Renameat2(unix.AT_FDCWD, a.getAlternatePath(), unix.AT_FDCWD, filepath.Join(a.directory, authorityFileName), unix.RENAME_EXCHANGE); err != nil {
		return err
	}
	a.certificate = *alternate
	return nil
}

// RetirePrevious is the last step: it deletes the previous CA, which WriteTrust then omits.
func (a *Authority) RetirePrevious() error {
	alternate, isNext, err := a.loadAlternate()
	switch {
	case err != nil || alternate == nil:
		return err
	case isNext:
		return apierror.New(apierror.InvalidArgument, "certificates are still signed by the current CA: sign with the next one first")
	}
	return os.Remove(a.getAlternatePath())
}
