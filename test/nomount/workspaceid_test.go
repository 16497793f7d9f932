package nomount

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestWorkspaceIDRefusesARecreatedWorkspace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1}))
	f.create("echo first >file")
	read, err := f.reader.ReadFile(t.Context(), f.workspace, "file", io.Discard, client.ReadOptions{})
	require.NoError(t, err)
	runWithID := func(command string) string {
		return f.runScript(t.TempDir(), "echo edited | snapws "+command+" --json --workspace-id '"+read.WorkspaceID+"' 2>&1 || true")
	}
	const put, watch = "put $WS file --base-generation 1", "watch $WS --after 0 --count 1"
	for _, command := range []string{"watch $WS --after 0 --count 1 --path file", watch} {
		require.Contains(t, runWithID(command), `"workspace_id":"`+read.WorkspaceID+`"`)
	}
	require.Contains(t, runWithID(put), `"changed":true`)

	_, err = f.writer.Delete(t.Context(), f.workspace)
	require.NoError(t, err)
	f.create("echo successor >file")
	f.runScript(t.TempDir(), "echo 1 | snapws put $WS other --base-generation 1 --request-id key")
	for _, command := range []string{put, watch, "put $WS other --base-generation 9 --request-id key"} {
		require.Contains(t, runWithID(command), `"not_found"`, command)
	}
	require.Equal(t, "successor\n", f.runScript(t.TempDir(), "snapws cat $WS file"))

	_, err = f.writer.Put(t.Context(), f.workspace, "file", strings.NewReader(""), client.PutOptions{BaseGeneration: 1, WorkspaceID: "12"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}
