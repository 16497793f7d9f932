# A slow leader

At 111 runs a second, a leader with 12% of a core kept leading beside four healthy nodes, with a p99 of 16 s. It sent every heartbeat in time and always made some progress, so no rule replaced it.

## Options

| signal | verdict |
| --- | --- |
| the leader's queueing and apply delay, against its followers' | The first plan. Only the leader serves requests, so under any overload it alone has a queue. Rejected on paper. |
| late timers on the leader and not on followers | With one CPU quota on all nodes, only the leader exhausts it. Rejected on paper. |
| the cgroup's throttling counters | They miss a busy neighbor, a slow virtual machine and the link. Rejected on paper. |
| **every node runs the same short measurement** | Chosen. It compares capacity, which does not depend on the role. Slow proposals only start it. |

The measurement is the process's CPU time while one goroutine spins for 200 ms, and the time to exchange 16 kB with a quorum. A saturated leader gets a whole core, and so is not slow.
The longest gap in the spin loop is the scheduling delay, which keeps a long run queue from passing for a slow link.

## What went wrong

Both were seen with real CPU quotas and a `tbf` queue, on 32 cores with a load average of about 210.

- **One faster follower was enough at first.** Apart from the three injected faults, that gave four handovers in 110 s: a node's share of that machine varied from 0.15 to 1.0 cores, and the best of four followers is a biased sample.
  Now a quorum must be faster, and in four consecutive rounds unless it is idle. In a later run of 170 s, none of ten comparisons between unthrottled nodes passed its first round.
  The price is that a throttled leader on such a machine is often not recognized either. That is an overload of all nodes.
- **The handover itself failed on a link of 2 Mbit/s.** Raft first brings the successor up to date, and gives up after 500 ms. The leader now resigns after 200 ms, and does not campaign for 2 s.
  Its uncommitted entries are lost, and clients repeat them.

## Measurements

Three runs of `BenchmarkSlowAndDeadNodes` at 111 runs a second, on 11 of 32 cores beside other load. No call failed, and no voter was demoted. [performance.md](../docs/performance.md) has later runs on cores of their own, and with latency alone on every link.

| fault | handovers | time to the next leader, ms | longest interval without a commit, ms | p99 of a run, ms |
| --- | --- | --- | --- | --- |
| the leader runs for 5 ms in every 100 | 1, 1, 1 | 1,029, 1,146, 1,136 | 193, 210, 296 | 537, 614, 625 |
| the leader's proxy passes 4 Mbit/s | 0: the proxy delays heartbeats too, so Raft's timeout comes first | 736, 901, 490 | 722, 1,852, 873 | 757, 2,093, 1,063 |
| every node is throttled in that way, for 8 s | 0 | | 305, 314, 304 | 2,632, 2,375, 2,792 |
| every connection passes 64 kB in 40 ms | 0 | | 237, 207, 203 | 24,016, 29,958, 21,855: see [overload.md](overload.md#a-slow-network) |

At a load average of 150 to 390, one earlier run took 2,126 ms to replace the throttled leader.
With a `tbf` queue of 2 Mbit/s, an earlier version's resignation gave a new leader 0.5 s after its decision. A leader whose proposals are fast pays one mutex for each, and measures nothing.

## A stall on every node

The older rule, a handover after 2 s without progress, also fired when one large batch took that long to apply everywhere. The successor stalled on the same entries and handed back: nine terms in one test on a starved core.
The leader now polls its followers during a stall, and needs one that has applied those entries three times as fast. A stalled fsync still suffices by itself, because a quorum has then synced the entry.

## Details

[The manual](../docs/recovery.md) has the rules. These hold too:

- When its proposals take 40 ms or more, the leader keeps a processor busy for 200 ms, and times an exchange of 16 kB with a quorum.
  If it is short of either, the followers do the same, at most every few seconds.
  It hands over if enough followers for a quorum are faster, and resigns if the handover takes 200 ms.
- The leader is short of processor time under 0.65 cores, if those followers have twice as much and at least 0.5.
  It is short of network with a round trip over 100 ms that its own queue does not explain, if theirs is a quarter of that.

## Review

A model that had not written the handover read it for safety, and found no fault. It ran no new test.

- The comparison only chooses a successor. Its effects are Raft's own transfer and a step-down within the term, which changes neither the log nor a vote. Reads use a read index and no lease, so an early election cannot make one stale.
- A follower drops the appends and heartbeats of a term whose leader has resigned. That is message loss. `Tick` drains Raft first, so a deposed leader cannot resign in its successor's term.
- The leader resigns only if a quorum of the other voters is active and not demoted. Otherwise it retains the longest log and goes on leading.

So a slow leader stays if one of three nodes, or two of five, are down or no faster.
