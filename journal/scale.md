# A thousand executors

The goal: 1,000 executors, 15,000 workspaces and 111 runs a second of 140 s each, for 30 minutes on one machine; and the overhead per run on separate machines.
The run on one machine passed at the eighth attempt. Every figure is from a single run.

## One machine: the first four attempts

A 32-core VM that other jobs loaded heavily (load average 50 to 200 before we started), five storage nodes, `GOMAXPROCS=2` for executors, workspaces of 100 kB,
and all data in RAM: ext4 without a journal on a loop device over tmpfs, and from attempt 3 on plain tmpfs for storage.

| attempt | result | cause |
| --- | --- | --- |
| 1 | Starting the executors was enough. No workspace could be created in 60 s, and the cluster went through 85 terms in 200 s without recovering. | Each waiting executor polled for the leader 20 times a second, and each poll that found no idle connection began a TLS handshake. This is from the logs and the code: the profile was lost. |
| 2, with the limits below | The same start: no election after the first, and no warning from any executor. Under load, most runs failed. | The scheduler gave each of 1,005 processes an equal share, so the log's sync to RAM averaged 16 ms and heartbeats were late. A status request averaged 97 ms. |
| 3, with priority for storage | No election, but the load average passed 2,000 after 150 s, and we stopped it. | Each unmount calls `statmount` on every newer mount of the machine. One executor caches the answers; 1,000 each repeat them, under the kernel's namespace lock. |
| 4, with that check patched out | Steady for 270 s. Then 17,600 threads piled up, and the machine ran out of process IDs at 420 s. | Each unmount syncs the upper file system (unmount.md). An executor bounds its own syncs, but all shared one file system, which did not keep up with 111 a second. |

The runs of attempts 3 and 4 were never checked.

The changes after attempts 1 and 2, of which the first three were only measured together:

- A client with a dial older than 100 ms starts no other dial to that address, and drops a waiting dial when its request ends.
- A server accepts at most 250 connections a second per core.
- A client has one poll outstanding per node, and waits eight times the poll's latency before the next.
- A status request no longer takes a database snapshot. On a node that was later overloaded, its handler averaged 0.03 ms.

Batched lease renewals, follower reads, trackers sharded by workspace and jittered retries existed already.

## One machine: `test/soak`

The same VM, with 128 GB, while other jobs used about 3 to 8 of its cores. The nodes are static builds with default flags, on the overlay backend, in one mount namespace. The test departs from a plain cluster in four ways,
each of which stands in for separate machines:

- Each executor has its own journaled ext4, on a loop device over RAM. That removes attempt 4's shared sync, and makes an executor's fsync cheap. The five storage nodes share the VM's one disk.
- Storage, the runs and the executors have CPU weights of 4, 2 and 1.
- Executors have `GOMAXPROCS=2`.
- The mount points and the imported trees are on tmpfs.

A control group caps the threads at 24,000, and the test kills its nodes at 22,000.

| attempt | result | cause |
| --- | --- | --- |
| trial, 100 executors, runs of 10 s | 30 s, p99 89 ms, no wrong answer | |
| 5, 300 executors, runs of 60 s | Collapse after 140 s. The test killed the nodes at 22,004 threads. | Unmounts called `statmount` for each other's mounts (unmount.md). |
| 6, devices cached in shared memory | Mounts took seconds after 220 s, and we stopped it. | Each unmount listed about 10,000 mounts under the same lock. |
| 7, shared scans (881e8b1) | Steady, with no failed call. We stopped it unchecked after 11 minutes. | Storage still grew by about 30 MB a minute, to 1.17 GB. |
| **8, smaller caches (74d7c3e)** | **Passed.** | |

Attempt 8 played 280 s of warmup and 30 minutes. All runs were saved, with no wrong answer and no retryable error. Over the 199,773 measured runs, p50 was 33 ms and p99 109 ms, with 348 reruns per 1,000 runs,
because a workspace has only about 20 files. 15,200 to 15,700 mounts were open. Storage used 5.3 cores, the executors 8.7 and the runs 1.0. The churn test below ran on the same machine throughout.

