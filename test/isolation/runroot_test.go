//go:build integration

package isolation

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// No guard is asked to cover a path in its own run root, so only the covered root can hide its later runs.
func TestRunCannotReachLaterRunsOfAnotherExecutor(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Copy}))
	f.runScript(`mkdir source; touch source/secret; snapws create secrets --from source; snapws create $WS
		(snapws run $WS --owner 54321:54321 -- sh -c "$PRELUDE"'touch $TOP/started; wait_for $TOP/listed
			for path in $(cat $TOP/paths); do fails test -e $path; done' >log 2>&1 && touch passed || true; touch ended) &
		wait_for started
		(snapws run secrets --socket ` + f.Executors[1].Socket + ` --owner 54321:54321 --no-isolation -- \
			sh -c "$PRELUDE"'ls $PWD/secret $SNAPWS_SOCKET >$TOP/paths; touch $TOP/second; wait_for $TOP/ended'; touch second-ended) &
		wait_for second`)
	t.Setenv("TMPDIR", f.directory)
	options := client.RunOptions{CreatesSockets: true, Mount: client.MountOptions{Owner: &client.Owner{UID: 54321, GID: 54321}}}
	_, err := f.Executors[1].Client.Run(t.Context(), "secrets", options, func(_ context.Context, mount client.Mount) error {
		f.runScript(`$AS_USER ls ` + filepath.Join(mount.Path, "secret") + ` ` + mount.Socket + ` >later; cat later paths >all; mv all paths
			test $(wc -l <paths) = 4; touch listed; wait_for ended; wait_for second-ended; cat log; test -e passed`)
		return nil
	})
	require.NoError(t, err)
}

func TestRunOfRootStartsOtherRuns(t *testing.T) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: backend}))
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, "supervisor"), []byte(`export SNAPWS_SOCKET=$EXECUTOR_SOCKET
			echo 'touch $1' >worker
			snapws run $WS -- sh $PWD/worker plain
			snapws run $WS --no-isolation -- sh $PWD/worker unisolated
			snapws run $WS --owner 54321:54321 -- touch isolated
			snapws run $WS -- snapws --socket $EXECUTOR_SOCKET run $WS -- touch nested
			mount=$TMPDIR/snapws-runs-uid0/own; snapws mount $WS $mount; touch $mount/first
			snapws run $WS -- touch upstream; snapws rebase $mount; mv $mount/upstream $mount/rebased
			snapws commit $mount; snapws unmount $mount; test ! -e $mount`), 0o644))
		output := f.runScript(`snapws create $WS >&2; export EXECUTOR_SOCKET=$SNAPWS_SOCKET
			snapws run $WS --at $TOP/at -- sh -c "$PRELUDE. $TOP/supervisor" >&2
			snapws run $WS -- ls; find snapws-runs-uid0 -mindepth 1`)
		require.Equal(t, "first\nisolated\nnested\nplain\nrebased\nunisolated\nworker\n", output)
	})
}
