# Checking the promises from outside

The simulator covers consensus and the state machine. It cannot see the executor, the kernel, the pack store or the retry
paths between them, and a client sees only their sum. So a second suite records what clients send and get back on real
processes under faults, and checks the record with a model that shares no code with the product.

## Decisions

**The oracle for file operations is a plain directory.** An in-memory file system would have to restate `rename(2)`,
`link(2)` and their errors, and its bugs would look like the product's. Instead each edit goes to the mount and to a plain copy,
and the errno must agree. A commit's intended content comes from the copy, so a damaged cache cannot
make a wrong commit look right. The fault-free property test is the same workload and checker, run sequentially.

**Linearizability for the head, replay for content.** Generations are unique, so the order of commits is known and
content needs no search. Porcupine checks only a counter: 5 ms for a history of 2,545 operations. Listings are slices of
interned entries, 8 bytes a path, so a long history stays in memory.

**The verdict has three values.** The model says that a commit must be refused, may be, or must not be. "May" covers two cases
that the rules leave open: both sides reach the same new directory in different ways, and `--require-head` after a generation without changes.
A refusal is valid only if some head between the mount's base and the reply justifies it.

| need | rejected | chosen |
| --- | --- | --- |
| partitions | Packet filters need root, and dropping one direction stalls TCP in both, so it is no one-way partition for messages. | A proxy per node that holds bytes by sender and receiver. It finds the sender from the socket's inode. The price: `connect` to a dead node succeeds and then closes, so the failover benchmark uses no proxy for kills. |
| power loss | `SIGKILL` keeps the page cache, so it cannot find a missing fsync. | An ext4 per node on a loop device, shut down without a flush. |
| full disk | `RLIMIT_FSIZE` gives `EFBIG`, not `ENOSPC`. | `fallocate` on that ext4. |
| clock steps | Go does not call libc, and time namespaces do not shift the wall clock. | A build overlay of package `time`. It does not move file timestamps, which the kernel sets. It recompiles everything (20 to 95 s here), so only long runs use it. |

## Bugs that it found in the product

1. **A full disk ended the executor.** The mount store checked for free space before new work, but a run can fill the disk between
   that check and the write, and Pebble exits after a failed log write. Seen 9 s into a run, in its seventh fault. The write now waits
   for space. While it waits, requests that need the store wait too, `unmount` included.
2. **A revert was saved with the base's old modification time.** A capture reused the base's entry when the content was
   equal, which is right for a first commit. If an earlier commit of the mount had changed or deleted the path, the revert went back
   in time, and a build tool would take it for unchanged. It showed as one symbolic link with the wrong time among 1,100 files.
3. **Closing a file of a lazy mount needed the daemon.** With the executor paused, the suite's own `exec` hung, because the child
   closed inherited descriptors and each close was a FUSE request. By the time this was diagnosed, the lazy layer already answered that request with `ENOSYS`.
4. **A conflict named the wrong generation.** After an unresolved merge the executor asks storage who changed each path. If that
   read timed out, it reported the head as the generation that changed it. It now returns the retryable error. It showed only on two cores under the race detector.

It missed one: the last name of some large directories could not be looked up (`erofs-last-name.md`), and the workload's directories had
about 13 entries. Staged commits now vary their directories from 28 to 1,100 files.

## Where the suite itself was wrong

| symptom | cause | change |
| --- | --- | --- |
| 154 content violations in the first run | The checker changed the operation that it judged. | Fixed in the checker. |
| "missed conflict in a rebase" | The model applied the commit rule, under which change-then-revert conflicts. A rebase is a three-way merge of content, and must work after its base was collected. | The model compares content for a rebase. That is exact in both directions: it now also reports a rebase that is refused for a reverted path. |
| `ESTALE` from a lazy mount | overlayfs reports a dead FUSE layer that way too. It is a loud failure, as promised. | Accepted for lazy mounts only. |
| `EXDEV` from `rename` | The disk was full, and overlayfs could not store the redirect. | Accepted only if the disk was full during the mount's life. |
| total outage at 111 runs/s behind the proxies | Each new connection scanned every node's descriptors. Slow connections made clients open more. | One scan serves all waiting connections. |
| a run ended after 16 minutes and 289 faults, unchecked | `cp` of a killed executor's disk raced with runs, which write without it. | The copy excludes edits. |

