# A cold manifest in one round trip

## Problem

An on-demand mount waits for the manifest and for the executor's work on it. For 80,000 files and 6,000 directories that took 0.55 s on four cores
over loopback, where a light run can afford about 0.2 s. One storage node scanned every row for each executor and sent 7.9 MB of messages.
At 60 to 95 MB/s from one source, those bytes alone would take another 80 to 130 ms. Reading from a peer cost a tracker request, and was one source too.

The floor is the chunk hashes, 2.8 MB that cannot be compressed, and three BLAKE3 hashes for each entry on the executor, 60 ms of processor time.

## Design

- **Parts.** An entry belongs to part `hash(parent directory) mod n`. The executor asks each storage node for one part, always the same one for a workspace.
  A node steps over all keys and decodes only the rows of its part. The division depends on the path alone, so any node can serve any part, and a hedge repeats only one.
- **Packed pages.** Paths share prefixes, times are differences, and both are compressed apart from the hashes: 4.05 MB. The cache's manifest log uses the same pages.
- **One scan for a burst.** A node keeps 64 MB of parts, by generation. Readers follow the pages while the scan appends them, and the scan waits for no reader.
- **The executor** hashes each page as it arrives, into one allocation for its nodes, one for its paths and one for its hashes. A linear merge links the tree.
  Then three tasks run at once: planning the chunks, laying out the EROFS image, and writing the log. The device server starts during the transfer.

Executors use parts from format version 2 on. Older ones, differences, and workspaces whose content comes inline use `ReadManifest`.

## Alternatives

These were reasoned about, and not built.

| | why not |
| --- | --- |
| Packed manifests stored as chunks, plus the rows since | It needs a replicated record, a root for collection and a rule for rebuilding, and a reader must first locate the chunks. It would save the scan, which overlaps the transfer and the hashing. |
| Key ranges instead of hashed directories | Replicas must agree on the boundaries, which takes a round trip or stored state. They would save each node the steps over the other parts' keys. |
| A cached part of an older generation, plus the rows since | It saves the scan when the head moves, and adds the reading of one change list for each commit. |

A tree whose files are all in one directory has one large part, and gains only from the packing.

## Measurements

The steps, on a machine with a load of two to three times its cores, so only processor time and bytes compare. The executor had `GOMAXPROCS=4`,
and the tree had 600 MB. The middle rows ran without the background download, and the others with it, so compare within a group. Medians of three to five.

| | executor's processor time, ms | allocated, MB | received, MB |
| --- | --- | --- | --- |
| with the download: before | 1,480 | | 7.9 |
| without it: parts, and the packed log | 630 | 162 | 4.05 |
| without it: exact sizes for plans and layers, and no list of awaited chunks | 590 | 92 | 4.05 |
| with it: two passes less over a map of all chunks, the layout beside the plan, parallel lookups | 930 | 144 | 4.05 |
| with it: short holds of the index's lock | 660 | 101 | 4.05 |

Halving the allocations gained less than expected. The profile showed why: each of four passes over a map of all chunks took 30 to 40 ms, in processor cache misses.
One is now a table of counters, one is skipped while the index is known to be unchanged, and one runs on four threads.

Parallel lookups first seemed to be slower, 109 ms instead of 30. The background download listed its chunks under the index's read lock, a miss queued for the write lock,
and the image's lookups queued behind that. With 256 lookups for each hold, the step takes about 30 ms under that load, and less of the download runs before the mount returns.

The whole, on a quiet machine (AMD EPYC, 32 cores): LARGE, five storage nodes over loopback, and a new executor process on four cores with an empty disk.
The time is that of `snapws mount`, of which the command's own start is about 15 ms. The builds alternated, with six mounts in each run.

| ms, in development builds before 4c9567c | before | after |
| --- | --- | --- |
| median of mounts 2 to 6, in three runs | 552, 468, 580 | 235, 228, 269 |
| the first mount after storage's restart, which scans | 509, 485, 470 | 282, 356, 351 |
| executor's processor time since its start, with the first downloads | 840 to 1,460 | 540 to 760 |

That misses 0.2 s. The executor's processor time is now the bound, about 0.15 s on four cores, and a scan adds to it. Hashing, garbage collection of a heap that
grows from 4 MB, new pages, the log's compression and the download's start each take 50 to 100 ms of it. A burst of 24 executors and a real network were not measured.
