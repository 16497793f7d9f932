//go:build integration

package longrun

import (
	"testing"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

// An overlay needs space for each entry of a directory that it deletes.
func TestLiveRebaseDeletesADirectoryAtTheSizeLimit(t *testing.T) {
	t.Parallel()
	runScript(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay}), cgroup.AnyVersion, `
		mkdir -p source/many; (cd source/many; seq -f %0200g 2000 | xargs touch); echo old >source/z
		snapws create $WS --from source; snapws mount $WS m --cgroup $CGROUP --size-limit 2MiB
		if head -c 3000000 /dev/urandom 2>/dev/null >m/large; then exit 1; fi
		upstream 'rm -r many; echo new >z'
		snapws rebase m --live
		equals "$(ls m | xargs) $(cat m/z)" "large z new"
		if head -c 500000 /dev/urandom 2>/dev/null >m/beyond; then exit 1; fi
		snapws commit m`)
}

func TestTimesOfALiveRebaseDoNotCountAgainstTheSizeLimit(t *testing.T) {
	t.Parallel()
	runScript(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay}), cgroup.AnyVersion, `
		mkdir source; (cd source; seq 4000 | xargs touch -d @1000000000)
		snapws create $WS --from source; snapws mount $WS m --cgroup $CGROUP --size-limit 2MiB
		upstream 'seq 4000 | xargs touch; touch added'
		snapws rebase m --live
		test m/1 -nt source/1
		head -c 1000000 /dev/urandom >m/fits`)
}
