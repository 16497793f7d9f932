//go:build integration

package longrun

import (
	"testing"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

const checkpointPrelude = `
make_checkpoint() { snapws checkpoint "$1" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["checkpoint"])'; }
mkdir source; echo 0 >source/log; echo 0 >source/other; snapws create "$WS" --from source
snapws mount "$WS" m --cgroup "$CGROUP"
`

var checkpointScripts = map[string]string{
	"a resumed mount has the base of the last live rebase": `
		upstream 'echo upstream >>other; mkdir new; head -c 600000 /dev/urandom >new/data'
		echo unsaved >>m/log
		snapws rebase m --live
		id=$(make_checkpoint m)
		for command in "checkpoint m" "checkpoint --list $WS" "ls $WS --checkpoint $id"; do snapws $command --json | grep -q '"generation": *2'; done
		upstream 'echo later >>other; rm new/data'
		snapws gc
		snapws mount "$WS" resumed --checkpoint "$id" --json | grep -q '"generation": *2'
		diff -r m resumed
		equals "$(list_changes resumed)" modified:log
		echo mine >>resumed/other; cp resumed/new/data resumed/new/copy
		fails conflict snapws commit resumed
		snapws commit resumed --merge union
		equals "$(snapws cat "$WS" other | xargs)" "0 upstream later mine"
		snapws cat "$WS" new/copy | cmp - m/new/data`,
	"a live rebase neither hides nor merges a committed copy": `
		echo once >>m/log
		snapws mount "$WS" resumed --checkpoint "$(make_checkpoint m)"
		upstream 'echo teammate >>log'
		snapws rebase m --live --merge union
		snapws commit resumed --merge union
		fails superseded snapws rebase m --live --merge union
		fails superseded snapws commit m --merge union
		fails conflict snapws commit m --merge union --accept-superseded
		upstream 'echo again >>log'
		snapws rebase m --live --theirs log
		echo last >>m/log
		snapws commit m
		equals "$(snapws cat "$WS" log | xargs)" "0 teammate once again last"`,
	"a checkpoint holds one instant of a running writer": `
		start_run '(n=0; while n=$((n + 1)); do echo $n >>first; echo $n >>second; done) & until [ -s second ]; do sleep 0.01; done; ready'
		for index in 1 2 3; do
			snapws mount "$WS" resumed$index --checkpoint "$(make_checkpoint m)"
			[ $(($(tail -1 resumed$index/first) - $(tail -1 resumed$index/second))) -le 1 ]
			[ "$(tail -1 resumed$index/first)" -ge "$(tail -1 resumed$index/second)" ]
		done
		stop_run`,
}

func TestCheckpointsOfLongRuns(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StorageCount: 1, ExecutorCount: 1}
	runOnEachBackend(t, config, func(t *testing.T, cluster *testcluster.Cluster, _ string) {
		for name, script := range checkpointScripts {
			t.Run(name, func(t *testing.T) { t.Parallel(); runScript(t, cluster, cgroup.AnyVersion, checkpointPrelude+script) })
		}
	})
}
