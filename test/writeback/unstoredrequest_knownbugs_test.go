package writeback

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRequestRecordIsMissed(t *testing.T) {
	t.Parallel()
	const bug = "request-records-are-missed"
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	t.Run("fork target after a request with conditions", func(t *testing.T) {
		w, droppingClient := newWorkspace(t, cluster, "echo 1 > input"), newClientWithoutExecutor(t, cluster)
		r := w.mount(0, "cp input output").commitWithoutReply(droppingClient, guardedJob)
		r.commitWithoutReply(droppingClient, client.CommitOptions{ToFork: w.name + "-fork"})
		expectedfailure.Run(t, bug, `^the plain commit saved`, func() error {
			_, err := r.client.Commit(t.Context(), r.Path, plain)
			if err == nil {
				return errors.New("the plain commit saved the changes to the workspace")
			}
			requireCode(t, err, client.ErrInvalidArgument)
			return nil
		})
	})
	t.Run("list of mounts after a revocation", func(t *testing.T) {
		w := newWorkspace(t, cluster, "echo 1 > input")
		r := w.mount(0, "cp input output").commitWithoutReply(newClientWithoutReplies(t, cluster), plain)
		w.change("echo 2 > input")
		r.execute("echo 3 > input").commitWithoutReply(newClientWithoutAcknowledgementReplies(t, cluster), plain)
		mounts, err := r.client.ListMounts(t.Context())
		require.NoError(t, err)
		index := slices.IndexFunc(mounts, func(mount client.Mount) bool { return mount.ID == r.ID })
		require.NotEqual(t, -1, index)
		expectedfailure.Run(t, bug, `^the mount has no problem`, func() error {
			if mounts[index].Problem == "" {
				return errors.New("the mount has no problem, although its applied commit is unreported")
			}
			return nil
		})
	})
}