One more run stalled for two minutes when it was pinned to two cores of a machine with a load average above 200. Its own goroutines,
which include the proxies, were runnable but not running. The suite needs CPU time of its own.

## Runs

Except for those on idle cores, these were on a 32-core machine with other load, with the nodes' disk images in memory. A run that ends early gets the checks that clients
make as they go, but not the replay.

| run | faults | result |
| --- | --- | --- |
| 4 min, all kinds | 64 | 2,096 accepted commits; one report, the model's rebase rule |
| 2 min, executor faults only | 92 | passed, 1,239 accepted commits |
| 3 min under the race detector | 40 | passed |
| 30 min, attempts 1 and 2 | 34 and 7 | stopped by `ESTALE` and by bug 1, within 2 min |
| 30 min, attempt 3 | 289 in 16 min | ended by the `cp` race; no violation or stall until then; no replay |
| 30 min, attempt 4 | 45 in 2 min | `EXDEV` and bug 2 |
| 30 min, attempt 5 | 150 in 17 min | killed when another workload exhausted the machine's process IDs; no stall until then; no replay |
| the short run on two idle cores, eight times | 16 or more each | passed |
| the same under the race detector, eight times | 16 or more each | five passed; three found bug 4 |
| eight more under the race detector after its fix, on two cores each | 16 or more each | passed |
| 14 min, seed 8, after all four fixes | 345 | passed: 16,605 successful commit calls, 4,631 refusals, 13,225 mounts, `verify` clean, at most 8.4 s from healing to commits on every executor |
| 30 min, attempt 6, on an otherwise idle VM | 646 | passed: 26,807 successful commit calls, 8,125 refusals, `verify` clean |

## The checks can fail

`-mutants` builds four binaries with one line changed, and gives each at least six faults.

| mutant | first report |
| --- | --- |
| no conflict check for existing paths | "P3: missed conflict", among 76 violations |
| preconditions always fail | "P3: false conflict", among 9 |
| recorded results are ignored | "no client was told of generation 30": a merged append was applied twice |
| the log is not synced | after two power losses of the cluster, the workspaces no longer exist |

The simulator has the mutants of the recovery rule. Unit tests falsify a valid history in 13 ways, and a test falsifies benchmark records in five.

## Failover

`BenchmarkFailover` at commit ba18786, on an otherwise idle 8-core AMD EPYC VM: five storage nodes, five executors, 111 runs/s, five runs each.
Poisson arrivals alone leave gaps of about 75 ms, so smaller ones cannot be seen.

| event | longest interval without an accepted commit, ms | p99 per run, ms | failed calls |
| --- | --- | --- | --- |
| none | 64, 66, 74, 76, 78 | 64 to 236 | 0 |
| leader killed | 67, 71, 73, 75, 75 | 61 to 79 | 0 |
| leader paused | 411, 415, 418, 433, 442 | 2,754 to 2,780 | 0 |
| leader cut off | 433, 445, 447, 482, 490 | 2,751 to 2,951 | 0 |
| follower killed | 65, 68, 72, 84, 84 | 131 to 232 | 0 |
| rolling restart | 69, 70, 80, 107, 111 | 186 to 390 | 0 |

Three earlier runs of "leader killed" gave 69, 76 and 131 ms. On a machine with a load average above 100, single runs gave 286 ms (killed) and 880 ms (paused).

A silent node costs the slowest runs far more than the election does. The sum of two timeouts matches the 2.75 s: `locate` waits 0.72 s for the tracker on that
node, and the resulting cold mount waits 2 s more for it. Commit d76a9f9 then made executors leave a silent tracker after 0.4 s.
Three more runs each, at 3b198ff on a VM of the same kind, confirm it:

| event | longest interval, ms | p99 per run, ms |
| --- | --- | --- |
| leader paused | 395, 429, 448 | 537, 572, 725 |
| leader cut off | 424, 426, 428 | 583, 611, 642 |

## The resizing test's rare failure

At commit 67a8250, `go test ./test/fault -run Grows -grow-to 9` failed once, 63 s after its faults had ended and before `verify` began. The error text was lost,
and seven reruns of that seed passed. Reading every timeout of about 60 s gave several suspects, all wrong: the lazy read timeout, the pack upload's stall timeout
taken twice, and a pending commit on an old executor disk. What worked was volume: 100 seeds on two 8-core VMs, two or three at a time, with logs kept and
goroutine dumps after 15 s of silence. Five failed. None was a wrong answer.

