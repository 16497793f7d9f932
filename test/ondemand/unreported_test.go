//go:build integration

package ondemand

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

func TestRepeatAfterAReadFailureReportsTheAppliedCommit(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", f.executor.Socket)
		}}
		service := pbconnect.NewExecutorServiceClient(&http.Client{Transport: transport}, "http://executor")
		unchanged, changed := f.mountIncomplete(), f.mountIncomplete()
		for _, mount := range []client.Mount{unchanged, changed} {
			require.NoError(f, os.WriteFile(filepath.Join(mount.Path, mount.ID), nil, 0o644))
			_, err := service.Commit(f.Context(), &pb.CommitRequest{Directory: []byte(mount.Path), AcknowledgementId: "never acknowledged"})
			require.NoError(f, err)
		}
		require.NoError(f, os.WriteFile(filepath.Join(changed.Path, "later"), nil, 0o644))
		require.True(f, f.executor.KillDeviceServer())

		result, err := f.executor.Client.Commit(f.Context(), unchanged.Path, client.CommitOptions{})
		require.NoError(f, err)
		require.Equal(f, []any{uint64(2), true}, []any{result.Generation, result.Changed})
		_, err = f.executor.Client.Commit(f.Context(), changed.Path, client.CommitOptions{})
		require.ErrorIs(f, err, client.ErrBaseReadFailed)
	})
}
