# A thousand executors

The goal: 1,000 executors, 15,000 workspaces and 111 runs a second of 140 s each, for 30 minutes on one machine; and the overhead per run on separate machines.
**The run on one machine failed, and no run lasted 30 minutes.** Every figure is from a single run.

## One machine

A 32-core VM that other jobs loaded heavily (load average 50 to 200 before we started), five storage nodes, `GOMAXPROCS=2` for executors, workspaces of 100 kB,
and all data in RAM: ext4 without a journal on a loop device over tmpfs, and from attempt 3 on plain tmpfs for storage.

| attempt | result | cause |
| --- | --- | --- |
| 1 | Starting the executors was enough. No workspace could be created in 60 s, and the cluster went through 85 terms in 200 s without recovering. | Each waiting executor polled for the leader 20 times a second, and each poll that found no idle connection began a TLS handshake. This is from the logs and the code: the profile was lost. |
| 2, with the limits below | The same start: no election after the first, and no warning from any executor. Under load, most runs failed. | The scheduler gave each of 1,005 processes an equal share, so the log's sync to RAM averaged 16 ms and heartbeats were late. A status request averaged 97 ms. |
| 3, with priority for storage | No election, but the load average passed 2,000 after 150 s, and we stopped it. | Each unmount calls `statmount` on every newer mount of the machine. One executor caches the answers; 1,000 each repeat them, under the kernel's namespace lock. |
| 4, with that check patched out | Steady for 270 s. Then 17,600 threads piled up, and the machine ran out of process IDs at 420 s. | Each unmount syncs the upper file system (unmount.md). An executor bounds its own syncs, but all shared one file system, which did not keep up with 111 a second. |

The runs of attempts 3 and 4 were never checked. Their causes need many executors on one kernel, so we changed nothing for them. The next attempt should give
executors separate file systems, and needs a usage check that is not linear in the machine's mounts.

The changes after attempts 1 and 2, of which the first three were only measured together:

- A client with a dial older than 100 ms starts no other dial to that address, and drops a waiting dial when its request ends.
- A server accepts at most 250 connections a second per core.
- A client has one poll outstanding per node, and waits eight times the poll's latency before the next.
- A status request no longer takes a database snapshot. On a node that was later overloaded, its handler averaged 0.03 ms.

Batched lease renewals, follower reads, trackers sharded by workspace and jittered retries existed already.

## Separate machines

4-core AMD EPYC VMs in three zones 3 ms apart, whose network tunnels used the same cores. docs/sizing.md has the commands and the main tables.
The runs with 10 and 100 executors used 314ab21, before the changes above, and the one with 800 used ef8ffce or a build minutes older, while earlier packs were due for re-encoding.
With several executors on a machine a run also calls `locate`, which probably explains why 10 were fastest. Only one run in nine or ten was cold.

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

### Raising the rate

800 executors, nine storage nodes, `--workspaces 3000 --mean-size 50KB --run-time 2s --warmup 5s --duration 15s --retry-timeout 20s`, 80329fd.

| runs/s | p50 | p99 | unsaved | entries/s | busy cores of the leader's 4 | time in its apply loop |
| --- | --- | --- | --- | --- | --- | --- |
| 500 | 81 ms | 294 ms | 0 | 1,660 | 3.0 | 38 to 48% |
| 1,000 | 18 s | infinite | 2,236 of 19,889 | 1,400 to 1,900 | 3.4 | 83 to 88% |

No answer was wrong. **The bottleneck is the leader's CPU**, of which the tunnel and kernel took 1.2 cores. In its profile at 1,000, TLS handshakes are 40%, proposals 20% and apply only 5%, so the apply
loop was mostly waiting for a core. HTTP/1.1 needs a connection per outstanding request, and closes it on a timeout. The accept limit keeps Raft mostly alive (two elections), but handshakes still
displace useful work. overload.md has the fixes.
