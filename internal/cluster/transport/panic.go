package transport

import (
	"log/slog"
	"net/http"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/platform/metrics"
)

// PanicMessage is the message of the log record that reports a handler's panic.
const PanicMessage = "request handler panicked"

var panicCount = metrics.Factory.NewCounter(prometheus.CounterOpts{Name: "snapws_handler_panics_total", Help: "Requests whose handler panicked."})

func reportPanic(value any, path, requestID string) {
	panicCount.Inc()
	slog.Error(PanicMessage, "path", path, "request_id", requestID, "panic", value, "stack", string(debug.Stack()))
}

// reportPanics logs and counts a panic of next, and aborts the response. It sends no error, because the
// request may have been applied: a client treats a missing reply as an unknown outcome, and an error as final (I5).
func reportPanics(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer func() {
			value := recover()
			if value == nil {
				return
			}
			if value != any(http.ErrAbortHandler) {
				reportPanic(value, request.URL.Path, request.Header.Get(RequestIDHeader))
			}
			panic(http.ErrAbortHandler)
		}()
		next.ServeHTTP(writer, request)
	})
}
