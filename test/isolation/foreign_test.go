//go:build integration

package isolation

import (
	"testing"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

// moveForeignDirectory lets the run move a directory of root into its mount.
const moveForeignDirectory = `mkdir -p home/project/foreign; echo secret >home/project/foreign/file; chown 54321 home home/project
sleep 0.02 # Longer than a tick of the clock of birth times.
snapws create $WS; snapws mount $WS run --owner 54321:54321 $FLAGS; $AS_USER mv home/project run
`

func TestCopyHasOnlyThePermissionsOfItsOwner(t *testing.T) {
	testcluster.RequirePrivilege(t)
	runSubtests(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy}, map[string]func(*testing.T, *fixture){
		"read": func(_ *testing.T, f *fixture) {
			f.runScript("FLAGS=; " + moveForeignDirectory + `for denied in foreign foreign/file; do
					chmod go= run/project/$denied
					for command in commit checkpoint rebase unmount; do snapws --json $command run | grep permission_denied; done
					chmod a+rX run/project/$denied
				done
				snapws commit run`)
		},
		"unmount": func(_ *testing.T, f *fixture) {
			f.runScript("FLAGS=; " + moveForeignDirectory + `$AS_USER sh -c 'mkdir run/own; touch run/own/file; chmod 0 run/own'
				touch run/deletable; mkdir -p run/own-of-root/d; touch run/own-of-root/d/file; ln -s file run/own-of-root/d/link
				snapws unmount run --discard
				test "$(find run -type f)" = run/project/foreign/file; test "$(ls run)" = project`)
		},
		"sibling": func(_ *testing.T, f *fixture) {
			f.runScript(`snapws create $WS; mkdir -m 700 private; touch private/file
				id=$(snapws --json mount $WS run --owner 54321:54321 | grep -o '[0-9a-f]\{32\}' | head -1)
				$AS_USER mv private .snapws-update-$id; snapws unmount run; test -e .snapws-update-$id/file`)
		},
		"rebase": func(_ *testing.T, f *fixture) {
			f.runScript("FLAGS=; " + moveForeignDirectory + `snapws rebase run; grep secret run/project/foreign/file .snapws-kept-*/project/foreign/file`)
		},
		"live rebase": func(t *testing.T, f *fixture) {
			f.runScript("FLAGS='--cgroup " + testcluster.NewCgroup(t, cgroup.AnyVersion).Path + "'; " + moveForeignDirectory + `snapws commit run
				for change in 'echo other >project/foreign/file' 'rm -r project'; do
					snapws run $WS -- sh -c "$change"
					snapws --json rebase run --live | grep permission_denied
					grep secret run/project/foreign/file
				done`)
		},
	})
}

func TestLinkInsideAMountIsNotFollowed(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: backend}))
		script := `snapws create $WS; snapws mount $WS run; snapws mount $WS other; mkdir private empty run/d; touch private/file
			ln -s $TOP/private run/d/output; ln -s $TOP/empty run/deps; ln -s ../other run/neighbor; ln -s run alias
			refuses() { snapws --json "$@" | grep 'symbolic link inside the mount'; }
			for root in run alias; do
				refuses create new --from $root/d/output
				refuses create new --from $root/deps/../private
				refuses mount $WS $root/deps
				refuses mount $WS third --mount-socket $root/deps/socket
				refuses unmount $root/neighbor --discard
			done
			snapws create plain --from alias/d; snapws status alias
			`
		if testcluster.HasPrivilege() {
			script += `unshare --mount sh -ec 'mount --bind run empty; snapws --json create new --from empty/d/output' | grep 'symbolic link inside the mount'`
		}
		f.runScript(script)
	})
}

func TestLinkInsideAnotherExecutorsMountIsNotFollowed(t *testing.T) {
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		f := newFixture(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 2, Backend: backend}))
		f.runScript(`mkdir -p private empty source/d; touch private/file; ln -s $TOP/private source/d/output; ln -s $TOP/empty source/deps
			snapws create $WS --from source
			call_second() { SNAPWS_SOCKET=` + f.Executors[1].Socket + ` snapws "$@"; }
			expect_refusal() { snapws --json "$@" | grep 'symbolic link inside the mount'; }
			call_second mount $WS run; call_second mount $WS read-only --read-only; call_second mount $WS rebased; ln -s run alias
			touch run/new; call_second --json commit run | fails grep 'attributes'; call_second rebase rebased
			cp -a run/. rebased
			for root in run read-only rebased alias; do
				expect_refusal create new --from $root/d/output
				expect_refusal mount $WS $root/deps
				expect_refusal mount $WS third --mount-socket $root/deps/socket
			done
			snapws --json create plain --from alias | fails grep 'attributes'
			cp -a run backup; snapws create copied --from backup/d/output`)
	})
}
