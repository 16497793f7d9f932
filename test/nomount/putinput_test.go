package nomount

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPutSavesOnlyWholeContent(t *testing.T) {
	runSubtests(t, testcluster.Config{}, map[string]func(*testing.T, *fixture){"command": testPutOfCommandOutput, "database": testPutBesideSavedLog})
}

// runPut runs script with a function put, whose base is the head, and which prints its exit code.
func (f *fixture) runPut(script string) string {
	listing, err := f.reader.ListFiles(f.t.Context(), f.workspace, "", client.ListOptions{})
	require.NoError(f.t, err)
	return f.runScript(f.t.TempDir(), fmt.Sprintf(`put() { snapws put --base-generation %d --generation-id %s $WS "$@" 2>&1 && :; echo "exit $?"; }; %s`,
		listing.Generation, listing.GenerationID, script))
}

func testPutOfCommandOutput(t *testing.T, f *fixture) {
	f.create("echo old > file")
	for script, expected := range map[string]string{
		"put file -- sh -c 'echo partial; exit 7'":                  `exit status 7.*\nexit 1`,
		"put file -- sh -c 'seq 1000000; kill -KILL $$'":            `killed.*\nexit 1`,
		"put file -- ./missing":                                     `cannot start.*\nexit 1`,
		"put file --timeout 1s -- sleep 3600":                       `exit 75`,
		"echo partial | put file":                                   `--accept-pipe.*\nexit 1`,
		"put file echo new; put file --; put file --delete -- true": `(?s)exit 2.*exit 2.*exit 2`,
	} {
		require.Regexp(t, expected, f.runPut(script))
		f.requireContent("file", "old\n")
	}
	require.Contains(t, f.runPut("echo new | put file -- tr -d ''"), "exit 0")
	f.requireContent("file", "new\n")
}

func testPutBesideSavedLog(t *testing.T, f *fixture) {
	requireSQLite(t)
	f.create(`sqlite3 state 'PRAGMA journal_mode=WAL' '.dbconfig no_ckpt_on_close on' 'CREATE TABLE old (x)'; echo 1 | tee notes notes-journal`)
	const replace = "sqlite3 new 'CREATE TABLE new (x)'; put state < new"
	for _, script := range []string{replace, "put state --delete"} {
		require.Regexp(t, `saved log "state-wal".*\nexit 1`, f.runPut(script))
	}
	for _, script := range []string{"put notes -- echo 2", "put state-wal --delete", replace} {
		require.Contains(t, f.runPut(script), "exit 0")
	}
	require.Equal(t, "new\n", f.runScript(f.mount(client.MountOptions{}), "sqlite3 state .tables"))
}
