package gateway

import (
	"bytes"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
)

const certificateCheckInterval = time.Second

// certificateFiles serves the last usable version of a certificate and its key, because an issuer may replace them one at a time.
type certificateFiles struct {
	certificatePath, keyPath string

	mutex     sync.Mutex
	checkTime time.Time
	// certificatePEM and keyPEM are the last contents that were parsed, whether or not they were usable.
	certificatePEM, keyPEM []byte
	certificate            *tls.Certificate
}

func openCertificateFiles(certificatePath, keyPath string) (*certificateFiles, error) {
	if certificatePath == "" || keyPath == "" {
		return nil, apierror.New(apierror.Usage, "--tls-cert-file and --tls-key-file are required")
	}
	f := &certificateFiles{certificatePath: certificatePath, keyPath: keyPath}
	if err := f.load(); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "read the TLS certificate %q with the key %q: %w", certificatePath, keyPath, err)
	}
	return f, nil
}

func (f *certificateFiles) load() error {
	certificatePEM, certificateErr := os.ReadFile(f.certificatePath)
	keyPEM, keyErr := os.ReadFile(f.keyPath)
	isUnchanged := f.certificate != nil && bytes.Equal(certificatePEM, f.certificatePEM) && bytes.Equal(keyPEM, f.keyPEM)
	if err := errors.Join(certificateErr, keyErr); err != nil || isUnchanged {
		return err
	}
	f.certificatePEM, f.keyPEM = certificatePEM, keyPEM
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err == nil {
		f.certificate = &certificate
	}
	return err
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.checkTime) >= certificateCheckInterval {
		f.checkTime = time.Now()
		if err := f.load(); err != nil {
			slog.Warn("cannot read the TLS certificate again, and the previous one stays in use", "path", f.certificatePath, "error", err)
		}
	}
	return f.certificate, nil
}
