# Appenders share a reservation

## Problem

Writers of one file held its reservation one after another. Each grant cost a round trip to the executor, a merge, a round
trip back and a Raft round, so 1,500 appenders took 1,500 times that, whatever the machines could do.

## Designs

- **Merge on the leader.** Apply would have to read chunk content, which the replicated state does not hold, and every replica
  would need the merge code at the same version. Rejected without building it.
- **Batch the appenders of one executor into one commit.** It gives up a generation, a request ID and preconditions per writer,
  and gains nothing with 800 executors. Rejected without building it.
- **A chain (chosen).** A writer announces the bytes that it appends. The leader admits all such writers at once and tells each
  what its predecessors announced. The writer merges with that predicted file, and its change names the predicted content as
  `expected`. The leader proposes the commits in chain order, without waiting for results.

Apply compares `expected` with the head, so the chain is only a prediction: a member that fails, or appends something else, makes
the later ones conflict. After two such attempts a writer reserves the file for itself. A merge that refuses or writes nothing is
repeated against the real head, because storage would never check its prediction.

The file is still rewritten from its last chunk by each writer, so the cost per append grows with that chunk, up to its maximum size.

## Measurement

`go test ./test/writeback -run AppendingWriters -writers N`, on loopback. It checks every record and its position.
The first trial, 600 writers on an overloaded machine: 20.0 s before, 1.4 s after, 1,199 attempts in both.
On a quiet 8-core machine, 1,500 writers took 2.8 and 2.2 s against the release's 9.8 and 7.9: 3.5x, where the target is 5x. Between zones it is not measured.
The cost: during a storm of appenders, the p99 of another workspace's commits on that machine rose from 30 ms to 165 ms.

## The length of a chain

Shorter chains were tried against that cost. Three alternating runs, each build pinned to 8 of 32 cores, with other benchmarks on the rest. The first column is the test above, on three storage nodes.
The second is the p99 of whole runs on another workspace while 150 writers append without a pause.

| | 1,500 appenders, s | another workspace's p99, ms | the same without appenders |
| --- | --- | --- | --- |
| commit 1e12859 | 5.2, 5.3, 5.3 | 66, 98, 121 | 41, 51, 46 |
| **chains of 256** | 0.94, 0.90, 1.00 | 176, 213, 149 | 94, 46, 67 |
| chains of 24 | 1.24, 1.21, 1.13 | 129, 158, 135 | 105, 59, 76 |

Short chains return a fifth of the p99 and cost a quarter of the throughput, and more between zones, so the length stays. The regression remains. Its likely cause is that writers which never pause now keep the shared cores busy,
where before they waited. The profile of the storm is flat: compressing the file's last chunk is the largest item.
