# Comparing the replicas' states

Raft makes the logs equal. The states are equal only if every build applies an entry in the same way, and this release changes many rules of apply.
Any replica answers reads, so one that had diverged would give wrong answers for as long as it ran. The last upgrade was checked once, by a script.

## What to hash

| option | verdict |
| --- | --- |
| a running sum, updated by each write | Apply would have to read the old value of every row that it overwrites or deletes, and ranges are deleted without reading them. An upgraded cluster has no sum to start from. Rejected on paper. |
| a hash chain over each entry's writes | Cheap, but it misses a state that differed before the chain began, which is the case after a mixed cluster. Rejected on paper. |
| the whole state at one index | A snapshot stays open for the whole scan, which holds back compaction on all nodes at once. Rejected on paper. |
| one range for each entry, inside apply | Simple, and stalls every commit for the scan: 13 to 20 ms for the range below. |
| **one range for each entry, from a snapshot, in the background** | Apply only ends its batch at the entry and takes a snapshot. Chosen. |

The leader appends a check every 2 s. It covers 32,768 rows, where a large row counts once more for each 256 bytes, and the next one starts where it ended.
`BenchmarkComputeChecksum` took 19.9, 12.7 and 13.6 ms for such a range on a 32-core AMD EPYC VM with a load average of 80, with the tables in the page cache.
That is under 1% of a core at any size of the state. By arithmetic, a pass over 100 million small rows takes 102 minutes; we did not run one.

A recorded refusal includes its text, which differs between builds, so `state.NormalizeValue` clears it before hashing.

The check is an entry kind of the consensus layer, and no command. A build of format version 1 would refuse an unknown command and go on, but it stops at an
unknown kind. The gate uses that ([upgrade.md](upgrade.md)).

## What a member does about a difference

Each member asks the voters for their checksums, and judges only itself. So a diverged leader needs nobody to tell it, and no verdict goes through the log.
It stops only if a majority agrees on another value. Without such a majority it logs the difference and goes on, since nobody knows who is right.

Discarding the state and downloading a snapshot would heal it unaided. But if the fault is in a new build, the minority may be the one that is right, and its
state is the only evidence. So the member keeps it, and the operator decides. It still stores the log and votes, which needs no state: leaving Raft would make the next
restart without a running majority wait for it (I8). It may also campaign, because it could hold the longest log, and it hands over as soon as it wins.

`test/testcluster` fails any test in which a node logs a difference, so every test on real processes checks that apply is deterministic.