| minute | p50, ms | p99, ms | open on the busiest | storage RSS, mean / largest, MB | executor RSS, mean / largest, MB | threads |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 42 | 124 | 1,516 | 793 / 932 | 36.8 / 48 | 10,783 |
| 2 | 36 | 115 | 1,489 | 792 / 935 | 37.4 / 50 | 10,883 |
| 3 | 36 | 110 | 1,488 | 796 / 951 | 37.8 / 50 | 10,969 |
| 4 | 43 | 146 | 1,528 | 790 / 952 | 38.0 / 52 | 11,077 |
| 5 | 36 | 99 | 1,490 | 804 / 952 | 38.4 / 52 | 11,171 |
| 6 | 32 | 93 | 1,500 | 816 / 958 | 38.7 / 52 | 11,221 |
| 7 | 32 | 98 | 1,515 | 810 / 976 | 38.8 / 52 | 11,268 |
| 8 | 35 | 112 | 1,519 | 812 / 979 | 39.0 / 53 | 11,322 |
| 9 | 35 | 124 | 1,497 | 810 / 938 | 39.1 / 56 | 11,369 |
| 10 | 35 | 125 | 1,541 | 830 / 981 | 39.1 / 54 | 11,418 |
| 11 | 38 | 127 | 1,571 | 832 / 992 | 39.2 / 55 | 11,453 |
| 12 | 43 | 151 | 1,566 | 800 / 942 | 39.4 / 55 | 11,528 |
| 13 | 41 | 146 | 1,522 | 796 / 933 | 39.6 / 56 | 11,573 |
| 14 | 35 | 104 | 1,524 | 803 / 948 | 39.8 / 56 | 11,626 |
| 15 | 32 | 115 | 1,474 | 817 / 944 | 39.9 / 56 | 11,656 |
| 16 | 35 | 108 | 1,498 | 820 / 948 | 40.0 / 56 | 11,681 |
| 17 | 31 | 108 | 1,490 | 815 / 968 | 40.0 / 56 | 11,716 |
| 18 | 30 | 99 | 1,517 | 821 / 982 | 40.3 / 57 | 11,742 |
| 19 | 30 | 120 | 1,493 | 835 / 993 | 40.3 / 55 | 11,772 |
| 20 | 31 | 90 | 1,501 | 831 / 962 | 40.2 / 56 | 11,787 |
| 21 | 34 | 86 | 1,452 | 839 / 998 | 40.5 / 56 | 11,819 |
| 22 | 28 | 89 | 1,436 | 842 / 1,013 | 40.7 / 56 | 11,862 |
| 23 | 25 | 78 | 1,458 | 825 / 955 | 40.8 / 56 | 11,880 |
| 24 | 26 | 74 | 1,464 | 839 / 985 | 40.8 / 56 | 11,896 |
| 25 | 24 | 73 | 1,436 | 837 / 1,000 | 40.9 / 58 | 11,913 |
| 26 | 27 | 81 | 1,499 | 793 / 937 | 41.0 / 56 | 11,932 |
| 27 | 29 | 96 | 1,500 | 826 / 987 | 41.1 / 57 | 11,942 |
| 28 | 28 | 76 | 1,557 | 839 / 1,032 | 41.1 / 58 | 11,954 |
| 29 | 25 | 74 | 1,590 | 859 / 1,009 | 41.2 / 58 | 11,967 |
| 30 | 27 | 77 | 1,611 | 852 / 1,010 | 41.3 / 57 | 11,982 |

Latency has no upward trend. It fell in the last ten minutes, when the other jobs left about three more cores idle.

### Memory

We took a heap profile of each storage node every two minutes. Without cgo, Pebble's memory is on the Go heap, so the resident set is about twice the live heap.

| part of the leader's live heap | attempt 7, minutes 0 to 10 | attempt 8, minutes 4 to 35 |
| --- | --- | --- |
| memtables | 136 MB | 136 MB |
| block cache | 13 to 202 MB, and rising | between 62 and 114 MB |
| record cache | 10 to 19 MB | between 8 and 13 MB |
| pack indexes | 1 MB | 0 to 10 MB, and rising |
| all | 307 to 534 MB | between 394 and 442 MB |

So the earlier growth was the block cache, and no leak. Its bound, which includes the state's memtables, fell from 384 to 224 MiB, and it now fills during the warmup. The record cache was halved.
The figures for 100 million rows in raft-storage.md are from the larger cache; apply-throughput.md has both sizes. With the smaller one and 40 million rows, in 2 GB of state, the median commit took 0.99 to 1.06 times an empty cluster's, over four rounds.