| runs | symptom | cause | change |
| --- | --- | --- | --- |
| 2 | The final `gc` failed after 19 s and after 53 s. In one, a removal had stalled for 97 s before. | A stale membership, below. | Fixed. |
| 2 | `cluster add` never completed. | The joining node exited on a full disk, and the suite restarted nodes only after the change. | Nodes no longer exit (full-disk.md). |
| 1 | A write to a lazy mount gave `EROFS`. | A restarted executor freezes the dead mount before it replaces it, since two overlays must not write one upper directory. | Documented. The suite accepts it only after a shutdown, and requires that the mount becomes writable again. |

The first row matches the lost failure in its phase and roughly in its duration, which is all that can be compared.

**The stale membership.** The state has no write-ahead log, so a killed node restarts from its last flush, which in a young cluster lists only the founders. While it replayed
its log, it reported that membership. A client that had just started took any report as newer than its file. If the founders were removed before the client's next refresh,
15 to 45 s later, it knew only dead addresses, for good. On a storage node that stopped collection and pack repair, and with repair any removal. An executor would also have saved the list.

- A node now reports the newer of its applied configuration and the one in its identity directory, which only advances.
- A storage node's own client takes the membership from consensus before each command.
- The reply to a command carries the index of the last change, so a busy executor refreshes at once.

`TestClientsKeepTheMembershipWhileNodesCatchUp` builds the state directly. Nine nodes are the resizing test's default again: it takes about 60 s with two copies on eight cores, and 100 to 180 s under the race detector beside other suites.

### Runs after the fixes

Each run had its own seed. They ran on the same two VMs, up to six at a time, on successive builds up to 4d172fc.

| test | runs | failures |
| --- | --- | --- |
| resizing from 3 nodes to 9 and back | 194, of which 4 had the race detector in the nodes, and 6 were on 4d172fc | none |
| five nodes, 30 to 60 faults | 98, of which 4 had the race detector, and 2 were on 4d172fc | one, on a build that gave `unavailable` over a damaged cache (mount-state.md) |
| `-duration 10m` at 75afed3 | 1: 177 faults of all 24 kinds, 5,239 commits | none |
| the simulator | 3,000 schedules for each cluster size at 75afed3, 1,500 at 4d172fc, and 100,000 at d551400 on a 32-core VM | none |
| `-mutants` and the simulator's `-mutations`, at f887c96 | 4 and 14 deliberate bugs | none went unnoticed |

Under the race detector on a crowded VM, nodes took up to 27 s to become ready after a fault. The cause was not found. In the ten-minute run the longest time was 16 s.

## Unmounts that took a minute

`snapws bench --rate 150` with ten executors and five storage nodes on two cores reproduces them with the first release: 153 of 1,977 unmounts took 30 to 75 s. None was `busy`.
Of 1,443 sampled stacks of unmounts, 1,162 waited for storage to resolve a pending commit, which I5 requires. Storage had collapsed under the load, and 3,889 runs were unsaved.
So the cause is that collapse (overload.md), and not the usage check or the sync. At d7e5739 the same command saved every run, and none of 11,905 unmounts took more than 4.8 s. That is one run, on a VM that also ran the fault suite.

## A review of loosened tests

| commit | change | verdict |
| --- | --- | --- |
| 45e30e9 | The default fan-out test had no upper bound on what storage sent. | Restored: 3.3x and 1.1x, plus 1 MiB for each counted hedge. |
| 45e30e9 | The cache's peak is the least of three walks. | Kept. A walk is not atomic, and can count a workspace and its replacement. |
| 25fe9a7 | An executor could exit if its disk filled while it started. | The executor is fixed and the exception removed. |
| 25fe9a7 | The quorum test lost `--timeout 2s`. | It now runs with and without. With it, 76 passes only if the executor's reply missed the deadline. |
| cd7ff7b | An unmount could stay `busy` for a minute after its last user had gone. | Restored to one attempt. The package has its own mount namespace, so no other program inherits its bind mounts. |
| cd7ff7b | The atomic capture test repeats after `busy`. | Kept. It asserts on the capture's content, and `busy` is a valid answer while files move. |
| cdda82a | Dead lazy mounts are accepted only after a shutdown. | Stricter than before, and right. |
| 11e6e9d | The resizing test peaked at five nodes. | Restored to nine. |
