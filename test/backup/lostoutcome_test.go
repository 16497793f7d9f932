package backup_test

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

// commitUnacknowledged commits the new file name from a new mount, which it returns, and does not acknowledge the result.
func (f *lostCommitFixture) commitUnacknowledged(name string, request *pb.CommitRequest) string {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", f.Executors[0].Socket)
	}}
	directory := f.createMount()
	f.runScript(directory, "echo 1 >"+name)
	request.Directory, request.AcknowledgementId = []byte(directory), "never acknowledged"
	_, err := pbconnect.NewExecutorServiceClient(&http.Client{Transport: transport}, "http://executor").Commit(f.t.Context(), request)
	require.NoError(f.t, err)
	return directory
}

func TestRepeatDoesNotReportALostOutcome(t *testing.T) {
	t.Parallel()
	f, ctx := newLostCommitFixture(t, testcluster.Config{}), t.Context()
	stored := f.commitUnacknowledged("stored", &pb.CommitRequest{})
	storedFork := f.commitUnacknowledged("file", &pb.CommitRequest{ToFork: "stored-fork"})
	f.stopSurvivor()
	keyed := f.commitUnacknowledged("keyed", &pb.CommitRequest{RequestKey: "key"})
	replayed := f.commitUnacknowledged("replayed", &pb.CommitRequest{RequestKey: "key"})
	rebased := f.commitUnacknowledged("rebased", &pb.CommitRequest{RequestKey: "rebased"})
	conditional := f.commitUnacknowledged("conditional", &pb.CommitRequest{RequireUnchanged: [][]byte{[]byte("other")}})
	partial := f.commitUnacknowledged("partial", &pb.CommitRequest{RequestKey: "partial", Paths: [][]byte{[]byte("partial")}})
	lostFork := f.commitUnacknowledged("file", &pb.CommitRequest{ToFork: "lost-fork"})
	f.DeclareLost()
	f.commitScript(f.createMount(), "echo 2 >other")

	result, err := f.executor.Commit(ctx, stored, client.CommitOptions{})
	require.NoError(t, err)
	assert.Equal(t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
	_, err = f.executor.Commit(ctx, keyed, client.CommitOptions{RequestID: "key"})
	require.ErrorIs(t, err, client.ErrBaseExpired)
	_, err = f.executor.Commit(ctx, partial, client.CommitOptions{RequestID: "partial", Paths: []string{"partial"}})
	require.ErrorIs(t, err, client.ErrBaseExpired)
	_, err = f.executor.Commit(ctx, replayed, client.CommitOptions{RequestID: "key"})
	require.ErrorContains(t, err, "may repeat that work")
	f.rebaseMount(conditional, client.RebaseOptions{Ours: []string{"conditional"}})
	_, err = f.executor.Commit(ctx, conditional, client.CommitOptions{RequireUnchanged: []string{"other"}})
	require.ErrorIs(t, err, client.ErrConflict)
	f.rebaseMount(rebased, client.RebaseOptions{Ours: []string{"rebased"}})
	_, err = f.executor.Commit(ctx, rebased, client.CommitOptions{RequestID: "rebased"})
	require.NoError(t, err)
	assert.Equal(t, "other\nrebased\nstored\n", f.runScript(f.createMount(), "ls"))
	for name, directory := range map[string]string{"stored-fork": storedFork, "lost-fork": lostFork} {
		_, err = f.executor.Commit(ctx, directory, client.CommitOptions{ToFork: name})
		require.NoError(t, err)
		assert.Equal(t, "1\n", f.runScript(f.Mount(f.Executors[0], name, client.MountOptions{}).Path, "cat file"))
	}
}