Memory is nearly level, but not flat. A line through the 30 samples rises by 1.6 MB a minute on a storage node, or 6% in all. The only part that we saw grow is the cache of pack indexes, which accounts for about half of that.
It kept the indexes of deleted packs until it was full. An unused index now expires after 15 minutes; no long run has had that change.
An executor's mean rose by 0.13 MB a minute, and by 0.08 in the last ten. 26 MB of it are the shared executable, and its live heap averaged 6 MB. Go keeps every thread that it has started, so their number follows each process's peak.

The churn of collection.md, which had grown to 821 MB in 24 minutes, now stayed between 544 and 657 MB from minute 3 to minute 35, with a live heap of 205 to 274 MB.
In a 14-minute run before the caches shrank it levelled off too, at about 620 MB, so their size does not explain the earlier growth, and we did not find what did.

### Raising the rate on one machine

4d172fc with 1,000 executors, `-rate 55.5 -run Soak/ramp`: for each rate 3,000 new workspaces, runs of 5 s, 10 s of warmup and 20 s measured. The VM was otherwise almost idle.

| runs/s | p50, ms | p99, ms | cores: storage, of which the busiest node | executors | runs | idle |
| --- | --- | --- | --- | --- | --- | --- |
| 111 | 24 | 55 | 5.1, 1.5 | 8.2 | 1.1 | 19.7 |
| 166 | 26 | 62 | 6.4, 2.0 | 10.1 | 1.5 | 15.4 |
| 222 | 28 | 78 | 7.2, 2.4 | 11.2 | 1.9 | 12.2 |
| 277 | 35 | 106 | 7.8, 2.4 | 11.9 | 2.1 | 9.8 |
| 333 | 204 | 5,197 | 8.8, 2.8 | 17.5 | 2.8 | 1.3 |

Every run was saved and right at every rate. **The bottleneck is the one kernel's mount operations, on saturated processors.** At 333 runs a second, which is about 500 mounts with the reruns, hundreds of threads waited for machine-wide locks:
310 for the namespace lock, 175 to unregister a file system's backing device, and 130 for the directory that holds all mount points. The executors took 17.5 cores, of which about 5.5 are the cost of 1,000 processes without runs.
Storage was not the limit: its busiest node used 2.8 cores.

Two earlier ramps are not comparable, because the benchmark scraped all executors each second, which took about ten cores. The one after attempt 8 held 222 runs a second (p99 117 ms) and broke at 333, with unmounts that timed out.
The other, on d839056 beside other jobs, broke at 222. Neither had a wrong answer or an unsaved run.

## Separate machines

