//go:build integration

package isolation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunCannotReadAMountOfAnUnrelatedExecutor(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay}
	f, other := newFixture(t, testcluster.Start(t, config)), testcluster.Start(t, config)
	other.Create("secrets", "")
	secret := filepath.Join(other.Mount(other.Executors[0], "secrets", client.MountOptions{Owner: &client.Owner{UID: 54321, GID: 54321}}).Path, "secret")
	require.NoError(t, os.WriteFile(secret, nil, 0o644))
	f.runScript(`snapws create $WS; snapws run $WS --owner 54321:54321 --no-isolation -- test -e ` + secret + `
		snapws run $WS --owner 54321:54321 -- test ! -e ` + secret)
}

func TestRunCannotReachLaterPathsOfASecondExecutor(t *testing.T) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Copy}))
	f.runScript(`mkdir source; touch source/secret; snapws create secrets --from source; snapws create $WS
		snapws run $WS --owner 54321:54321 -- sh -c "$PRELUDE"'touch $TOP/started; wait_for $TOP/mounted
			fails test -e $TOP/later/secret; fails test -S $TOP/later.sock' & run_id=$!
		wait_for started
		snapws --socket ` + f.Executors[1].Socket + ` mount secrets later --owner 54321:54321 --mount-socket $TOP/later.sock
		$AS_USER test -e later/secret -a -S later.sock; touch mounted; wait $run_id`)
}
