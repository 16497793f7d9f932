package transport

import (
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/platform/tracing"
)

const (
	versionHeader = "Snapws-Protocol"
	// protocolVersion changes when nodes of two builds can no longer work together.
	protocolVersion = "1"
	// formatHeader carries the newest format version of the sender's build.
	formatHeader = "Snapws-Format"
)

var oldSenderWarnings = rate.Sometimes{Interval: 10 * time.Second}

// GetSupportedVersion returns the newest format version of the build that sent request.
func GetSupportedVersion(request *http.Request) format.StateVersion {
	version, _ := strconv.ParseUint(request.Header.Get(formatHeader), 10, 32) // Builds of version 1 send no header.
	return format.StateVersion(version)
}

type versionSender struct{ *multiplexer }

func (s versionSender) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(versionHeader, protocolVersion)
	request.Header.Set(formatHeader, strconv.Itoa(int(format.NewestStateVersion)))
	if requestID, ok := request.Context().Value(requestIDKey{}).(string); ok {
		request.Header.Set(RequestIDHeader, requestID)
	}
	if cell, ok := request.Context().Value(cellKey{}).(int); ok {
		request.Header.Set(cellHeader, strconv.Itoa(cell))
	}
	tracing.InjectHeader(request.Context(), request.Header)
	response, err := s.multiplexer.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusUpgradeRequired {
		_ = response.Body.Close()
		return nil, fmt.Errorf("%w: %s uses protocol version %q and this node uses %q; upgrade the older one",
			ErrNotConnected, request.URL.Host, response.Header.Get(versionHeader), protocolVersion)
	}
	return response, err
}

// checkVersion answers a request of another protocol version, or of a release before format.IntermediateRelease, and returns false.
func checkVersion(writer http.ResponseWriter, request *http.Request) bool {
	required := protocolVersion
	if request.Header.Get(versionHeader) == protocolVersion {
		if GetSupportedVersion(request) >= format.OldestStateVersion {
			return true
		}
		required += " of release " + format.IntermediateRelease + " or later" // The sender's error quotes the header.
		oldSenderWarnings.Do(func() {
			slog.Warn("refusing a node that is too old; a rolling upgrade goes through release "+format.IntermediateRelease, "address", request.RemoteAddr)
		})
	}
	writer.Header().Set(versionHeader, required)
	http.Error(writer, "this node requires "+versionHeader+": "+required, http.StatusUpgradeRequired)
	return false
}
