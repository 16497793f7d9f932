package knownbugs

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRerunThatReplaysAKeyedCommitFails(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.Create("ws", "")
	other := f.mountWorkspace("ws")
	executionCount := 0
	work := func(ctx context.Context, mount client.Mount) error {
		executionCount++
		f.writeFile(mount.Path, "progress", fmt.Sprint(executionCount))
		_, err := f.client.Commit(ctx, mount.Path, client.CommitOptions{Paths: []string{"progress"}, RequestID: "step-1"})
		require.NoError(t, err)
		if executionCount == 1 {
			f.writeFile(other, "result", "theirs")
			f.commitMount(other)
		}
		f.writeFile(mount.Path, "result", "ours")
		return nil
	}
	expectedfailure.Run(t, "replay-refuses-new-work", `request ID "step-1"`, func() error {
		_, err := f.client.Run(t.Context(), "ws", client.RunOptions{ScratchDirectory: f.NewDirectory(), Retries: 1}, work)
		return err
	})
}
