# Commits of many bytes or many paths

`go test ./test/writeback -run xxx -bench LargeCommit -benchtime 1x` times them on five storage nodes.

## Striping

Between the target machines, one peer receives 60 to 95 MB/s and five receive 350 to 460. A commit was cut into packs of 32 MiB, each with a replica in every zone,
so the node that is alone in its zone received every byte. A commit of 800 KiB or more is now cut into a pack for each node, and each node gets the same share of the replicas.

The figures below are three alternating runs of 1e12859 and this design on a quiet 32-core AMD EPYC VM, over loopback without added delay.
`-limit-links` caps each storage node at 80 MB/s, so three replicas of 50 MB of random bytes need 375 ms.

| commit, ms | 1e12859 | now | roofline |
| --- | --- | --- | --- |
| one small file | 3.8, 3.3, 3.7 | 3.4, 4.0, 3.7 | |
| 1 MB, not striped at first | 24, 24, 23 | 23, 26, 29 | 13 |
| 10 MB at once (striping alone) | 153, 153, 152 | 100, 97, 101 | 75 |
| 50 MB at once (striping alone) | 676, 677, 696 | 435, 441, 444 | 375 |
| 10 MB, closed 2 s earlier (early upload) | 147, 151, 144 | 5.9, 5.8, 8.9 | |
| 50 MB, closed 2 s earlier (early upload) | 674, 683, 667 | 9.4, 6.8, 10.5 | |
| 50,000 new files and 200 MB at once, links not limited | 1,905, 1,706, 1,700 | 1,607, 1,722, 1,868 | |
| each small commit from 2 s after that (watches) | 77, 75, 76 | 3.0, 3.3, 3.7 | |
| renaming a directory of 80,000 files | 3,412, 3,077, 3,457 | 3,725, 3,640, 3,628 | about 500 |

Striping began at 2.5 MiB. Starting at 800 KiB took the 1 MB commit from 26, 33 and 29 ms to 23, 22 and 23, on a loaded machine where a small commit took 6 ms. It costs 15 shard files instead of 3, and 7 ms of the executor's processor time.
That is still three times the 7.5 ms that the striped bytes need: hashing, compression, the shards' fsync and the log entry are serial.

Stripes cost locality: until it is erasure coded, a pack may have no replica in one zone. Those under 8 MiB are also copied once by compaction. Imports are not striped, but one below 128 MiB gets a pack for each 12 MiB:
with a single pack, an import of 50 MB built it for 100 ms, then sent it for 75 ms, and then waited for its fsync.
Three options were judged on paper. Erasure coding at upload sends 1.8 times fewer bytes, but waits for every node. Forwarding between nodes loads the links that cold reads need.
Overlapping the hashing with the upload could gain only part of the 60 ms above the roofline, and would send bytes of captures that then fail.

## Early upload

One goroutine scans each overlay mount that had no call for 400 ms. It hashes the files that are closed and 300 ms old into the stat cache, and uploads their new chunks if those exceed 1.5 MiB.
It proposes nothing. A commit still captures by itself, and only finds hashes and packs ready; expired receipts make it upload again. Any call on the mount cancels the work.

- Polling needs no event for correctness, and a run shorter than 400 ms pays nothing. The interval grows with the scan: twice its duration after a change, and 50 times otherwise.
- A run that is discarded, or overwrites its files, wastes all that it uploaded: at most 256 MiB between two commits, times f + 1 on disk for ten minutes. So does an upload that a commit interrupts, up to 64 MiB.
- A large file that is closed after each small edit is hashed again at each scan, for up to a third of the time on a quarter of the processors.

## Watches

After an install, each capture examined 54,000 unchanged paths twice. The options to skip them were judged on paper:

| option | verdict |
| --- | --- |
| inotify on directories | Misses a write through a hard link that is made and removed between two captures. |
| fanotify on the file system | Reports every open of every file, without a bound. |
| modification events only | Miss writes through a mapping. |
| **a one-shot inotify watch on each upper inode, which any open ends** | At most one event for each file between two scans. Chosen. |

Adding the watches takes several system calls a file, so the background scan does it, from 512 paths on. Each watch keeps an inode in memory, and the executor takes at most a quarter of the inotify limits.
A commit that comes before the watches, or after an overflow or a restart, walks as before. A probe checks that the kernel reports an overlay's opens on the upper inode. On tmpfs nothing is watched.

## Many paths: a miss

The targets were 5 times for the install and 2 times for the rename. Neither is met. Three alternating runs, pinned to 8 of 32 cores, with other benchmarks on the rest:

| commit, ms | 1e12859 | now |
| --- | --- | --- |
| 50,000 new files and 200 MB at once | 2,585, 2,173, and one run without a result | 2,022, 1,774, 1,532 |
| each small commit from 2 s after that | 109, 110 | 4.2, 5.0, 4.1 |
| renaming a directory of 80,000 files | 3,005, 3,475, 3,173 | 2,592, 2,534, 2,709 |

A first round of changes had left the rename 6 to 18% slower than in 1e12859. The guess was that its 314 serial log entries were the cause. A timeline from `perf` showed five serial phases, of which those entries are two:

| s, on a loaded machine | before | change |
| --- | --- | --- |
| capture | 0.3 | |
| rules for stores and times | 0.45 | Paths are classified in parallel, and only the special ones again in order. |
| staging 157 batches | 1.2 | Four are in flight. A batch that has only changes may arrive early, and counts once its predecessors have. Alone, this took the phase to 0.6 s. |
| preparing them, which is apply | 1.0 | |
| saving the paths in the mount store | 0.5 | Pages are written concurrently, and Pebble no longer stalls on its 1 MB memtables, of which it may now queue 16. |

The second and the last change were not timed alone. Preparing costs 6 µs a change, spread over seeks, decoding, digests and the memtable. With the capture, that is most of the target.
Halving the time needs a change of the replicated state, such as a row for a moved directory.

The install has the same phases, with 0.55 s of capture and 0.4 s of upload. A fifth of its time would be less than the capture alone. Much of that is the check for open files, which contends for the lock of one fanotify group.
A group for each worker was rejected on paper, because a user may have only 128, for all executors of a machine.

## A small edit of a large file

Nothing was changed for it but the background hashing. The run's first write makes the kernel copy the file up and sync it, so the roofline is `dd conv=fsync` of the same size. On a quiet 32-core VM:

| ms | roofline | first write, with its copy-up | commit at once | executor's processor time for it |
| --- | --- | --- | --- | --- |
| a row of a 200 MB SQLite database, 1e12859 | 140, 160 | 180, 184, 173 | 33, 33, 30 | 120, 100, 100 |
| the same, now, alternately; the roofline is from another such VM | | 185, 172, 183 | 40, 38, 37 | 130, 110, 110 |
| an append to 3 GB, one run | 1,770 | 2,283 | 124 | 1,320 |

Both copy-ups are within 1.3 times the disk's rate. The commit reads and hashes at 2 GB/s for each core, and uploads only changed chunks. A later edit needs no copy-up, and its commit costs the same.
The 16.7 s that the append once took were measured at a load of about 200. Avoiding the copy needs a file system that copies blocks instead of files, which overlayfs over EROFS is not.
