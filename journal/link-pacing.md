# Raft on a saturated link

Reads, uploads and repair shared each storage node's link with Raft, and only re-encoding was paced (pack-maintenance.md).

## Reproduction

Five 4-core storage VMs in three zones 3 ms apart, each capped at 200 Mbit/s both ways by a queue outside its TCP stack. Thirty executors without peer sharing each import 24 MB of random bytes at once,
and then each read three of those workspaces. Another executor commits one small file every 50 ms through the CLI. Each cell lists the runs; the first two columns ran alternately.

| | no pacing (306a89e) | paced, halving at each pause | paced, as now |
| --- | --- | --- | --- |
| imports: terms | 11, 13 | 0, 0 | 0 |
| imports: slowest small commit | 6.5 s, 11.9 s (failed) | 361, 330 ms | 372 ms |
| imports: duration | 23, 24 s | 47, 48 s | 47 s |
| reads: terms | 10, 8 | 0, 0 | 0 |
| reads: slowest small commit | 14.8 s, 10.8 s (both failed) | 433, 329 ms | 359 ms |
| reads: duration | 27, 23 s | 43, 43 s | 33 s |

The durations without pacing are flattered, since some of those transfers failed. Even so, **pacing costs bulk throughput on a saturated link**: the links need 17 s for either phase.
In the last run the busiest node sent at its link's rate for the whole read phase, and twice as much as the others. The imports delivered 1.44 times their bytes, probably from hedges, at about half of the links' rate.
We did not find out why. A follower also pauses while the leader's link is congested, because its only stream leads there.

A first attempt on one machine, with network namespaces and `tc tbf`, caused no election with CUBIC or BBR: the slowest commit took 405 ms. The likely reason is that the kernel limits the bytes
that each local socket has in a local queue, which it cannot do for a switch or a hypervisor. Pacing there changed a wiped node's repair from 10.4 and 6.7 s to 7.6 and 9.0 s. Repair was not tried under the VMs' caps.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Mark Raft's packets with a priority | It helps only where every queue honours the mark, and a cloud's rate limiter usually does not. |
| A longer or adaptive election timeout | Commits would still wait in the queue, and failover would be slower. |
| A configured rate | Wrong by default on most links. |
| The latency of probe RPCs, as for re-encoding | It also rises when processors are busy, and would then throttle reads that somebody waits for. |
| **How long Raft's bytes stay unacknowledged, from `TCP_INFO`** | The peer's kernel answers, so processors do not matter. It covers both directions and loss, and adds no traffic. |

While bulk bytes flow, a node samples its Raft streams every 20 ms. When one is 45 ms late and none has been timely for 75 ms, all bodies beyond their first 64 KiB pause, which drains the queue.
They resume at half the throughput. The rate grows only while it is in use, and starts at 32 MiB/s, because bytes in a socket's buffer cannot be recalled: after a restart a node needs about 0.7 s of demand to reach 1 GB/s.
Nothing is paced while all Raft streams are on loopback.

Two mistakes:

- Pending bytes were first dated by the tick that saw them. A late acknowledgement could then pass as timely, and the simulated link of the unit test once had a queue of 390 ms. With the kernel's
  timestamps and slower growth, the worst of 36 runs is 197 ms, at 86 to 92% utilization.
- Halving the current rate at each pause left the leader at the minimum of 4 MiB/s, apparently because it also pauses when all followers' links are congested. The estimate now falls by at most a tenth a pause.

## A higher threshold

Delayed ACKs between virtual machines took up to 49 ms, so the threshold is now 55 ms. Responses to reads that a run waits for are counted, and never paused.
Re-encoding lost its own feedback on the latency of probes, since this pacer covers its transfers too.

Resuming at 70% of the throughput instead of 50% gained nothing on links capped at 400 Mbit/s (11.4 and 10.5 s, against 11.1 and 10.9), and raised the simulated queue to 246 ms. It stays at half.

## Every response is paced

The exemptions [cost elections](bugs/cold-reads-stop-commits.md). One machine does reproduce a full queue if the rate limit is in a router's network namespace, because forwarding detaches a packet from its socket.
There, 48 cold runs on 12 executors read files of 200 kB from three nodes with 100 Mbit/s and a queue of 200 ms:

| | new terms in 30 s | longest gap between another workspace's commits |
| --- | --- | --- |
| 6d97976 | 4 to 22 | 21 to 26 s |
| every response paced beyond 4 KiB, one run | 0 | 0.4 s |

The second run sent 743 MB, which is 66% of the links' rate.

