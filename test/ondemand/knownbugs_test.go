package ondemand

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestPausedDeviceServerStallsACompleteMount(t *testing.T) {
	const mountTimeout = 6 * time.Second
	// With the default buffer it takes several hundred megabytes.
	withSmallSocketBuffer := replacement{
		"internal/executor/device/client.go", "session := newSession(c,", "_ = socket.SetWriteBuffer(1); session := newSession(c,",
	}
	forEachAttachment(t, []replacement{withoutBackgroundDownloads, withSmallSocketBuffer}, nil, func(f *fixture) {
		f.mountIncomplete()
		serverID := f.executor.FindDeviceServer()
		require.Positive(f, serverID)
		require.NoError(f, syscall.Kill(serverID, syscall.SIGSTOP))
		defer func() { require.NoError(f, syscall.Kill(serverID, syscall.SIGCONT)) }()
		expectedfailure.Run(f, "paused-device-server-stalls-mounts", `^the mount waited`, func() error {
			ctx, cancel := context.WithTimeout(f.Context(), mountTimeout)
			defer cancel()
			start := time.Now()
			_, err := f.executor.Client.Mount(ctx, workspace, f.NewPath(), client.MountOptions{})
			if err != nil && time.Since(start) > mountTimeout/2 {
				return errors.New("the mount waited until its timeout")
			}
			return err
		})
	})
}
