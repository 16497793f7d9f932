//go:build integration

package knownbugs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestOnlyCopyOfACheckpointIsSupersededAfterAnUpgrade(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, Binary: testcluster.BuildCommit(t, format.IntermediateRelease)})
	f.Create("ws", "")
	directory := f.mountWorkspace("ws")
	f.writeFile(directory, "draft", "1")
	_, exitCode := f.RunCLI(f.executor, "checkpoint", directory)
	require.Zero(t, exitCode)
	require.NoError(t, os.Rename(filepath.Join(directory, "draft"), filepath.Join(directory, "final")))
	f.commitMount(directory)
	f.Upgrade(f.Storage[0])
	f.Upgrade(f.executor)
	f.writeFile(directory, "later", "1")
	expectedfailure.Run(t, "only-copy-is-superseded-after-an-upgrade", `^superseded: `, func() (err error) {
		testcluster.WaitUntil(t, "the commit gets its verdict", func() bool {
			_, err = f.client.Commit(t.Context(), directory, client.CommitOptions{})
			return err == nil || client.GetCode(err) == client.ErrSuperseded
		})
		if err != nil {
			return fmt.Errorf("%w: %w", client.GetCode(err), err)
		}
		return nil
	})
}
