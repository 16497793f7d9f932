package knownbugs

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCreateFromAnotherDirectoryIsReplayed(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	first, second := f.NewDirectory(), f.NewDirectory()
	f.writeFile(second, "file", "content")
	_, err := f.client.Create(t.Context(), "ws", client.CreateOptions{From: first, RequestID: "key"})
	require.NoError(t, err)
	expectedfailure.Run(t, "reused-request-id-is-not-refused", `^create from another directory succeeded with replayed=true`, func() error {
		result, err := f.client.Create(t.Context(), "ws", client.CreateOptions{From: second, RequestID: "key"})
		if err == nil {
			return fmt.Errorf("create from another directory succeeded with replayed=%t", result.Replayed)
		} else if errors.Is(err, client.ErrInvalidArgument) {
			return nil
		}
		return err
	})
}
