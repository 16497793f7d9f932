package knownbugs

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPutReplacesAFileOfARecreatedWorkspace(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"file": "first"})
	edited := f.readHeadFile("ws", "file") + ", edited"
	_, err := f.client.Delete(t.Context(), "ws")
	require.NoError(t, err)
	f.createWorkspace("ws", map[string]string{"file": "successor"})
	expectedfailure.Run(t, "put-into-a-recreated-workspace", `^the successor's file is now "first, edited"`, func() error {
		_, err := f.client.Put(t.Context(), "ws", "file", strings.NewReader(edited), client.PutOptions{BaseGeneration: 1})
		if err == nil {
			return fmt.Errorf("the successor's file is now %q", f.readHeadFile("ws", "file"))
		} else if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
}
