package executor

import (
	"fmt"
	"net/http"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/identitymonitor"
)

// IdentityPath is served on the executor's socket. It answers 503, with the cause, while the identity is invalid or duplicated.
const IdentityPath = "/identity"

// computeInstance identifies the executor by its data directory, whose lock admits one process at a time.
func computeInstance(dataDirectory string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dataDirectory, &stat); err != nil {
		return "", fmt.Errorf("identify the data directory %q: %w", dataDirectory, err)
	}
	return identitymonitor.ComputeInstance(stat.Dev, stat.Ino)
}

func (s *service) addIdentityPath(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != IdentityPath {
			next.ServeHTTP(writer, request)
		} else if err := s.CheckIdentity(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
}
