package writeback

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// A cancelingReader reads one byte, and then calls cancel.
type cancelingReader struct {
	io.ReadSeeker
	cancel func()
}

func (r cancelingReader) Read(buffer []byte) (int, error) {
	defer r.cancel()
	return r.ReadSeeker.Read(buffer[:1])
}

func TestRepeatOfACanceledPutLacksItsFirstBytes(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}), "")
	content, options := strings.NewReader("content"), client.PutOptions{BaseGeneration: 1}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := w.getClient(0).Put(ctx, w.name, "file", cancelingReader{content, func() { cancel(); <-t.Context().Done() }}, options)
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = w.getClient(0).Put(t.Context(), w.name, "file", content, options)
	require.NoError(t, err)
	expectedfailure.Run(t, "repeat-of-a-canceled-put-is-truncated", `^the head has "ontent"$`, func() error {
		if saved := w.readHead()["file"]; saved != "content" {
			return fmt.Errorf("the head has %q", saved)
		}
		return nil
	})
}

func TestSecondLostCallHidesAnAppliedCommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, parent, step := newWorkspace(t, cluster, ""), cluster.NewDirectory(), client.CommitOptions{Message: "step"}
	mount, err := w.getClient(0).Mount(t.Context(), w.name, filepath.Join(parent, "mount"), client.MountOptions{})
	require.NoError(t, err)
	r := (&run{Mount: mount, t: t, client: w.getClient(0)}).execute("echo 1 > a")
	r.commitWithoutReply(newClientWithoutReplies(t, cluster), step).commitWithoutReply(newClientWithoutExecutor(t, cluster), step)
	_, err = r.client.GetStatus(t.Context(), r.Path)
	require.NoError(t, err)
	renamed := cluster.NewPath()
	require.NoError(t, os.Rename(parent, renamed))
	defer func() { require.NoError(t, os.Rename(renamed, parent)) }()
	expectedfailure.Run(t, "second-lost-call-hides-a-result", `^the earlier commit was accepted as generation 2`, func() error {
		_, err := r.client.Commit(t.Context(), r.Path, step)
		return err
	})
}