4-core AMD EPYC VMs in three zones 3 ms apart, whose network tunnels used the same cores. [earlier-figures.md](earlier-figures.md#real-executors) has the commands and the tables.
The first runs with 10 and 100 executors used 314ab21, before the changes above, and the one with 800 used ef8ffce or a build minutes older, while earlier packs were due for re-encoding.
With several executors on a machine a run also calls `locate`, which probably explains why 10 were fastest. Only one run in nine or ten was cold.

### 10, 100 and 800 executors again

4af19b8 without cgo, after link pacing, HTTP/2 commands and the smaller caches. One cluster of nine storage nodes served the three sizes in turn, each with new executors and workspaces, before any pack was due for re-encoding.
The executors now ran on 8-core VMs (10, 15 and 15 of them, against 10, 20 and 40 of 4 cores), so the gain cannot be attributed to the build. Overhead per run in ms, first runs; repeat:

| executors | p50 | p99 | p99, light and warm | p99, light and cold |
| --- | --- | --- | --- | --- |
| 10 | 37; 26 | 161; 142 | 101; 75 | 334; 366 |
| 100 | 63; 36 | 189; 138 | 139; 92 | 396; 314 |
| 800 | 47; 38 | 167; 139 | 122; 97 | 293; 200 |

There was no wrong answer, unsaved run, retryable error or election. Before each size we set every executor machine's clock to a storage node's, by timing the change of the `Date` header on its metrics port.
Measured the same way just before and after the traffic, no offset exceeded 4 ms, with an uncertainty of up to 4 ms.

### The full trace, for 13 minutes

80329fd with 1,000 executors on 25 machines, five storage nodes, and the trace of the first section, which is built to keep about 1,500 runs open on the busiest workspace. Runs arrived for 524 s.
All 57,701 were saved, with no wrong answer, retryable error or election. The p99 of the last 244 s was 133 ms, with 340 reruns per 1,000 runs.

| interval ending at, s | p50, ms | p99, ms | largest storage RSS, MB | largest executor RSS, MB |
| --- | --- | --- | --- | --- |
| 292 | 53 | 124 | 1,085 | 53 |
| 365 | 52 | 124 | 1,100 | 57 |
| 451 | 55 | 138 | 1,154 | 59 |
| 524 | 54 | 120 | 1,202 | 63 |

Latency shows no trend. Memory rose by 11% and 19%, and the run is too short to tell caches that are filling from a leak. The leader used one core.

### A zone's loss

800 executors on 40 machines, and nine storage nodes. The leader's zone was cut off for 30 s. In the first two runs, all was saved and right. The third was not checked: we stopped its executors before three shards had finished. Those in the lost zone waited for its return,
so the p99 of all runs is 33 s. For the other two zones:

| build | p99 of a mount during the loss, over 5 s windows | longest interval without a commit in the cluster |
| --- | --- | --- |
| ef8ffce | 3.1 to 5.0 s | 1.0 s |
| 80329fd, which leaves a silent tracker once the next one answers | 3.3 to 4.9 s | 0.8 s |
| probing a tracker in another zone | 1.2 to 5.0 s | 0.15 s, so the leader was apparently in another zone this time | |

We expected the second build to fix it. But with three of nine trackers lost, the next one is silent too for one workspace in twelve, and each cost 2 s.
With the third build, over the first 20 s of the loss, the p99 overhead fell from 4.9 to 1.6 s, and the share of runs over 2 s from 5.6% to 1.0%. Part of that may be the missing election.
The rest is probably the 3 s timeout on peers in the lost zone, which we did not confirm.
The zone's return hurts as well: its 2,000 waiting calls arrive at once, and the median mount in the other zones took about 1.6 s for 5 s. In the first run that also caused two elections. overload.md continues this.

### Everything reconnects

- All 800 executors were killed and restarted, twice. Commits stopped for 1.4 and 1.6 s, the slowest run took 3.1 and 3.7 s, and the next 5 s were normal.
- All storage nodes were killed under load. Two did not restart, because our script started them before the old processes had released their ports. A cluster that restarts as a whole needs every
  voter (recovery.md), so it was down for 108 s, and 3,529 runs exhausted their 60 s of retries. It had a leader 0.8 s after those two started, with all executors calling it, and no answer was wrong.

### Cold reads

With links of 100 MB/s, 3, 5 and 9 storage nodes delivered 223, 355 and 565 MB/s. Executors received 9 to 11% more bytes than the data has, probably from hedges.
A first round is discarded because its runs started late and overlapped: it gave 144, 299 and 548.

We repeated it after link pacing (link-pacing.md), with the unpaced release as a control, in the order of the columns. The six clusters shared nine 4-core VMs, and one was read at a time, by 40 executors on 15 VMs of 8 cores.

| storage nodes | 4af19b8, MB/s | c0bf5ff, MB/s | 4af19b8, second workspace, MB/s |
| --- | --- | --- | --- |
| 3 | 193 | 226 | 170 |
| 5 | 308 | 326 | 258 |
| 9 | 514 | 502 | 481 |
| bytes received beyond the data | 3 to 4% | 12 to 18% | 2 to 10% |
| Raft terms that began during the reads, with 3, 5 and 9 nodes | 0, 0, 0 | 12, 1, 0 | 0, 0, 0 |

**The paced build reads 15 to 25% slower than the control with three nodes, and 6 to 21% slower with five.** With nine the difference is within the spread. We did not find out why its second round was slower.
The unpaced reads also caused elections in the idle clusters on the same links, paced ones included: a node can pace only its own traffic.

### Raising the rate

800 executors, nine storage nodes, `--workspaces 3000 --mean-size 50KB --run-time 2s --warmup 5s --duration 15s --retry-timeout 20s`, 80329fd.

| runs/s | p50 | p99 | unsaved | entries/s | busy cores of the leader's 4 | time in its apply loop |
| --- | --- | --- | --- | --- | --- | --- |
| 500 | 81 ms | 294 ms | 0 | 1,660 | 3.0 | 38 to 48% |
| 1,000 | 18 s | infinite | 2,236 of 19,889 | 1,400 to 1,900 | 3.4 | 83 to 88% |

No answer was wrong. **The bottleneck is the leader's CPU**, of which the tunnel and kernel took 1.2 cores. In its profile at 1,000, TLS handshakes are 40%, proposals 20% and apply only 5%, so the apply
loop was mostly waiting for a core. HTTP/1.1 needs a connection per outstanding request, and closes it on a timeout. The accept limit keeps Raft mostly alive (two elections), but handshakes still
displace useful work. overload.md has the fixes.