- **Shares instead of priorities.** Calls, waiting reads and bulk transfers have 4, 4 and 1 waiters at the limiter. Strict priority was rejected on paper: bulk reads end after 10 s without a byte, and repair would stop.
- **Calls during a pause.** They must pass, because a follower also pauses for a dead leader, and route probes are 9 kB. My first version let them pass at the current rate.
  With only responses of 60 kB, the simulated queue then reached 311 ms, against 206 ms for bulk reads. At 1 MiB/s it reaches 220 ms.
- **Call streams** are not paced, since a reply that waits would hold up those behind it. Their one large part that is optional, a mount's difference, is left out while other transfers wait. The executor then reads it from any replica.

## Content leaves a congested log

[An overload paused all commits](bugs/saturated-link-pauses-commits.md). The trials had three storage nodes, each behind a router with 50 Mbit/s and a queue of 50 ms, and seven executors, all on three shared cores.
Runs arrived for 40 s, mounted one workspace and committed a file of 200 kB. Another namespace committed a few bytes every 100 ms. Saved runs are counted after 50 s.

The same bytes in files of 400 kB, which exceed the inline limit, caused no backlog and no gap above 0.2 s. So the leader now sets `is_log_congested` in its responses, and executors then keep only 4 KiB inline.

| offered runs/s | build | saved runs | longest gap, s |
| --- | --- | --- | --- |
| 12 | before; three runs, alternating with the next row | 276, 229, 217 of 480 | 7.1, 4.3, 3.5 |
| 12 | the signal | 480, 480, 480 | 0.6, 0.8, 0.8 |
| 30 | before | 201 of 1,200 | 3.9 |
| 30 | the signal | 199 | **25.8, with two elections** |
| 30 | the signal, and four uploads at a time for each executor | 1,048, 1,070 | 0.6, 0.6 |
| 45 | the same | 1,327 of 1,800 | 2.1 |
| 40, of 50 kB, on 25 Mbit/s | the same | 1,458 of 1,600 | 2.4 |

- **The signal** is the unsent bytes of the streams to most followers. The latency of the log was rejected on paper: it also rises with busy processors, for which packs cost more. The first version counted streams, and never fired, because each follower has an idle second one.
- **Its duration.** The packs end the backlog at once. With a fixed 30 s, each end let a burst of inline commits in, with gaps of 1 to 7 s. It now lasts until the pacer has had no pause for 5 s.
- **Commits that began before** have a budget of 256 KiB in the log for each namespace, in place of 2 MiB. Its gain was not measured by itself.
- **The uploads.** Without a bound, the backlog of commits became hundreds of connections, and each node's queue dropped over 2,000 packets a second.

## The receiver admits uploads

Four uploads for each executor are still 120 for 30 executors. The pacer delayed only the reads of a body, and by then its first 200 kB had crossed the link.

| option | verdict |
| --- | --- |
| Fewer upload slots while the link is congested | A stalled sender would hold one for 10 s, and the first burst comes before any signal. Rejected on paper. |
| A signal to the executors | It too comes after the first burst. Rejected on paper. |
| **`Expect: 100-continue` above 16 KiB, and the pacer charges the first 256 KiB before the first read** | Chosen. It costs each such upload a round trip. |

An executor also takes the log for congested until 5 s after the first response that says otherwise, because a new leader has seen no backlog. The two changes were measured only together.

Three storage nodes behind routers, 30 real executors, and about twice the capacity for 35 s. The builds ran alternately on an idle 32-core machine, with 8 cores for each row.

| file; link | saved runs, before | after | longest gap of another namespace in s, before | after | new terms, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 200 kB; 50 Mbit/s | 437, 1,012, 985 | 1,062, 1,111, 1,223 | 10.9, 3.9, 6.0 | 0.6, 0.8, 0.4 | 0, 0, 0 | 0, 0, 0 |
| the same, leader killed | 678, 746, 509 | 797, 828, 1,014 | 7.5, 7.9, 7.2 | 3.6, 3.6, 1.1 | 3, 3, 6 | 3, 3, 3 |
| 400 kB, never inline | 176, 155, 145 | 365, 421, 380 | 13.1, 17.7, 17.9 | 0.4, 0.3, 0.3 | 1, 2, 5 | 0, 0, 0 |
| 50 kB; 25 Mbit/s | 1,292, 1,350, 1,732 | 2,069, 1,802, 2,185 | 7.6, 3.4, 8.0 | 3.3, 3.4, 0.8 | 1, 1, 2 | 1, 1, 0 |

**The gaps that remained came from the end of the signal.** Paced uploads cause few pauses, so it expired, and a new leader never had it. Every waiting commit then went inline at once.
Now each node takes its log for congested while uploads wait 250 ms for a link that has had a pause. In one run each of 120 s with the leader killed, the longest gap fell from 2.8 to 0.4 s, and the dropped packets from 136,000 to 7,000.
