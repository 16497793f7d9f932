package knownbugs

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCheckpointAfterCollectionLacksTheAncestorOfALiveRebase(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, ExecutorCount: 2, StorageFlags: []string{"--retention=1s"}})
	f.createWorkspace("ws", map[string]string{"log.txt": "1\n"})
	directory := f.Mount(f.executor, "ws", client.MountOptions{Cgroup: testcluster.NewCgroup(t, 0).Path}).Path
	replaceLog := func(base uint64, content string) {
		_, err := f.client.Put(t.Context(), "ws", "log.txt", strings.NewReader(content), client.PutOptions{BaseGeneration: base})
		require.NoError(t, err)
	}
	replaceLog(1, "1\n2\n")
	_, err := f.client.Rebase(t.Context(), directory, client.RebaseOptions{Live: true})
	require.NoError(t, err)
	f.writeFile(directory, "log.txt", "1\n2\nours\n")
	replaceLog(2, "1\n2\ntheirs\n")
	testcluster.WaitUntil(t, "generation 2 and its content are collected", func() bool {
		_, listErr := f.client.ListFiles(t.Context(), "ws", "", client.ListOptions{Generation: 2})
		_, err := f.client.Collect(t.Context(), "ws")
		return err == nil && errors.Is(listErr, client.ErrNotFound)
	})
	checkpoint, err := f.client.Checkpoint(t.Context(), directory, client.CheckpointOptions{TTL: time.Hour})
	require.NoError(t, err)
	other := f.Executors[1]
	resumed := f.Mount(other, "ws", client.MountOptions{Checkpoint: checkpoint.ID})
	expectedfailure.Run(t, "resumed-mount-cannot-merge", `the common ancestor was collected`, func() error {
		_, err := other.Client.Commit(t.Context(), resumed.Path, client.CommitOptions{Merge: client.MergeUnion})
		return err
	})
}
