# Degrading under overload

Past its limit the cluster used to collapse (scale.md): TLS handshakes took 40% of the leader's processor time, it lost elections, and a returning zone slowed everybody.

The load tests here had nine 4-core storage VMs and about 800 executors on 14 or 15 8-core VMs, in three zones 3 ms apart. Network tunnels took about 1.4 of a busy leader's 4 cores. A trace is
`--workspaces 3000 --run-time 2s --warmup 5s --duration 25s --retry-timeout 20s`. Each figure is from one run, and the builds also differ by unrelated work.

## Connections

| 500-byte request over loopback, three runs | HTTP/1.1 | HTTP/2 |
| --- | --- | --- |
| one caller, µs | 127 to 165 | 183 to 232 |
| 150 callers on one client, µs a request | 14 to 16 | 50 to 61 |

HTTP/2 bounds the connections and survives a timeout, but it is slower. So a command uses HTTP/1.1 while few are outstanding to its address, and overflows to one HTTP/2 connection. With a fixed two on HTTP/1.1, 150 writers
committed 2,730 to 3,080 times a second, against 2,950 to 3,440 before. The limit now grows with each quick answer and is reset by a failure, so only a server that can afford handshakes gets them. Alternately on 8 cores, six values each:

| `BenchmarkWriters`, on a tree of 8,000 files | before | after |
| --- | --- | --- |
| one writer, commits/s | 169 to 298 | 184 to 230 |
| 150 writers, commits/s | 3,000 to 3,680 | 3,300 to 4,130 |
| a new cluster's first burst of 150 commits, ms | 120 to 164 | 84 to 119 |
| its second burst, in which the pool grows, ms | 37 to 55 | 76 to 83 |
| 150 appends to one file, ms | 458 to 738 | 585 to 805 |

A server that offers no HTTP/2 is remembered for a minute, which keeps a rolling upgrade working. The shared connection ends after 3 s of unacknowledged bytes, because no request's timeout closes it.

Both ends of a new connection cost 1.8 to 2.3 ms, 1.4 to 2.3 ms with the node's files parsed once, and 1.0 to 1.7 ms with session resumption as well. That is a small gain, since the key exchange remains.
The files are still read for each connection, and a change discards the client's sessions. On resumption `crypto/tls` checks the chain again for expiry and against the current CAs, which a test confirms.

## Each fix exposed the next

With 50 kB workspaces. Counts are the leader's, over 30 s.

| build | runs/s | accepted connections | terms | what was wrong |
| --- | --- | --- | --- | --- |
| released | 1,000 | 21,000, and 16,000 on its successor | 2 | Handshakes. One follower also answered 37,000 polls for the leader. |
| HTTP/2, long polls, 64 mounts at a time | 1,000 | 3,700 | 0 | Waiting mounts filled the request budget, so commits could be refused. Their catch-up differences took 19% of the processor time. |
| a bounded mount queue, and differences from followers while mounts wait | 1,500 | 10,500 | 15 | Every new leader received all waiting calls at once, and lost the next election. |
| read slots, and a longer backoff on `busy` | 1,500 | 7,500 | 0 | 86,000 of 145,000 proposals were refusals. |
| executors hold their own backlog (500 kB workspaces) | 1,500 | 2,600 | 0 | No refusal. |

- **Long polls.** A call that waits asks followers who leads. They now answer when that changes, or after 2 s. In `BenchmarkFailover`, alternately and three times each, the longest interval without a commit was 72 to 124 ms before
  and 75 to 87 ms after for a killed leader, 418 to 441 and 407 to 439 ms for a paused one, and 422 to 434 and 403 to 435 ms for one cut off.
- **Mounts wait, commits do not.** A mount is new work, and a commit ends work that is already paid for.
- **Read slots.** Go has no goroutine priorities, and a limit in the handler comes after TLS and HTTP have been paid for. With over 256 requests in progress, a connection from an executor yields once after each read, and only two per core may do so
  at a time. Admission thus follows the speed of the run queue, and the rest stays in socket buffers.
