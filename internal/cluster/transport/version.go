package transport

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/quillfern/snapws/internal/format"
)

const (
	versionHeader = "Snapws-Protocol"
	// protocolVersion changes when nodes of two builds can no longer work together.
	protocolVersion = "1"
	// formatHeader carries the newest format version of the sender's build.
	formatHeader = "Snapws-Format"
)

// GetSupportedVersion returns the newest format version of the build that sent request.
func GetSupportedVersion(request *http.Request) format.StateVersion {
	version, _ := strconv.ParseUint(request.Header.Get(formatHeader), 10, 32) // Builds of version 1 send no header.
	return max(format.StateVersion(version), format.StateVersion1)
}

type versionSender struct{ *multiplexer }

func (s versionSender) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(versionHeader, protocolVersion)
	request.Header.Set(formatHeader, strconv.Itoa(int(format.NewestStateVersion)))
	if requestID, ok := request.Context().Value(requestIDKey{}).(string); ok {
		request.Header.Set(RequestIDHeader, requestID)
	}
	response, err := s.multiplexer.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusUpgradeRequired {
		_ = response.Body.Close()
		return nil, fmt.Errorf("%w: %s uses protocol version %q and this node uses %q; upgrade the older one",
			ErrNotConnected, request.URL.Host, response.Header.Get(versionHeader), protocolVersion)
	}
	return response, err
}

// checkVersion answers a request of another protocol version and returns false.
func checkVersion(writer http.ResponseWriter, request *http.Request) bool {
	if request.Header.Get(versionHeader) == protocolVersion {
		return true
	}
	writer.Header().Set(versionHeader, protocolVersion)
	http.Error(writer, "this node requires "+versionHeader+": "+protocolVersion, http.StatusUpgradeRequired)
	return false
}
