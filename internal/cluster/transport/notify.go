package transport

import (
	"log/slog"

	"github.com/coreos/go-systemd/v22/daemon"
)

// NotifyServing tells systemd, if it started this process, that the node accepts connections.
func NotifyServing() {
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		slog.Warn("cannot notify systemd", "error", err)
	}
}
