# Test modes and failpoints

## Problem

`go test ./...` took 9 minutes on 32 cores and 129 minutes of processor time, and CI took 29 minutes. Every commit test
started its own processes. Nine test files patched source text, and each variant needed a build.

All figures are single runs on a 32-core Xeon VM that other jobs shared.

## Design

- One `testcluster.Cluster` runs its nodes as goroutines or, with `-tags integration`, as processes. Both use the same command line, sockets and files.
- The tag is a constant that fixtures check. File headers were rejected: a file's tests differ in what they need, and its helpers serve other files.
- A failpoint's handler always runs in the test. A node in the same process finds it in its context, and another process connects to a Unix
  socket that is named after the failpoint, so it survives restarts. That client exists only with `-tags failpoints`. Without the tag a point costs 4.7 ns.
- Mutation testing and the adjustable wall clock must change source, so they are the tool `test/mutate`.

## What each change gained

| change | measure | before | after |
| --- | --- | --- | --- |
| concurrent CI stages, shared clusters, a PID namespace for each package | CI, without installation | 29 min | 18 min |
| concurrent subtests without `t.Parallel`; leftover mounts discarded | `test/writeback` on processes, processor time (`-parallel` 16, then 8) | 2,053 s | 1,202 s |
| the same, one shared storage node, less garbage collection | `test/writeback` in-process, two cores | 482 s | 232 s |
| long waits and workloads only with the tag | `go test ./...`, two cores, with linking | 447 s | 311 s |
| at least four scenarios at once | `test/writeback` in-process, two cores | 168 s | 109 s |

## Wrong guesses

- Cluster starts and copies of the executable were not the main cost: a copy was 1.3% of a profile. An unmount on the copy backend was 35%,
  because it reads the descriptors of every visible process, so its cost grows with the clusters that are alive.
- Goroutines alone were not enough. A parent of parallel subtests releases its slot, so over 20 tests stayed open until the package ended.
- A fixture that skips at the first `Kill` cannot skip a subtest whose parent owns the cluster. Such a subtest calls `RequireIntegration` itself.
- A node in the test's process has process ID 0 in its file, so a test that lowered its descriptor limit lowered its own.

## Two cores in five minutes

New tests had brought `go test ./...` back to 12 minutes on two cores of a heavily loaded machine, with 705 s of processor time as root and 772 s as another user.
These figures are single runs on that machine, with `GOMAXPROCS=2`. They are processor time, except for linking, which is the sum of wall times.

| change | measure | before | after |
| --- | --- | --- | --- |
| 16 packages in which every test skipped have a build constraint | linking 109 test executables | 185 s | 50 s less, by those packages' share |
| one storage node in-process unless a test asks for more; 13 long tests need the tag | `test/writeback` | 261 s | 101, 112 and 113 s |
| the same, with 2 tests | `test/nomount` | 42 s | 17 to 27 s |
| 1 test that waits for a purge needs the tag | `test/cells` | 18 s | 11 s |
| dead-node schedules and other cluster sizes need the tag | `test/simulator` | 57 s | about 28 s less, by the profile |
| the 37 tests that compile release 53cc2b5 need the tag | `internal/storage/state` and `gc` | 30 s for the first build; `state` ran for 36 s | no build; 9 s |

**The target of 300 s is missed by 3 to 5 s.** On an idle 32-core AMD EPYC virtual machine with Linux 6.18, root and another user each ran
`taskset` with two cores and `go test -count=1 ./...` at the same time, after `go test -run '^$' ./...`. The times include linking.

| commit | root | another user | processor time | result |
| --- | --- | --- | --- | --- |
| 1f06d84 | 286 s | 285 s | 401 and 410 s | two packages failed, because programs were not installed |
| 42af564 | 303 s | 305 s | 444 and 455 s | all 93 packages passed |

The runs were half an hour apart, and the simulator alone took 25 and 34 s, so much of the difference is probably noise. `test/writeback` takes 103 to 129 s. What remains:

- The scan of `/proc` in an unmount was 21% of the profile of `test/writeback`. The test process has up to 1,300 descriptors, and each unmount reads them twice.
  Without root there is no PID namespace, so it also visits every process of the machine: beside a CI run the package took 209 s.
- Creating and clearing the record cache at each simulated boot was 31% of the simulator. A reused machine would no longer start as a process does, so it stays.
- A test executable that imports Pebble links through the C linker, because Pebble's zstd uses cgo. A repository cannot set `CGO_ENABLED`.

CI runs as root with every tool installed, so it had missed three defects of the README's command. `TestRandomMovesLoseNoFile` did not expect the gap
that the rename record has without root. Six tests needed `setfacl`, `setfattr`, `sqlite3` or `plyvel`, and now skip without them. And the build of the release needed a full clone.
