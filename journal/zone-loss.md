# The other zones while one is cut off

## Problem

With a zone cut off, the other zones' p99 was 4.8 s ([overload.md](overload.md)). The guess there was dead peers, but an executor's peers are in its own zone.
`BenchmarkZoneLoss` reproduces it on one machine: 36 executors, mostly cold runs on erasure-coded packs, and the leader's zone with two of five storage nodes behind a partition.

Each executor had three separate notions of a failed node: in the clients of the state, of the packs and of the trackers. Each learned of a lost node only by waiting for it,
for a hedge delay or a timeout, once for each node. The first two forgot it after 2 to 16 s. An executor that starts a run every few seconds thus paid in nearly every cold run.

## Options

| option | verdict |
| --- | --- |
| Shorter hedge delays | They are short already, and a saturated link needs longer ones. Rejected on paper. |
| Each executor probes each node | 800 executors would send thousands of probes a second to notice a loss within one. Rejected on paper. |
| One list of suspects for all services | A manifest part that loses a hedge of 60 ms would make pack reads reconstruct, at three times the bytes. Rejected on paper. |
| **The leader lists the members that it does not hear, in each reply to a proposal** | It knows that from heartbeats, and every run begins with a proposal. No request is added. Chosen. |

The list only orders attempts, so a wrong one costs time and never a result. It counts for 10 s. A node that only the leader cannot reach is avoided too, and reads then reconstruct its shards.
`locate` comes before the run's first proposal, so on an idle executor it can still wait 0.4 s for each lost tracker.

## One of each

`platform/retry` has the only loop with backoff, `cluster/hedge` the only choice among storage nodes, and `cluster/health` the only record of their failures. Before, there were ten calls or copies of
a retry loop, three hedgers and three such records. Tracker calls fail over through the hedger but never hedge, because two trackers would split a zone's transfers.
Two things stay apart. A download's record of its peers describes what they hold of one workspace. Loops that repeat at once with a new request, as after `request_expired`, are protocol steps and have no delay.

## Result

`go test ./test/fault -run '^$' -bench ZoneLoss -benchtime 1x`, alternately, on a 32-core AMD EPYC VM. The report and the merged hedger were not measured apart.

| p99 overhead per run, ms | before the loss | its first 5 s | the next 8 s |
| --- | --- | --- | --- |
| commit 1e12859 | 138, 94, 91 | 4,085, 4,460, 4,121 | 147, 139, 130 |
| now | 180, 205, 155 | 606, 504, 461 | 287, 176, 153 |

The first 5 s meet their target of 1.2 s, and what remains is about one election timeout. Afterwards the p99 is 1.6, 0.9 and 1.0 times the normal one, against a target of 1.5.
An earlier pair gave 134, 4,116 and 138 against 167, 534 and 448, while the host stole 32 s of processor time from the new build.

The release recovers here too, so this benchmark does not reproduce its lasting 1.2 s on 800 executors, each of which was idle for longer.
Without a fault, these cold runs of 4 MB workspaces have a p99 1.3 to 2.2 times the release's. That was not profiled.