- **The backlog.** After a refusal or an attempt of 1 s, an executor sent two mounts at a time for 5 s. [A slow network](#a-slow-network) changed that rule.

## Result

11d81c7, 798 executors, 500 kB workspaces. No answer was wrong, no call failed as retryable, and there was no election.

| offered runs/s | saved runs/s while busy | p50 | p99 | reruns per 1,000 | unsaved |
| --- | --- | --- | --- | --- | --- |
| 500 | 500 | 100 ms | 541 ms | 292 | 0 |
| 750 | 600 to 710 | 1.2 s | 18 s | 1,014 | 47 of 22,324 |
| 1,000 | 450 to 680 | 9.9 s | 50 s | 1,361 | 78 of 29,819 |
| 1,500 | 550 to 830 | 21 s | 84 s | 1,426 | 234 of 44,585 |

Throughput holds, and the excess waits. **The bottleneck is still the leader's processors**, at 1,900 to 2,300 proposals a second: system calls are a quarter of its profile, request handlers a fifth, apply an eighth and compaction a tenth.
Reruns make it worse. The busiest workspace gets 12% of all runs and has few files, so longer latency means more conflicts and more mounts. The unsaved runs that the reports list had conflicted 50 times there, which is the benchmark's limit.

With 54 executors on a machine, a backlog of thousands of mounts also made that machine unresponsive for minutes, which spoiled three early runs.

## Busy workspaces

The traces above lasted 30 s. In longer ones [on separate machines](cells.md#on-separate-machines), `bench scale steady` offered each cell about the rate that it can sustain. Within minutes each fell behind, and none recovered before I ended the trial.
One leader, offered 1,400 runs and 980 commits a second, over 8 s:

| | |
| --- | --- |
| commits a second | 240 |
| mounts answered a second, repeats included | 1,250 |
| bytes sent for each | 336 kB. A mount that does not wait has 20 rows, with 1 kB of content each. |
| share of the profile in `readCatchUp`; in apply | 32%; 8% |

The busiest workspace gets 7% of the runs. A mount names its executor's cached generation when it arrives, and then waits in the executor's throttle. So its difference grows with the wait, up to 4,096 rows and 1 MB of content, and slower replies lengthen the wait.
A reply that misses its 3 s is computed and sent again. The load machine was 90% busy with those replies, which 1,000 real executors would not be, so I cannot say how much of the fall is its own.

Commit cd0481a reads the cached generation after the wait, and the next commit removes it. One storage node, base and change alternating, three trials each:

| | before | with it |
| --- | --- | --- |
| idle machine, one core, 1.3 times its rate: runs a second | 535, 431, and one that timed out | 533, 422, 379 |
| busy machine, 1,200 offered: kB a mount, two windows a trial | 171, 244, 189, 160, 94, 58 | 60, 111, 62, 77, 70, 65 |
| the same: commits a second | 321, 397, 342, 194, 157, 86 | 417, 433, 403, 190, 284, 220 |

On one core, commits waited as long as mounts, with a p99 of 15 to 50 s. So that backlog was ahead of admission, where the change cannot help, and where commits have no priority.
On the busy machine the replies shrank, but commits still fell against mounts. That is no cure, and the timings there are noise, so I removed it.
Left to try: that change together with one outstanding difference for each executor and workspace, and no difference in the reply to a repeat.

## A slow network

With 40 ms of delay in the fault suite's proxies, the p99 of a run was 22 to 30 s at 111 runs a second. The guess was that appenders had left their chain for exclusive reservations, or lost them to revocations.
Both were wrong: appenders needed two attempts, and their commits had a p99 of 7 s where mounts had 32 s. One run each, at load averages of 100 to 380:

| build | proxy | mount p99, s | run p99, s |
| --- | --- | --- | --- |
| 53cc2b5 | as it was | 56 | 65 |
| before this change | as it was | 32, 32 | 40, 35 |
| the same without the executor's throttle | as it was | 9.6 | 34 |
| before this change | any number of reads in flight | 3.1 | 9.0 |

- **The proxy was the first cause.** It reads 64 kB, sleeps and writes, so a connection carries 1.6 MB/s. The leader sent each follower 34 MB for 13 s of traffic, which takes 21 s.
  The fault tests keep that behavior, and `all-links-with-latency` measures latency alone.
- **The throttle was the second, and is in 53cc2b5 too.** One attempt of a second limited an executor to two mounts at a time, and those that queued behind them stayed in that queue after the overload.
  Five executors then made a few dozen mounts a second, whatever the leader could do.

Now only a `busy` from the leader starts the throttle, for that namespace, and its limit doubles each second. The leader says `busy` after a wait of 2 s, before the client's timeout.
That cannot help a saturated link. Through the old proxy, one run with this rule alone had a run p99 of 50 s and 121 failed calls, at a load average above 300.
One with [cached deltas and call streams](request-path.md) too had a mount p99 of 3 to 5 s and a commit p99 of 15 to 17 s. With reads in flight and this rule alone, one run gave 19 s at that load. An idle machine has not been measured.

## Namespaces

The mount queue was one FIFO, and commits had none, so one namespace's burst delayed every other's calls by the whole backlog. Mounts and commits now each have a queue that serves namespaces in turn, and a full queue rejects from its longest namespace.
Strict priority for commits was rejected on paper: long runs that commit without a pause would stop every other namespace's mounts. While commits wait, mounts keep 16 of 272 slots.

## A zone's loss and return

798 executors, `--rate 111 --workspaces 2000 --mean-size 2MB --run-time 10s`, and one zone cut off for 30 s. The times are those of the other two zones, as p50 / p99 in ms. Every run was saved.

| | released (scale.md) | 11d81c7 | with 2 MiB in flight per follower | the same |
| --- | --- | --- | --- | --- |
| the lost zone had the leader | yes | yes | yes | no |
| overhead in the first 5 s of the loss | | 102 / 4,458 | 128 / 4,849 | 56 / 4,799 |
| mounts in the first 5 s after the return | median 1,600 | 51 / 2,027 | 73 / 1,292 | 30 / 445 |
| mounts in the next 5 s | | 80 / 1,803 | 29 / 271 | 23 / 109 |
| elections after the return | 2 in one run | 2 | 0 | 0 |

In the second column two leaders in turn went silent for over a second, just as the returning nodes began to catch up. The guess is that three windows of 16 MiB filled the leader's link: entries are not paced. The window is now 2 MiB.
Two runs do not prove it, and in the third column a follower still lost the leader briefly. During the loss, cold mounts still wait up to 4.8 s, probably for peers and trackers in the lost zone.

## Clocks

The checker allows the clocks of two machines to differ by 100 ms, and reported stale mounts (P2) in five runs: 182 in the last column above, 1,738 in a run at 1,000 runs/s on that build, and the three in erasure-coding.md.
The VMs' clocks had drifted 121 ms apart, and our first correction, from HTTP `Date` headers, was itself wrong by up to 258 ms. For the two large counts the offsets were not confirmed afterwards, and the records were not kept.
With clocks set over UDP to within a few milliseconds, four runs had no violation: both nine-node policies, the third column, and 750 runs/s on that build (p99 24 s, 79 unsaved).

### The same faults with one clock

To take clocks out of the question, 60 executors (three zones by certificate) and the only load generator ran on one 8-core VM, so the checker compared all times exactly. Five 1-core storage VMs were in three zones 3 ms apart.
The build was 4af19b8, and each trace was `--workspaces 50 --mean-size 50KB --run-time 200ms --warmup 0s --placement random`. **None of 86,613 mounts was stale, and no other answer was wrong.**
In 33,556 of them the mounted generation had been acknowledged before the call, so a result just one generation older would have been reported.

| trace | offered runs/s, for | mounts | mount p99, s | peak of waiting mounts | peak of proposals on HTTP/2 | stale |
| --- | --- | --- | --- | --- | --- | --- |
| overload; the backlog lasted 79 s more | 250, 20 s | 16,617 | 21 | 115 | 91 or more | 0 |
| overload, with 6 busy loops on each storage node, which caused 4 elections | 150, 25 s | 11,128 | 20 | 51 | 129 | 0 |
| overload, with 24 busy loops | 150, 25 s | 13,157 | 11 | 45 | 103 | 0 |
| the leader's zone is cut off, for 39 s | 100, 70 s | 8,228 | 0.5 | 0 | 24 | 0 |
| that zone returns, and then the next trace overlaps this one | 80, 100 s | 12,457 | 17 | 52 | 168 | 0 |
| the leader is cut off from the other storage nodes for 32 s while executors reach both sides; then 5 leaders in turn are paused for 4 s | 100, 50 s | 18,520 | 23 | 48 | 169 | 0 |
| 9 leaders in turn are paused for 4 s | 90, 60 s | 6,506 | 1.0 | 0 | 4 | 0 |
| control: executors modified to mount their cached generation, if any, in 1 of 100 mounts | 100, 20 s | 2,314 | 0.1 | 0 | 0 | **10** |

The peaks are from `snapws_storage_waiting_mounts` and the leader's goroutine profile, sampled every 2 s (the first row has one profile).

- **Clock error alone gives such counts.** Treating every second run of the same seven records as another shard, and shifting its times, gave 0 to 40 reports a trace for 121 ms, 35 to 509 for 171 ms, and 250 to 1,210 for 258 ms.
- **The code has no path to a stale mount that we could find.** The generation is the head at the moment that `OpenMount` is applied from the log, and a commit is acknowledged only after its own entry was applied.
  Each call draws a new mount ID, so a repeated attempt can only return a pin made during that call. The queue and the throttle delay the proposal, and the cached generation only selects the difference.
  A mount with a request ID that is repeated returns the first call's mount, by design; the traces use none.
- **The checker had a gap.** It compared a mount only with the newer commit that was acknowledged first, and skipped the exact comparison if that commit came from another shard. It now also compares within the mount's own shard,
  and a report between shards says that it depends on two clocks.
- **Limits.** The two large counts cannot be checked again, so clocks remain an inference for them. The leader's queue never filled, so it refused nothing for admission, and no executor was cut off together with its zone.
  The executors' machine was saturated too, with a load average of up to 3,800. In the overloaded traces 31 runs gave up after 50 executions, and in the two that overlapped, 98 unmounts failed; those that the reports list had exceeded their 60 s.

## Waiting adds no cost

The collapses of [Busy workspaces](#busy-workspaces) had one form: a request that waited became more expensive, or was computed again. These changes remove that feedback.

- **One full difference at a time for each executor and workspace.** The mount takes that slot before it waits in the throttle. Other mounts, and every repeat, set `limits_catch_up` and get at most 64 changes and 32 KiB.
  A reply with no difference at all would cost the usual warm mount a second round trip. The simulated executors of `bench scale` share their reads in the same way.
- **A repeated commit joins the attempt that is still running**, instead of being proposed again.
- **A leader that is behind with reading holds back mounts.** On one core the backlog was ahead of admission, in the sockets. While 32 connections wait to be read, 2 mounts run at once.
  A signal made of waiting times was rejected, and so was holding a mount's slot until its reply is written: one paused executor would throttle the cell.
- **Inline content has a budget on its way in and on its way out.** A namespace has 2 MiB of it in the log at once, and a node has 8 MiB of it in unwritten `ResolveChunks` responses.
  Without the second, the responses shared a link of 50 Mbit/s until they exceeded their 10 s and were sent again, and mounts failed. The first has not shown a clear effect.

| | before | after |
| --- | --- | --- |
| a busy workspace after a short outage | did not recover | its 25 runs/s within 10 s |
| bytes sent for concurrent warm mounts on one executor | 708 MB | 7 MB |
| one-core nodes after a burst | did not recover | 369 of 368 runs/s |

We also offered twice the measured capacity to three storage nodes on one machine, which other tests shared. Each row is one trial, so a difference of 20 points is within the noise. Rates are shares of the capacity.

| bottleneck | duration, s | mean rate | worst 10 s | elections | another namespace's commits |
| --- | --- | --- | --- | --- | --- |
| one core a node, 400 simulated executors, without the read backlog signal | 60 | 70% | 53% | | median 1.5 to 4.3 s |
| the same with it | 60 | 103% | 93% | | median 0.1 s |
| the same | 120 | 87% | 68% | 0 | |
| the same, leader killed, load average above 700 | 120 | 85% | 46% | one more than the kill | |
| links of 50 Mbit/s, 6 executors, files of 50 kB, without the budgets of inline content | 120 | 111% | 35% | 0 | gaps up to 10 s |
| the same with files of 200 kB and both budgets | 80 | 102% | 39% | 0 | gaps up to 6.8 s |

The processor-bound cell was normal within 5 s of the load's end. **The link-bound cell keeps its mean rate, but unevenly, and its backlog takes minutes to clear**: the cause was [the inline content in the log](link-pacing.md#content-leaves-a-congested-log), which has since been moved out of it.
Nothing here was measured on separate machines.

On an idle 32-core machine, three one-core nodes were offered twice their saturated rate for 30 s by 400 simulated executors, beside a real executor's runs in another namespace. Three runs each:

| | mean rate, as a share of the saturated one | worst 10 s | elections | the real runs' median; maximum, in s |
| --- | --- | --- | --- | --- |
| no fault | 76%, 79%, 82% | 64% | 0 | 0.3 to 0.4; 1.4 |
| leader killed | 78%, 94%, 94% | 75% | three new terms in each run | 0.3 to 0.4; 1.2 |

Those runs took 0.04 s again from 3 s after the load's end. **The aim of 80% was missed in three of six runs.** The saturated rate, measured over 8 s, varied from 715 to 1,236 runs a second between trials of this and an earlier build, whose rates under overload were about equal.
