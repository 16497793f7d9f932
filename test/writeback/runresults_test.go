package writeback

import (
	"context"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/holdlock"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunResults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: "copy"})

	t.Run("a run that is canceled during its commit is replayed only for another mount's commit", func(t *testing.T) {
		for _, isKeyTaken := range []bool{false, true} {
			w := newWorkspace(t, cluster, "")
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var firstReply sync.Once
			proxied := newProxiedClient(t, cluster, func(response *http.Response) (err error) {
				if path.Base(response.Request.URL.Path) == "Commit" {
					firstReply.Do(func() { cancel(); err = http.ErrAbortHandler })
				}
				return err
			})
			options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Commit: client.CommitOptions{RequestID: "job"}}
			result, err := proxied.Run(ctx, w.name, options, func(_ context.Context, mount client.Mount) error {
				if isKeyTaken {
					w.mount(0, "echo other > a").commit(options.Commit)
					return nil
				}
				return os.WriteFile(filepath.Join(mount.Path, "a"), nil, 0o644)
			})
			if err != nil { // On a stalled machine the clean-up ends first, and the kept mount has the result.
				require.ErrorIs(t, err, client.ErrOutcomeUnknown)
				commit := (&run{Mount: client.Mount{Path: result.KeptPath}, t: t, client: w.getClient(0)}).commit(plain)
				result.Generation, result.Changed, result.Replayed = commit.Generation, commit.Changed, commit.Replayed
			}
			assert.Equal(t, []any{uint64(2), true, isKeyTaken}, []any{result.Generation, result.Changed, result.Replayed})
			assert.Equal(t, "job", w.readLog()[0].RequestID)
		}
	})

	t.Run("a held mount outlasts its TTL without renewals", func(t *testing.T) {
		w, directory := newWorkspace(t, cluster, ""), cluster.NewPath()
		release, err := holdlock.Acquire(directory)
		require.NoError(t, err)
		held, err := w.getClient(0).Mount(t.Context(), w.name, directory, client.MountOptions{TTL: time.Millisecond})
		require.NoError(t, err)
		abandoned := w.mountWith(0, client.MountOptions{TTL: time.Second})
		testcluster.WaitUntil(t, "the abandoned mount has expired", func() bool {
			return !slices.ContainsFunc(w.listMounts(), func(mount client.Mount) bool { return mount.ID == abandoned.ID })
		})
		mounts := w.listMounts()
		require.Len(t, mounts, 1)
		require.Equal(t, []string{held.ID, ""}, []string{mounts[0].ID, mounts[0].Problem})
		release()
		w.waitUntilUnmounted()
	})
}
