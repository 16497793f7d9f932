package nomount

import (
	"cmp"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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
	const put, watch = "put --accept-pipe $WS file --base-generation $(with_id 1)", "watch $WS --after 0 --count 1"
	for _, command := range []string{"watch $WS --after 0 --count 1 --path file", watch} {
		require.Contains(t, runWithID(command), `"workspace_id":"`+read.WorkspaceID+`"`)
	}
	require.Contains(t, runWithID(put), `"changed":true`)

	_, err = f.writer.Delete(t.Context(), f.workspace)
	require.NoError(t, err)
	f.create("echo successor >file")
	f.runScript(t.TempDir(), "echo 1 | snapws put --accept-pipe $WS other --base-generation $(with_id 1) --request-id key")
	for _, command := range []string{put, watch, "put --accept-pipe $WS other --base-generation 9 --request-id key --generation-id " + read.GenerationID} {
		require.Contains(t, runWithID(command), `"not_found"`, command)
	}
	require.Equal(t, "successor\n", f.runScript(t.TempDir(), "snapws cat $WS file"))

	_, err = f.writer.Put(t.Context(), f.workspace, "file", strings.NewReader(""), client.PutOptions{BaseGeneration: 1, WorkspaceID: "12"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}

func TestGenerationIDRefusesARecreatedWorkspace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1}))
	// The two workspaces have equal manifests.
	const script = "echo first >file; touch -d 2001-01-01 file"
	f.create(script)
	staleID := f.getGenerationID(1)
	_, err := f.writer.Delete(t.Context(), f.workspace)
	require.NoError(t, err)
	f.create(script)
	for _, command := range []string{"put $WS file --delete --base-generation 1", "watch $WS --count 1 --after 1"} {
		require.Equal(t, "2\n", f.runScript("/", "snapws "+command+" 2>/dev/null || echo $?"), command)
		require.Contains(t, f.runScript("/", "snapws "+command+" --json --generation-id "+staleID+" || true"), `"base_expired"`, command)
	}
	_, err = f.writer.Put(t.Context(), f.workspace, "file", strings.NewReader("edited"), client.PutOptions{BaseGeneration: 1})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.Equal(t, "first\n", f.runScript("/", "snapws cat $WS file"))
}

func TestEachResultHasTheIDOfItsGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1}))
	directory := f.NewPath()
	for _, script := range []string{
		"snapws create $WS", "snapws fork $WS fork", "snapws mount $WS $DIR", "snapws commit $DIR", "touch $DIR/a; snapws commit $DIR --request-id key",
		"snapws commit $DIR --request-id key", "snapws commit $DIR", "snapws run $WS --request-id run --json -- touch b #",
		"snapws run $WS --request-id run --json -- touch b #", "snapws run $WS --json -- true #", "snapws rebase $DIR", "snapws restore $WS 2",
		"touch $DIR/c; snapws commit $DIR --to-fork saved", "snapws log $WS --limit 1",
	} {
		var result struct {
			Workspace    string
			Generation   uint64
			GenerationID string `json:"generation_id"`
			Generations  []client.Generation
		}
		require.NoError(t, json.Unmarshal([]byte(f.runScript("/", "exec 2>/dev/null; DIR="+directory+"; "+script+" --json")), &result), script)
		if len(result.Generations) > 0 {
			result.Generation, result.GenerationID = result.Generations[0].Generation, result.Generations[0].GenerationID
		}
		assert.Equal(t, testcluster.GetGenerationID(t, f.reader, cmp.Or(result.Workspace, f.workspace), result.Generation), result.GenerationID, script)
	}
}
