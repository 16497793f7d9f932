//go:build integration

package e2e

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/workload"
)

// Random edits rarely write to a linked file after a rebase or a resume, so this sequence is fixed.
func TestLinkedFileMatchesModelAfterARebaseAndAResume(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend, ExecutorCount: 1})
		executor := &workload.Executor{Name: cluster.Executors[0].Name, Client: cluster.Executors[0].Client}
		for _, kind := range []history.Kind{history.Rebase, history.Resume} {
			t.Run(string(kind), func(t *testing.T) {
				record, workspace := history.New(), string(kind)
				record.AddWorkspace(workspace, tree.Listing{})
				cluster.Create(workspace, cluster.NewDirectory())
				driver := &workload.Driver{
					History: record, Executor: executor, Peers: []*workload.Executor{executor}, Random: rand.New(rand.NewPCG(1, 0)),
					NewPath: cluster.NewPath, CallTimeouts: []time.Duration{testcluster.WaitTimeout},
				}
				session, other := driver.OpenSession(t.Context(), workspace, client.MountOptions{}), driver.OpenSession(t.Context(), workspace, client.MountOptions{})
				require.NotNil(t, session)
				require.NotNil(t, other)
				require.True(t, other.ApplyEdit(workload.Edit{Description: "mkdir d", Apply: func(root string) error {
					return os.Mkdir(filepath.Join(root, "d"), 0o755)
				}}))
				outcome, _ := other.Commit(t.Context(), client.CommitOptions{})
				require.Equal(t, history.Succeeded, outcome)
				other.Close(t.Context())

				require.True(t, session.ApplyEdit(workload.Edit{Description: "link a b", Apply: func(root string) error {
					path := filepath.Join(root, "a")
					return errors.Join(os.WriteFile(path, []byte("content"), 0o644), os.Link(path, filepath.Join(root, "b")), tree.SetModifiedTime(path, time.Unix(1e9, 0)))
				}}))
				if kind == history.Rebase {
					require.True(t, session.Rebase(t.Context(), client.MergeUnion))
				}
				for attempt := 0; record.CountOutcomes()[string(kind)+" succeeded"] == 0; attempt++ {
					require.Less(t, attempt, 100, "%v", record.CountOutcomes())
					require.True(t, session.MigrateSometimes(t.Context()))
				}
				var sizes []int64
				require.True(t, session.ApplyEdit(workload.Edit{Description: "truncate a", Apply: func(root string) error {
					path := filepath.Join(root, "a")
					require.NoError(t, os.Truncate(path, 1))
					info, err := os.Stat(filepath.Join(root, "b"))
					require.NoError(t, err)
					sizes = append(sizes, info.Size())
					return tree.SetModifiedTime(path, time.Unix(1e9+1, 0))
				}}))
				session.CheckContent()
				session.Close(t.Context())
				require.NoError(t, record.Check())
				expectedSize := int64(len("content"))
				if backend == "overlay" {
					expectedSize = 1
				}
				require.Equal(t, []int64{expectedSize, expectedSize}, sizes, "the size of b in the reference and in the mount")
			})
		}
	})
}
