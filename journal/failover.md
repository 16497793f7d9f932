# Fast failover without spurious elections

The targets are under 1 s without an accepted commit when the leader is killed or cut off, and under 250 ms in a rolling restart.
The recovery rule adds an election to every restart. A short timeout alone would meet the first target and cause elections on a
loaded machine, so the timeout stays at 400 ms and each case that can be recognized gets its own signal.

| case | signal |
| --- | --- |
| the leader's process dies | Its connections close, and followers start a pre-vote at once. A wrong hint is harmless while a majority still hears the leader. |
| shutdown | A handover. New proposals wait for it, so that their redirect names the new leader. |
| a rejoining node's higher term | The deposed leader campaigns at once, with no pre-vote, and keeps its proposers waiting. |
| the leader is cut off | The timeout. |
| the leader hears nobody | It resigns after 400 ms, and says so. |

The library's quorum check samples fixed windows, so it takes between one and two timeouts: either too eager or too slow for a
1 s budget. The core uses a sliding window. Ticks that a paused process missed are dropped, queued messages are handled before a
tick, and heartbeats wait for neither the disk nor the entries.

Followers campaign 50 ms apart in member order. Retries are random, and double with each term that elects nobody. The timer stands
still while a node without a leader waits for its own fsync, so that elections finish on disks that take 500 ms.

## Measurements

Virtual time in the simulator: five nodes, round trips of 13 to 27 ms, clocks that differ by up to 20%, a proposal every 10 ms.
The figure is the longest interval without an acknowledgement, in the worst run.

| ms | first version (15 runs) | now (100 runs) |
| --- | --- | --- |
| leader killed | 712 | 164 |
| leader, or its zone, cut off | 703 and 821 | 568 and 580 |
| leader receives nothing | 884 | 634 |
| handover, or restart of a follower | 76 and 71 | 80 and 82 |

The first version was 200 ms or more slower than the timeouts predict. Three changes were made together, each for one row, and
were not measured apart:

- Cut off: the presumed cause was that clock drift closes the 50 ms stagger, so that two pre-votes succeed and split the vote. A node now yields, once,
  to a candidate with a better log or an equal log and a lower ID.
- Receives nothing: a resignation can overtake the leader's last append, which restarted the full timeout. Appends of a resigned term are now dropped.
- Killed: the simulator delivered the closing of a connection before its last data, which TCP does not do. That was a fault of the test.

On real processes (`BenchmarkFailover` in `test/fault`: five storage nodes, 111 runs a second), one run each while the machine's load
average was 110 to 280. No call failed. The longest interval without an accepted commit was:

| no fault | leader killed | leader paused | leader cut off | follower killed | rolling restart |
| --- | --- | --- | --- | --- | --- |
| 133 ms | 310 ms | 493 ms | 524 ms | 250 ms | 195 ms |

With round trips of 40 to 80 ms, 2% loss, fsyncs of up to 500 ms, pauses of 200 ms on any node and of up to 1 s on followers,
and a false hint every second, a simulated minute has no election (`TestNoSpuriousElections`).

## A snapshot after a clean restart

A test that corrupts one replica's state failed once, because the replica had healed itself: 0.2 s after a clean stop it downloaded a snapshot, though it lacked two entries.
A follower answers a message of an earlier term with an acknowledgement of index 0, which only tells the sender the new term. If the sender has won that term meanwhile, and has not yet
matched the follower's log, etcd's Raft takes the answer for a match at index 0. The log starts at index 1, so it sends a snapshot. Every restart forces an election (I8), which makes this likely
enough to see, and at the target the state is 100 GB. The leader now drops that answer. `TestScenarioAnswerToStaleHeartbeat` has the schedule.
