//go:build integration

package upgrade

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

// The release stored no digest of the changes that a fork or a replay had answered.
func TestUnreportedResultOfTheReleaseHidesNoLaterChange(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{Binary: testcluster.BuildCommit(t, format.PreviousRelease), StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy}
	cluster := testcluster.Start(t, config)
	executor := cluster.Executors[0]
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", executor.Socket)
	}}
	service := pbconnect.NewExecutorServiceClient(&http.Client{Transport: transport}, "http://executor")
	cluster.Create("ws", "")
	requests := map[string]*pb.CommitRequest{"first": {RequestKey: "key"}, "replay": {RequestKey: "key"}, "fork": {ToFork: "fork"}}
	for _, name := range []string{"first", "replay", "fork"} {
		request, directory := requests[name], cluster.Mount(executor, "ws", client.MountOptions{}).Path
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o644))
		request.Directory, request.AcknowledgementId = []byte(directory), name
		_, err := service.Commit(t.Context(), request)
		require.NoError(t, err)
	}
	cluster.Upgrade(cluster.Storage[0])
	cluster.Upgrade(executor)
	for _, name := range []string{"replay", "fork"} {
		directory := string(requests[name].GetDirectory())
		require.NoError(t, os.WriteFile(filepath.Join(directory, "after-"+name), nil, 0o644))
		_, err := executor.Client.Commit(t.Context(), directory, client.CommitOptions{})
		require.ErrorContains(t, err, "This commit saved nothing", name)
		_, err = executor.Client.Commit(t.Context(), directory, client.CommitOptions{ReplayedChanges: client.ReplayedSave})
		require.NoError(t, err, name)
		require.FileExists(t, filepath.Join(cluster.Mount(executor, "ws", client.MountOptions{}).Path, "after-"+name))
	}
}
