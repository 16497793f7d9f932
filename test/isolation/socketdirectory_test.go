//go:build integration

package isolation

import (
	"testing"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestFilesBesideAHiddenSocketAreKeptOrRefused(t *testing.T) {
	t.Parallel()
	testcluster.RequirePrivilege(t)
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2}))
	f.runScript(`export OTHER_SOCKET=` + f.Executors[1].Socket + `; OWNER='--owner 54321:54321'
		snapws create $WS; mkdir own second; chown 54321 own second
		snapws mount $WS first --mount-socket $TOP/own/socket $OWNER
		snapws --socket $OTHER_SOCKET mount $WS other --mount-socket $TOP/second/socket $OWNER
		snapws run $WS $OWNER -- sh -c "$PRELUDE"'echo kept >$TOP/own/result; fails touch $TOP/second/result
			for directory in own second; do fails snapws --socket $TOP/$directory/socket log $WS; done'
		grep kept own/result; snapws --socket own/socket log $WS`)
}
