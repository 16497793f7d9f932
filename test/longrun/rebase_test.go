//go:build integration

package longrun

import (
	"testing"

	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

// createMount gives a script the mount m of a small workspace.
const createMount = `
mkdir -p source/kept source/deleted/deep
cd source; seq 9 >lines; echo 1 >kept/a; echo 1 >other; echo 1 >deleted/deep/b; ln -s other link; cd ..
snapws create $WS --from source
snapws mount $WS m --cgroup $CGROUP
`

var rebaseScripts = map[string]string{
	"ShellInsideSeesTheHeadAndKeepsItsChanges": createMount + `
		start_run 'cd kept; exec 3>>../log; echo open >&3; ready'
		sed -i 1s/1/ours/ m/lines; echo mine >m/kept/mine; mkfifo m/pipe
		upstream 'sed -i 9s/9/theirs/ lines; echo 2 >kept/a; rm -r deleted link; mkdir -p link/new; echo 3 >link/new/c; chmod 555 link/new; chmod 700 kept other'
		fails conflict snapws rebase m --live
		equals "$(cat m/kept/a m/deleted/deep/b | xargs)" "1 1"
		snapws rebase m --live --merge text --json | grep -q '"generation": *2'
		equals "$(cd /proc/$run/cwd; cat a mine ../lines ../link/new/c ../log | xargs)" "2 mine ours 2 3 4 5 6 7 8 theirs 3 open"
		equals "$(ls -A m | xargs) $(stat -c %a m/kept m/other m/link/new | xargs)" "kept lines link log other pipe 700 700 555"
		equals "$(list_changes m)" "added:kept/mine modified:lines added:log"
		snapws mounts --json | grep -q "$CGROUP"
		snapws status m --json | grep -q '"generation": *2'
		stop_run
		echo 4 >m/kept/a; chmod 755 m/link/new; echo 5 >m/link/new/d
		snapws commit m --require-head
		snapws log $WS --json | grep -q '"base_generation": *2'
		snapws mount $WS fresh; rm m/pipe; diff -r m fresh
		snapws unmount m
		snapws unmount fresh; equals "$(ls -A | grep -c '^.snapws-' || true)" 0`,

	// The staged files enter an overlay's upper directory while the overlay has cached a listing and missing names.
	"UpdatesCachedListingsAndMissingNames": createMount + `
		upstream 'mkdir added; echo 1 >added/file; echo 2 >new'
		python3 -c 'if True:
			import os, subprocess
			root = os.open("m", os.O_RDONLY); before = os.listdir(root)
			assert not os.path.exists("m/added") and not os.path.exists("m/new")
			subprocess.run(["snapws", "rebase", "m", "--live"], check=True)
			assert sorted(os.listdir(root)) == sorted(os.listdir("m")) == sorted(before + ["added", "new"])'
		mv m/added m/moved; echo 3 >>m/moved/file; rm m/new; snapws commit m
		snapws mount $WS fresh; diff -r m fresh; equals "$(xargs <fresh/moved/file)" "1 3"`,

	"EndsAReplacementWithEqualContent": createMount + `
		cp -a m/deleted m/copy; rm -r m/deleted; mv m/copy m/deleted
		upstream 'echo 2 >other'; snapws rebase m --live
		upstream 'echo 2 >deleted/deep/theirs'
		echo 2 >m/deleted/deep/ours; snapws commit m
		# A later replacement still counts.
		rm -r m/deleted; mkdir m/deleted; echo 3 >m/deleted/new
		fails conflict snapws commit m`,

	"EndsAReplacementWhoseDeletionIsSaved": createMount + `
		rm -r m/deleted; snapws commit m
		upstream 'mkdir deleted; echo 1 >deleted/kept'
		mkdir m/deleted; echo 1 >m/deleted/first; snapws rebase m --live
		snapws mount $WS second; echo 1 >second/deleted/second
		snapws commit m; snapws commit second`,

	"IncomingTimeChangesOnlyOneHardLink": createMount + `
		(cd m; printf 'output: other\n\tcp other output\n' >Makefile; make; ln output published; ln -P link link2); snapws commit m
		times=$(stat -c %y m/output m/link2)
		upstream 'echo 2 >other; touch -h -d tomorrow published link'
		snapws rebase m --live; snapws mount $WS fresh
		equals "$(stat -c %y m/output m/link2) $(list_changes m)" "$times "
		equals "$(stat -c %y m/published m/link)" "$(stat -c %y fresh/published fresh/link)"
		make -C m; equals "$(cat m/output m/published | xargs)" "2 1"`,

	"IncomingTimeOfEveryHardLinkKeepsThem": createMount + `
		ln m/other m/second; snapws commit m
		upstream 'touch -d @2000000000 other second'
		snapws rebase m --live
		equals "$(stat -c '%h %Y' m/other m/second | xargs) $(list_changes m)" "2 2000000000 2 2000000000 "`,

	"PlainRebaseKeepsATouchOfAnIncomingFile": createMount + `
		upstream 'echo 1 >stamp'; echo 1 >m/own
		snapws rebase m --live; touch -d @2000000000 m/stamp
		upstream 'echo 1 >unrelated'
		snapws rebase m; snapws commit m; snapws mount $WS fresh
		equals "$(stat -c %Y fresh/stamp)" 2000000000`,

	"BadRequestsAreRefused": `
		snapws create $WS; snapws mount $WS plain
		fails invalid_argument snapws rebase plain --live
		for path in $TOP $TOP/missing $CGROUP/cgroup.procs $(stat -c %m $CGROUP); do fails invalid_argument snapws mount $WS m --cgroup $path; done
		test ! -e m`,

	"PathInUseIsBusyAndChangesNothing": createMount + `
		upstream 'echo 2 >kept/a; echo 2 >other; rm -r deleted'
		for use in 'exec 3<kept/a; ready' 'exec 3>>kept/a; ready' 'cd deleted/deep; ready' 'exec 3<deleted; ready' \
			'exec python3 -c "import ctypes as c, os, time; d = os.open(\"kept/a\", 0); c.CDLL(None).mmap(0, 1, 1, 1, d, 0); \
				os.close(d); open(\"$TOP/ready\", \"w\"); time.sleep(600)"'; do
			start_run "$use"
			fails busy snapws rebase m --live
			grep -q "process $run" error
			equals "$(cat m/kept/a m/other m/deleted/deep/b | xargs) $(ls -A m | xargs)" "1 1 1 deleted kept lines link other"
			snapws status m --json | grep -q '"generation": *1'
			stop_run
		done
		(exec 3<m/other; fails busy snapws rebase m --live; grep -q "outside the run" error)
		(cd m/deleted; fails busy snapws rebase $TOP/m --live)
		snapws rebase m --live
		equals "$(cat m/kept/a m/other | xargs) $(list_changes m)" "2 2 "`,

	"OpenMemberOfAChangedGroupBlocks": createMount + `
		upstream 'echo 1 >data.duckdb'; snapws rebase m --live
		start_run 'exec 3<>data.duckdb; ready'
		upstream 'echo transaction >data.duckdb.wal'
		fails busy snapws rebase m --live
		test ! -e m/data.duckdb.wal
		stop_run
		snapws rebase m --live; test -e m/data.duckdb.wal`,

	"MovedFileOutlivesItsDeletedSource": `
		snapws create $WS; upstream 'seq 3 >notes'; snapws config $WS --exclude '*.bak'
		snapws mount $WS m --cgroup $CGROUP; mv m/notes m/notes.bak
		upstream 'rm notes'; snapws rebase m --live --ours notes
		equals "$(list_changes m)" ""
		snapws commit m --save notes.bak; equals "$(snapws cat $WS notes.bak | xargs)" "1 2 3"`,

	"WriterOfOtherFilesDoesNotBlock": createMount + `
		start_run 'touch $TOP/ready; while :; do echo line >>kept/log; echo >kept/scratch; rm kept/scratch; done'
		for value in 2 3 4; do
			upstream "echo $value >kept/a"
			snapws rebase m --live
			equals "$(cat m/kept/a)" $value
		done
		stop_run`,

	"RunRefreshesItselfThroughItsSocket": `
		snapws create $WS; upstream 'echo first >memory.txt'
		snapws config $WS --merge memory.txt=union
		owner=$([ $(id -u) = 0 ] && echo --owner 54321:54321 || true)
		command snapws run $WS $owner -- sh -ec '
			echo half-done >code; echo mine >>memory.txt; cat /proc/self/cgroup >$TOP/cgroups; touch $TOP/ready
			until [ -e $TOP/committed ]; do sleep 0.02; done
			snapws commit . --path memory.txt
			until snapws rebase . --live; do [ $? = 75 ]; done
			[ "$(cat memory.txt | xargs)" = "first theirs mine" ]
			echo again >>memory.txt; echo again >>new/file' &
		timeout 120 sh -c 'until [ -e ready ]; do sleep 0.02; done'
		upstream 'echo theirs >>memory.txt; mkdir new; echo new >new/file'; touch committed
		wait $!
		snapws mount $WS m
		equals "$(cat m/memory.txt m/code m/new/file | xargs)" "first theirs mine again half-done new again"
		name=$(grep -o 'snapws-run-[A-Z0-9]*' cgroups | tail -1)
		test -n "$name" -a ! -e "$(dirname $CGROUP)/$name"`,

	"ReadOnlyMountFollowsAndStaysReadOnly": `
		snapws create $WS; snapws mount $WS m --read-only --cgroup $CGROUP
		upstream 'mkdir d; echo 1 >d/a'; snapws rebase m --live
		upstream 'echo 2 >d/a'; snapws rebase m --live
		equals "$(cat m/d/a) $(list_changes m)" "2 "
		if touch m/b 2>/dev/null; then exit 1; fi
		snapws unmount m`,

	"EarlierCommitsAreNoLongerConcurrent": createMount + `
		upstream 'rm -r kept; mkdir kept; echo 2 >kept/b; echo "value = 1" >module.py'
		snapws rebase m --live
		echo 3 >m/kept/b; (cd m; env -u PYTHONDONTWRITEBYTECODE python3 -c 'import module')
		snapws commit m --require-unchanged module.py
		snapws mount $WS fresh; diff -r m fresh; test -d fresh/__pycache__
		upstream 'echo 4 >kept/b'; echo 5 >m/kept/b
		fails conflict snapws commit m
		snapws rebase m --live --theirs kept/b
		equals "$(cat m/kept/b) $(list_changes m)" "4 "`,

	"MakeRebuildsOnlyWhatCameIn": `
		snapws create $WS; upstream 'printf "all: a.out b.out\n%%.out: %%.in\n\tcp \$< \$@\n" >Makefile; echo 1 >a.in; echo 1 >b.in'
		snapws mount $WS m --cgroup $CGROUP
		upstream 'echo 2 >a.in'; make -s -C m
		snapws rebase m --live
		equals "$(make -C m --no-print-directory)" "cp a.in a.out"
		upstream 'echo 2 >b.in'; snapws rebase m --live
		equals "$(make -C m --no-print-directory)" "cp b.in b.out"
		equals "$(list_changes m)" "added:a.out added:b.out"`,

	"GitSeesUpstreamsCommitAndEveryEdit": `
		snapws create $WS; upstream 'git init -q -b main; echo 1 | tee a b >c; git add .; git commit -qm first'
		snapws mount $WS m --cgroup $CGROUP
		git -C m status -s; git -C m branch topic
		cp -p m/b time; echo 7 >m/b; touch -r time m/b
		upstream 'echo 2 >a; git commit -qam second'
		touch m/.git/index.lock; fails busy snapws rebase m --live; rm m/.git/index.lock
		snapws rebase m --live
		equals "$(git -C m log --format=%s | xargs) $(git -C m status -s | xargs)" "second first M b"
		git -C m fsck --full
		git -C m commit -qam third; snapws commit m
		snapws mount $WS fresh
		cd fresh
		equals "$(git log --format=%s | xargs) $(git branch --format='%(refname:short)' | xargs)$(git status -s)" "third second first main topic"`,

	"LockFilesStay": `
		snapws create $WS; upstream 'sqlite3 data.db "pragma journal_mode=wal; create table t(a)" >/dev/null'
		snapws mount $WS m --cgroup $CGROUP
		start_run 'exec python3 -c "import sqlite3, time; c = sqlite3.connect(\"data.db\"); c.execute(\"select * from t\")
open(\"$TOP/ready\", \"w\"); time.sleep(600)"'
		upstream 'echo 1 >a'; snapws rebase m --live
		equals "$(ls m | xargs)" "a data.db data.db-shm data.db-wal"
		upstream 'sqlite3 data.db "insert into t values(1)"'
		fails busy snapws rebase m --live
		stop_run; snapws rebase m --live
		equals "$(sqlite3 m/data.db 'select * from t')" 1`,

	"MoveOfAnIncomingFileToAnExcludedPathIsRefused": createMount + `
		snapws config $WS --exclude '*.old'; echo mine >m/mine
		upstream 'echo 1 >new'; snapws rebase m --live
		echo rewritten >m/new; mv m/new m/new.old; touch m/other.old
		equals "$(list_changes m)" "added:mine deleted:new"
		fails invalid_argument snapws commit m
		snapws commit m --save new.old --omit .; equals "$(snapws cat $WS new.old)" rewritten; fails not_found snapws cat $WS other.old`,

	"CheckpointContinuesFromTheRebasedGeneration": createMount + `
		upstream 'sed -i 9s/9/first/ lines; rm -r deleted'; snapws rebase m --live; sed -i 1s/1/ours/ m/lines
		checkpoint=$(snapws checkpoint m --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["checkpoint"])')
		snapws mount $WS resumed --checkpoint $checkpoint --cgroup $CGROUP; diff -r m resumed
		upstream 'sed -i 5s/5/second/ lines'; snapws rebase resumed --live --merge text
		snapws commit resumed --require-head
		equals "$(snapws cat $WS lines | xargs) $(ls resumed | xargs)" "ours 2 3 4 second 6 7 8 first kept lines link other"`,

	"PlainRebaseAndForkFollowALiveOne": createMount + `
		upstream 'echo 2 >kept/a; rm -r deleted'; snapws rebase m --live
		echo mine >m/mine; snapws commit m --to-fork $WS-fork
		snapws mount $WS-fork fork; diff -r m fork
		upstream 'echo 3 >kept/a'; snapws rebase m
		upstream 'echo 4 >kept/a'; snapws rebase m --live
		equals "$(cat m/kept/a) $(list_changes m)" "4 added:mine"`,
}

const sizeLimitScript = `
	snapws create $WS; snapws mount $WS m --cgroup $CGROUP --size-limit 2MiB
	head -c 1000000 /dev/urandom >m/own
	for round in 1 2 3; do
		upstream "head -c 24000000 /dev/zero | tr '\0' $round >large; mkdir -p many; for i in \$(seq 600); do echo $round >many/\$i; done"
		snapws rebase m --live
	done
	head -c 900000 /dev/urandom >m/fits
	if head -c 900000 /dev/urandom 2>/dev/null >m/beyond; then exit 1; fi
	upstream 'head -c 5000000 /dev/urandom >later'; snapws rebase m --live
	snapws commit m; snapws mount $WS fresh; diff -r m fresh
	# The limit of a mount that can be rebased bounds the run's inodes too.
	snapws create $WS-empty; snapws mount $WS-empty empty --cgroup $CGROUP --size-limit 128KiB
	index=0; while true 2>/dev/null >empty/$index; do index=$((index + 1)); test $index -lt 2000; done`

func TestLiveRebase(t *testing.T) {
	t.Parallel()
	runOnEachBackend(t, testcluster.Config{ExecutorCount: 1}, func(t *testing.T, cluster *testcluster.Cluster, backend string) {
		for name, script := range rebaseScripts {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				runScript(t, cluster, cgroup.AnyVersion, script)
			})
		}
		if backend == testcluster.Overlay {
			t.Run("DoesNotCountAgainstTheSizeLimit", func(t *testing.T) {
				t.Parallel()
				runScript(t, cluster, cgroup.AnyVersion, sizeLimitScript)
			})
		}
	})
}
