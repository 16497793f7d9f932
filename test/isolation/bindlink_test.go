//go:build integration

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

// A run can remove the attribute of a copy's root if its executor lacks CAP_SYS_ADMIN.
func TestLinkInACopyWithoutItsAttributeIsNotFollowed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Copy}))
	f.runScript(`call_second() { snapws --socket ` + f.Executors[1].Socket + ` "$@"; }
		check_refusal() {
			python3 -c 'import os; [os.removexattr("mounts/run", name) for name in os.listxattr("mounts/run") if ".snapws-root." in name]'
			snapws --json create new --from mounts/run/output | grep "symbolic link inside the mount"
		}
		mkdir private; touch private/file; snapws create $WS; call_second mount $WS mounts/run; ln -s $TOP/private mounts/run/output
		check_refusal
		fails snapws mount $WS mounts/run; check_refusal
		snapws run $WS -- touch upstream; call_second rebase mounts/run; check_refusal
		call_second unmount mounts/run --discard; test -z "$(ls -A mounts)"`)
}

func TestLinkInAMountThatTheExecutorCannotReachIsNotFollowed(t *testing.T) {
	testcluster.RequirePrivilege(t)
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: backend}))
		f.runScript(`mkdir -p private bound source/d; ln -s $TOP/private source/d/output; snapws create $WS --from source
			snapws --socket ` + f.Executors[1].Socket + ` mount $WS covered/snapws-runs-uid0/run
			mount --bind covered/snapws-runs-uid0/run/d bound; mount -t tmpfs cover covered
			snapws --json create new --from bound/output | grep "symbolic link inside the mount"
			umount covered bound`)
	})
}
