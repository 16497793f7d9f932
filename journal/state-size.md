# A state that follows live data

One cell must serve 1,500 runs a second on 500,000 workspaces. Four things grew with the number of workspaces or runs rather than with the work:

| symptom | how we knew |
| --- | --- |
| Applying a run took 490 µs, and Pebble's background work and Go's collector as much again. | `BenchmarkRuns` |
| `gc` of 15,000 workspaces did not end in two minutes on a loaded machine. | `snapws bench scale collect` |
| Every commit left about 300 bytes of result, and its small files, on every node for a day to a week. | record sizes |
| Each node scanned the whole pack catalog four times a minute. | the code, and `BenchmarkPeriodicPasses` |

[request-path.md](request-path.md#result) has the figures of a whole cell.

## Apply

```sh
GOMAXPROCS=4 GOGC=50 go test ./internal/storage/state -run '^$' -bench Runs -benchtime 100000x
```

It applies the mounts, commits and closes of `bench scale` to 100,000 workspaces with 2 million rows. The figures are CPU time for each run, from one trial each,
side by side on a saturated 32-core Xeon VM. Differences under 10% are noise, but the bytes are exact. The process's time includes 45 µs for making the commands.

| build, cumulative | apply loop, µs | process, µs | kB written by Pebble | block cache misses |
| --- | --- | --- | --- | --- |
| before | 491 | 992 | 25.6 | 4.6 |
| the record cache, and fewer lookups | 405 | 680 | 21.7 | 3.7 |
| a block cache of 1 GB, and no flush for a mount's deletions | 364 | 600 | 18.2 | 2.2 |
| **level 0 compacted after two flushes, into a base level of 64 MiB** | 359 | 532 | 15.3 | 1.8 |
| instead: after four flushes, into 256 MiB | 382 | 551 | 11.9 | 1.3 |
| instead: after two flushes of a 192 MiB memtable, into 256 MiB | 369 | 511 | 9.1 | 0.9 |

Those last three also flushed less often than the product, which kept 32 MiB of log between flushes. We chose the shortest apply loop, because it is serial.
More sublevels slow each seek, and the large memtable takes 256 MiB more and a four times longer replay after a crash.

- **The record cache** was an LRU of 65,536 entries with three pointers each. It was too small for 80,000 open runs, and the collector traced it in every cycle. It is now `freecache`, which has no pointers.
  It also holds generations. Deleting a workspace used to clear it, and now evicts that workspace's keys.
- **A new mount read four keys that could not exist**, each through the memtable and every level. Apply now keeps the keys of all mounts, stages and pins in memory.
- **A commit to a fork looked each path up in its base twice,** once to see whether it is a directory.
- **`L0CompactionThreshold = 2` compacts after every flush,** because Pebble doubles the sublevel count first. We had read it as two flushes.

### Prefetching

[apply-throughput.md](apply-throughput.md) tried to warm the caches ahead of apply, and gained nothing. Most of a lookup is CPU work that a warm cache does not save.
The prefetcher therefore hands apply the values, and apply checks that the batch has not written their keys. It runs beside apply rather than before it.

| | without | with |
| --- | --- | --- |
| `BenchmarkRuns` with 27 entries in a batch: apply loop; process, µs | 335; 475 | 260; 526 |
| a cell with 500,000 workspaces, runs a second, three pairs on an idle 32-core EPYC VM | 1,643; 1,976; 1,971 | 1,930; 2,052; 2,214 |

It starts only for four entries or more, so it costs nothing at low load. A saturated leader gains less than a follower: its prefetcher waits for a core, and did half as much work in a profile.

Not done: value separation would cut the bytes written, but a purge could no longer erase inline chunks by compacting a range.

A whole cell reached 1.75 times the release's rate, not 2.5. In a profile of its saturated leader, apply had 25% of the CPU time, catch-up differences 16%, Pebble's flushes and compactions 10%,
system calls 11%, and Go's collector 8%. No single one of them holds the missing share.

## Recorded results

The plan was to shrink a result once its executor has acknowledged it. That costs a read and a write of a random key for each commit.
But an accepted commit's result only repeats its generation's record, which the mount pins. So the result holds the generation's number and ID from the start, in 44 bytes,
and a repeat reads the rest. If the generation is gone, the number and the ID are all that an executor uses.

A refusal can list a thousand conflicts, and used to stay for the retention. Once it is acknowledged and ten minutes old it is deleted. A later repeat gets `request_expired`, which also says that nothing was applied.
Results under a request key stay whole.

## Inline chunks

They stayed in the state until a workspace had 1,024, or until its next full pass, which is 21 hours after a run with the default retention. Now an hour suffices, once there are 32 KiB.
We did not pack every chunk by age: a pack of one small file takes a catalog record on every node and a file on three, and each maintenance pass visits it.
The hour and the size are reasoned, not tuned. Zipf traffic of 1,500 runs a second then needs under 50 passes a second in a cell, so a node runs up to eight small passes at once.

## Collection

Automatic collection already had a queue, but every new fork entered it, and `gc` visited every workspace with a read index, a scan and a log entry.
A fork that has copied nothing now stays out of the queue. A full pass records its index, and `gc` skips a workspace without a later change, debt or due garbage.

`gc` still reads one record of each workspace. An index of the changed ones would avoid that, but the scan takes 1.1 s for 500,000, the pack catalog included.
The first `gc` after importing 2,000 of them took 5.7 s.

## Other periodic work

| work | finding |
| --- | --- |
| repair, sweep and re-encoding | 9 µs of CPU for each pack, at least once a minute, and re-encoding started over every 5 s. The interval is now 0.5 ms for each pack. Failures still start a pass at once, but a deleted shard file or a pack's seal age is noticed later. |
| quotas | Each write updates the usage of its prefixes. Nothing scans. |
| ticks | They read only due timers, and 1,024 sessions. |
| state checks | A fixed number of rows every 2 s: 1% of a busy follower. A whole round grows with the state. |
| backup, `verify`, `list` | They read everything, by design. |
