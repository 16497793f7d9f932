# Slow executors and hung disks

## Problem

A writer holds a reservation from its grant until its commit: a round trip, a merge and an fsync. A timer renewed it, whatever the holder did.
So an executor with a frozen file system blocked every writer of a file for minutes, and passed `/readyz`. One with 2% of a core, or 25% packet loss,
raised the other appenders' p99 to 2 to 4 s.

## Options

| option | verdict |
| --- | --- |
| Storage appends the bytes itself | No executor would hold a lock. But apply hashes the operation, so the leader cannot rewrite it, and apply would have to compress identically in every build. It also covers no text merge. Rejected on paper. |
| A short fixed timeout | An overload of all executors would revoke every reservation, and blind retries cost O(writers) attempts each. Rejected on paper. |
| Queue a slow executor's writers last | At 30 appends a second the lock is mostly free. The slow writer gets it at once, and blocks the next arrivals. Rejected on paper. |
| Renew on each step of the commit | A large Git merge has long steps, and each would need a heartbeat. Rejected on paper. |
| **A deadline relative to the other executors, for short merges** | Chosen. Only a short merge has a cost that can be compared. |
| **A disk probe, for all reservations** | Chosen. It also gives readiness. |

## Revocation

- The deadline counts from the executor's last commit, so a burst of 750 appenders on one healthy executor is not late.
- One revocation costs the others 40 ms, and a slow executor has many writers. So its later merges lock only among themselves, until they are timely.
- Alone, that starves it on a file that is never idle. One irrevocable reservation in 250 times its merge time keeps the others' delay outside their p99. In the model, a factor of 100 left it at the edge: some runs had a p99 of 131 ms.
- An overtaken commit is refused before apply judges it, with a recorded `busy`. A wrong revocation thus costs a merge, and never a conflict or the bound on `attempts`.
- A leader that was descheduled has not read the renewals either. Timers run every 100 ms and add their lateness to the deadline. One that ends late waits once more, for 4 times its lateness.

## Measurement

Three runs of `BenchmarkExecutorFaults`, on 11 of 32 cores beside other load. The figures are those of the healthy executors, in ms.

| fault | appenders' p50 | appenders' p99 | all runs' p99 | slowest run |
| --- | --- | --- | --- | --- |
| none | 19, 23, 18 | 829, 285, 103 | 823, 246, 124 | 1,012, 338, 167 |
| a disk hangs during short merges | 18, 20, 18 | 86, 384, 113 | 72, 312, 112 | 141, 457, 152 |
| a disk hangs during large merges | 117, 228, 150 | 1,889, 1,984, 1,654 | 1,656, 1,753, 1,492 | 1,990, 2,019, 1,711 |
| an executor runs for 2% of the time | 27, 22, 24 | 140, 55, 146 | 136, 63, 140 | 152, 92, 204 |
| none, through the test's proxies | 22, 21, 23 | 73, 66, 470 | 75, 76, 590 | 90, 127, 816 |
| an executor's links stall | 22, 23, 35 | 152, 345, 555 | 162, 408, 628 | 321, 520, 954 |
| no executor reaches the leader | 47, 38, 24 | 454, 572, 510 | 408, 532, 424 | 588, 640, 593 |

The other load dominates the p99 without a fault, so a hung disk during short merges, a throttled executor and stalled links are within the noise.
Before, at a load average of 84 and with a CPU quota and real packet loss, one run gave 325 ms without a fault, 3,531 ms at 2% of a core and 2,106 ms at 25% loss. That is another harness, so it is no comparison.
The aims of a p99 of 2 s beside a hung large merge, and of 0.7 s without a link to the leader, were met in all three runs. A quiet machine, and the cost for a burst of appenders, were not measured.

A slow executor's merge locks its paths only when it commits. Inside a rerun it then waited for that rerun's own reservation until the call ended, which one test showed on a saturated machine.
A commit whose run holds a reservation now locks nothing.

### On the final code

Three runs each on a 32-core EPYC virtual machine with Linux 6.18, at 766e42c. The p99 is that of all runs, in ms.

| fault | cores | p99 | aim |
| --- | --- | --- | --- |
| no executor reaches the leader | 32, alone | 385, 417, 397 | 0.7 s: met |
| a disk hangs during large merges | 32, alone | 3,143, 4,442, 3,452 | 2 s: **missed**, and worse than above. I did not find out why. |
| none | 10, beside two other rows | 4,461, 9,645, 5,172 | |
| a disk hangs during short merges; a throttled executor; stalled links | 10 to 12, likewise | 3,038 to 6,349 | not shown, because the row without a fault was saturated too |

Running rows side by side was my mistake, twice: a first attempt had four at a time on 8 cores each, and was worse. The benchmark uses the copy backend, whose unmount examines every open file of the host.
That was 55% of an executor's profile, and a backlog opens more files. Without a fault, on four busy cores, the benchmark took 83, 96 and 112 s of CPU with release 53cc2b5, and 110, 104 and 87 s with this code, so I saw no regression. These rows need 32 cores each.

## The probe

It overwrites one byte twice a second, and waits with `sync_file_range`. Over ten minutes at a load average of 300 on 32 cores, with other tests on the same disk:

| probe | p50, ms | p99, ms | maximum, ms |
| --- | --- | --- | --- |
| `fsync` | 12.7 | 143 | 393 |
| `sync_file_range` | 4.3 | 77 | 197 |

A merge gives up its reservation after 1.25 s. Readiness and reruns wait for 5 s. A device that accepts writes and hangs only in flushes is not detected.

## Two tests that failed on a saturated machine

The guess was that a starved executor missed its renewals. On one core with three busy loops, under the race detector, the cause was another: applying one batch of a staged commit took over 2 s on every node.
The leader took that for a hung disk and handed over, nine times in one test. Each new leader knew nothing of the large merge's reservation, so the appenders overtook it until the timeout.
Only reruns marked their workspace for the next leader. Now every reservation that needs a renewal does, except a short merge's.

The test of 150 reruns failed with six busy loops, without a change of leader. The leader's process did not run for 2 s from just after a grant, and expired that reservation before it read the renewals.
A first fix allowed for the lateness of the 2 s timer. That was nearly zero, because the pause ended when the timer was due. Hence the short intervals.

It still failed in 2 of 12 runs, each time at a change of leader. A leader that stepped down removed its reservations one by one, and each removal granted the next waiter, whose call then succeeded.
A unit test shows that; stopping or pausing the leader of an idle cluster did not, because the waiting calls end first. A grant now counts only if the reservation still exists and the term is the same, which a read barrier confirms for a rerun.

## Details

[The manual](../docs/reservations.md) has the rules. These hold too:

- A short merge that is overtaken merges again, and `attempts` does not count that. Its executor's next short merges reserve nothing until some have been timely.
  On a file that is never idle, it then gets one reservation of 2 s in 250 times its merge time, and at least one a minute.
  A large merge on a slow executor still delays the other writers.
- A rerun first reserves the paths that conflicted, with each glob of a precondition or an atomic group that matched one, and holds them while `CMD` runs.
- A rerun's reservation survives a change of leader, as does that of a restore or a large merge after half a second: the new leader holds back the other writers of such a workspace for its first 2 s.
