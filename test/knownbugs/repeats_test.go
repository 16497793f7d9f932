//go:build integration

package knownbugs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRerunRepeatsACommitOfItsCommand(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"ledger": "", "state": "first"})
	options := client.RunOptions{Retries: 1, ScratchDirectory: f.NewDirectory()}
	expectedfailure.Run(t, "rerun-repeats-a-commit-of-its-command", `^the ledger has 2 refunds`, func() error {
		_, err := f.client.Run(t.Context(), "ws", options, func(_ context.Context, mount client.Mount) error {
			testcluster.RunTool(t, "sh", "-ec", `echo refund >> "$0/ledger"`, mount.Path)
			f.commitMount(mount.Path)
			if f.writeFile(mount.Path, "state", "own"); mount.Generation == 1 {
				f.commitFile("state", "other")
			}
			return nil
		})
		if !errors.Is(err, client.ErrConflict) {
			require.NoError(t, err)
		}
		if refundCount := strings.Count(f.readHeadFile("ws", "ledger"), "refund"); refundCount != 1 {
			return fmt.Errorf("the ledger has %d refunds", refundCount)
		}
		return nil
	})
}

func TestPutOfANewWrapperAroundAConsumedReaderIsTruncated(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"file": "first"})
	f.commitFile("file", "second")
	content := strings.NewReader("third")
	putFile := func(base uint64) error {
		_, err := f.client.Put(t.Context(), "ws", "file", io.LimitReader(content, 100), testcluster.GetPutOptions(t, f.client, "ws", base))
		return err
	}
	require.ErrorIs(t, putFile(1), client.ErrConflict)
	expectedfailure.Run(t, "repeated-put-saves-an-empty-file", `^the repeat saved ""`, func() error {
		if err := putFile(2); err != nil {
			require.ErrorIs(t, err, client.ErrInvalidArgument)
		} else if saved := f.readHeadFile("ws", "file"); saved != "third" {
			return fmt.Errorf("the repeat saved %q", saved)
		}
		return nil
	})
}
