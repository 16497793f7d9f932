package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

const (
	certificateCheckInterval = 2 * time.Second
	// A refused node retries many times a second, and is logged once in refusalLogInterval.
	refusalLogInterval    = time.Minute
	maxLoggedRefusalCount = 4096
)

var certificateExpiry = metrics.Factory.NewGauge(prometheus.GaugeOpts{
	Name: "snapws_certificate_expiry_timestamp_seconds", Help: "When this node's certificate expires.",
})

var certificateStart = metrics.Factory.NewGauge(prometheus.GaugeOpts{
	Name: "snapws_certificate_start_timestamp_seconds", Help: "When this node's certificate became valid.",
})

// loggedRefusals maps a certificate's name to the time of its last log record.
var loggedRefusals, _ = lru.New[string, time.Time](maxLoggedRefusalCount) // The size is positive.

// monitorCertificate publishes the expiry of this node's certificate, and logs when that becomes unusable or usable.
func monitorCertificate(ctx context.Context, self *identity.Identity) {
	var loggedProblem string
	for ticks := time.Tick(certificateCheckInterval); ; {
		expiry, _ := self.GetExpiry() // Check reports the error.
		certificateExpiry.Set(float64(expiry.Unix()))
		certificateStart.Set(float64(self.GetStartTime().Unix()))
		if err := cmp.Or(self.Check(), self.CheckFiles()); err != nil && err.Error() != loggedProblem {
			loggedProblem = err.Error()
			slog.Error("this node's identity is unusable", "error", err)
		} else if err == nil && loggedProblem != "" {
			loggedProblem = ""
			slog.Info("this node's identity is usable again", "expiry", expiry)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func logRefusal(name, address string, err error) {
	if loggedTime, _ := loggedRefusals.Get(name); time.Since(loggedTime) > refusalLogInterval {
		loggedRefusals.Add(name, time.Now())
		slog.Warn("refused a node's certificate", "name", name, "address", address, "error", err)
	}
}

// logRefusedHandshake is an http.Server's ConnState. The server's own log names no certificate.
func logRefusedHandshake(connection net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	// The handshake has ended, so this returns its result.
	if refusal, ok := errors.AsType[*tls.CertificateVerificationError](connection.(*tls.Conn).Handshake()); ok { //nolint:noctx // It does not block.
		logRefusal(refusal.UnverifiedCertificates[0].Subject.CommonName, connection.RemoteAddr().String(), refusal.Err)
	}
}

// checkPeer answers a request whose certificate is not that of a node of this cluster.
func checkPeer(writer http.ResponseWriter, request *http.Request, self *identity.Identity) bool {
	leaf := request.TLS.PeerCertificates[0]
	err := self.CheckPeer(leaf)
	if err != nil {
		logRefusal(leaf.Subject.CommonName, request.RemoteAddr, err)
		WriteError(writer, request, err)
	}
	return err == nil
}
