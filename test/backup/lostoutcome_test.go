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
	forks := map[string]string{}
	commitToForks := func(names ...string) {
		for _, name := range names {
			forks[name] = f.commitUnacknowledged("file", &pb.CommitRequest{ToFork: name})
		}
	}
	commitToForks("stored-fork", "deleted-fork")
	f.stopSurvivor()
	keyed := f.commitUnacknowledged("keyed", &pb.CommitRequest{RequestKey: "key"})
	replayed := f.commitUnacknowledged("replayed", &pb.CommitRequest{RequestKey: "key"})
	rebased := f.commitUnacknowledged("rebased", &pb.CommitRequest{RequestKey: "rebased"})
	conditional := f.commitUnacknowledged("conditional", &pb.CommitRequest{RequireUnchanged: [][]byte{[]byte("other")}})
	partial := f.commitUnacknowledged("partial", &pb.CommitRequest{RequestKey: "partial", Paths: [][]byte{[]byte("partial")}})
	commitToForks("lost-fork", "reused-fork")
	f.DeclareLost()
	f.commitScript(f.createMount(), "echo 2 >other")

	result, err := f.executor.Commit(ctx, stored, client.CommitOptions{})
	require.NoError(t, err)
	assert.Equal(t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
	for directory, options := range map[string]client.CommitOptions{
		keyed: {RequestID: "key"}, replayed: {RequestID: "key"}, rebased: {RequestID: "rebased"},
		partial: {RequestID: "partial", Paths: []string{"partial"}}, conditional: {RequireUnchanged: []string{"other"}},
	} {
		if directory == rebased {
			_, err = f.executor.Rebase(ctx, directory, client.RebaseOptions{})
			require.ErrorIs(t, err, client.ErrHistoryLost)
		}
		_, err = f.executor.Commit(ctx, directory, options)
		require.ErrorIs(t, err, client.ErrHistoryLost, "%+v", options)
		require.NotContains(t, err.Error(), "was accepted")
	}
	assert.Equal(t, "other\nstored\n", f.runScript(f.createMount(), "ls"))
	f.Create("reused-fork", "")
	output, exitCode := f.RunCLI(f.Executors[0], "delete", "deleted-fork")
	require.Zero(t, exitCode, output)
	for name, directory := range forks {
		if name != "stored-fork" {
			for range 2 {
				_, err = f.executor.Commit(ctx, directory, client.CommitOptions{ToFork: name})
				require.ErrorIs(t, err, client.ErrNotFound, name)
			}
			_, exitCode := f.RunCLI(f.Executors[0], "cat", name, "file")
			require.NotZero(t, exitCode, name)
			name += "-2"
		}
		_, err = f.executor.Commit(ctx, directory, client.CommitOptions{ToFork: name})
		require.NoError(t, err)
		assert.Equal(t, "1\n", f.runScript(f.Mount(f.Executors[0], name, client.MountOptions{}).Path, "cat file"))
	}
}
