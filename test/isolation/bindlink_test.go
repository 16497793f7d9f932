package isolation

import (
	"testing"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestLinkInABindMountOfASubdirectoryIsNotFollowed(t *testing.T) {
	testcluster.RequirePrivilege(t)
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: backend}))
		f.runScript(`mkdir -p private empty bound 'source/d/sub directory'; touch private/file
			ln -s $TOP/private 'source/d/sub directory/output'; ln -s $TOP/empty 'source/d/sub directory/deps'
			snapws create $WS --from source
			call_second() { SNAPWS_SOCKET=` + f.Executors[1].Socket + ` snapws "$@"; }
			expect_refusal() { "$@" | grep "symbolic link inside the mount at ..$TOP/$root"; }
			snapws mount $WS own; call_second mount $WS foreign; call_second mount $WS read-only --read-only
			for root in own foreign read-only; do
				expect_refusal unshare --mount sh -c 'mount --bind "$0" bound; snapws --json create new --from bound/output' "$root/d/sub directory"
				mount --bind $root/d bound
				expect_refusal snapws --json create new --from 'bound/sub directory/output'
				expect_refusal snapws --json mount $WS 'bound/sub directory/deps'
				expect_refusal snapws --json mount $WS third --mount-socket 'bound/sub directory/deps/socket'
				snapws create $root --from bound
				umount --lazy bound
			done
			unshare --mount sh -c 'mount --bind "$0" bound; snapws create outside --from bound/output' 'source/d/sub directory'
			snapws cat outside file`)
	})
}
