package writeback

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPlainCommitLacksALongUnstoredMessage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	w, message := newWorkspace(t, cluster, "echo 1 > input"), strings.Repeat("m", 1025)
	r := w.mount(0, "cp input output")
	_, err := newClientWithoutExecutor(t, cluster).Commit(t.Context(), r.Path, client.CommitOptions{Message: message})
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	r.commit(plain)
	expectedfailure.Run(t, "lost-call-leaves-no-record", `^the message has 0 bytes`, func() error {
		if saved := w.readLog()[0].Message; saved != message {
			return fmt.Errorf("the message has %d bytes, expected %d", len(saved), len(message))
		}
		return nil
	})
}
