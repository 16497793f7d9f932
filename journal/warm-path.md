# Light runs under load

The target is a p99 under 100 ms for light runs on warm executors at 111 runs a second. The first version held that to 70.

Everything here ran on one 8-core AMD EPYC virtual machine with five storage nodes, five executors and the load: `snapws bench --rate N --duration 20s`, on one
ext4 disk without a journal, mounted with `discard`. Its host was shared. The processor time of one build varied between 28 and 38 ms a run, and its p99 by a factor of three,
so a single run shows only a large effect.

## Where a run's cost is

The guess was the mount: image files, overlay creation, inode allocation, and the sync of each unmount. A whole-machine `perf` profile at 111 runs a second says otherwise.

| per run, first version | |
| --- | --- |
| processor time | 38 ms: storage 20, executors 12, the load and its file operations 7 |
| waking and switching threads | a fifth of the samples, spread over all of them |
| the whole `Mount` call | 5.6% |
| unmounting, its sync, the teardown and deleting the private directory | 7%, and 1.4% in the RCU thread |
| applying log entries on five nodes | 8.5% |
| writing Pebble tables | 5% |
| log entries | about 3: a mount, a commit and a close |
| disk | 90 writes, 840 KB, 14 flushes, 12 discards |

No function of ours reaches 3%, so no single change can double the rate. The tail had two causes. Of the 34 slowest runs, 24 fell into two stalls of about 150 ms, when the five storage nodes
were due to flush 32 MB memtables. Most others were reruns after a conflict, which pay for two mounts and two commits.

Mean durations at 150 runs a second, from timers in a throwaway build, before `locate` changed:

| ms | 25 runs/s | 150 runs/s (two runs) |
| --- | --- | --- |
| `locate`; of that, resolving the name | 2.5; 1.8 | 5.7, 4.1; 4.3, 3.0 |
| mount: the log entry and its catch-up | 2.5 | 6.4, 4.5 |
| mount: private directory, layer, overlay, attaching | 1.2, 0.3, 0.8, 0.2 | 0.5, 0.4, 1.3, 0.8; 0.5, 0.5, 1.0, 0.5 |
| mount: the record's fsync, beside those | 0.6 | 1.8, 1.4 |
| commit | 3.4 | 8.5, 6.2 |
| time in which some thread waited for a core | 10% | 44%, 43% |

## The log's tables

Every member appends the same entries, so all five flushed and compacted at the same moment, and no quorum was free. That is so on separate machines too.

A 4 MB memtable for the log and a checkpoint distance that varies by a quarter shortened the stalls. They also raised the bytes written from 840 to 1,060 KB a run, and a 90 s run showed why:
every table that Pebble flushes holds the log's state record, which sorts after all entries, and often a range deletion, which sorts before them. So each table overlapped the whole retained log.

| 1,000 MB appended, 96 MB retained | MB rewritten by compactions | peak size, MB |
| --- | --- | --- |
| 32 MB memtable (first version) | 2,710 | 517 |
| 4 MB | 4,324 | 217 |
| 4 MB, tables cut at the deleted range and at the state record | 1,003 | 172 |
| the same, level 0 compacted at 64 sublevels | 890 | 478 |
| **the same, level 0 compacted at once** | **7** | **156** |

A table that leaves level 0 alone is moved and not written. The bytes per run are now 800 to 880 KB.

Pebble's blob files would avoid the rewriting for the state's inline chunks too. They were rejected after reading version 2.1.7: it does not check them when it opens a database, and a corrupt
one panics before our listener can mark the node for recovery.

## Other changes

| change | its own gain |
| --- | --- |
| A busy executor closes its mounts in one entry each 200 ms, not 20. | Closes fell from about 1 entry a run to 0.2. `gc` waits 260 ms for them instead of 40. |
| `locate` resolves the name on any replica, without a quorum round. | At 150 runs a second, p50 30.2, 30.4 and 23.8 ms before and 29.9, 26.8 and 23.7 after; p99 288, 108 and 99 before and 106, 107 and 87 after. Less than the 3 ms that the timers promised. |
| A mount replaces a top layer of under 64 entries instead of stacking on it. | The overlay has two lower layers, and no merge every second generation. Creating file systems fell from 2.4% of the samples to 1.8%; the latency was not timed alone. |
| A catch-up's inline chunks are written together. | 76 fewer system calls in a mount that is 20 files behind: 21.5 to 20.0 ms through the command line, medians of 20 alternating mounts. |

Remembering the name's ID in the executor would remove the read from `locate` altogether. It was rejected because a reused name would then list the holders of the deleted workspace for as long as the entry lives.

## What did not help

Single runs, as processor time per run and p99:

| | 130 runs/s | 150 runs/s |
| --- | --- | --- |
| unchanged, before and after the others | 28.6 ms, 51 ms; 33.0, 145 | 35.2, 161; 32.4, 106 |
| `volatile` overlays, which never sync | 36.2, 80 | 35.1, 113 |
| private directories spread over block groups (`FS_TOPDIR_FL`) | 34.3, 80 | 36.7, 131 |
| both | | 33.3, 111 |
| `GOMAXPROCS=2` | 32.8, 103 | |

`volatile` cuts the disk writes from 90 a run to 34 to 41, and saves no processor time. It ignores a run's `fsync`, so it stays out, as in [unmount.md](unmount.md).

## Result

p99 of light runs in ms, for three seeds. The two versions alternated. The new one has the changes to the log's commit notices, the write-ahead log and the transport too.

| runs a second | first version | new |
| --- | --- | --- |
| 111 | 71, 248, 122 | 73, 73, 89 |
| 130 | | 95, 79, 160 |
| 150 | 245, 126 (another series) | 239, 248, 151; 106, 107, 87 ten minutes earlier |
| 200 | | 378, 1,524, 371 |

Half an hour later the host was busier, and the load generator's own user time was a fifth higher. At 111 runs a second commit 504da18 then gave 114, 132 and 128 ms, with 3 to 6% of the time stolen.
To rule out a regression it alternated with the build of the table: 84 and 94 ms against 108 and 112.

So the target is met on a quiet host and has no margin. The aim of twice the rate is not: a run still costs 30 to 40 ms of processor time, about 5% less than before, and at 200 runs a second there are 190 to 350 reruns
per 1,000 runs. The next costs are the state's compactions, which write each inline chunk several times, and the thread wake-ups of each message.

## Overload and size limits

With a volume for each mount ([size-limits.md](size-limits.md)), 222 runs a second on 8 cores became a collapse with a p99 of a minute. That rate needs nearly all of the processor time even without volumes, and two things made a backlog grow:

- A mount pinned its generation and then waited for one of the executor's 64 slots. Its run started on an outdated tree, conflicted and ran again. Now it waits first.
- Each unmount started a rebalance, which rewrote a sysfs setting of every volume under the pool's mutex, and each capture opened two more. The three files now stay open,
  shares from 2 GiB on are rounded down to 256 MiB, and a reused volume starts a rebalance only when the disk is short.

`snapws bench play --rate 222 --duration 20s --warmup 5s --workspaces 50 --mean-size 5MB --run-time 1s`, alternating, pinned to 8 of 32 quiet cores. Kernel threads were not pinned, which favors volumes.

| | p99, ms | storage, ms a run | executors | machine |
| --- | --- | --- | --- | --- |
| commit 1e12859 | 1,345, 158, 107 | 12.3, 11.4, 11.1 | 12.5, 10.7, 10.1 | 32.3, 28.1, 26.5 |
| with volumes and both changes | 198, 301, 202 | 12.2, 12.0, 11.4 | 12.2, 13.3, 12.3 | 33.9, 35.0, 32.6 |

Pinned to 7 cores, for 15 s, the build with volumes gave a p99 of 24,637, 679 and 5,922 ms before the changes and 397, 710 and 231 after. The machine's time was 61.5, 32.2 and 37.9 ms a run, and then 32.3, 31.2 and 31.8.

On 8 cores that other jobs also used, 180 runs a second were an overload before and after the changes. Reruns fell from 460 and 470 per 1,000 runs to 288 and 232, and the p99 from 14.2 and 17.2 s to 13.1 and 12.8. The changes were not timed separately.

A run still costs a fifth more than at 1e12859, and the aim was half as much. A profile puts most of the difference in the volume: its loop and journal threads, which serve the sync of each unmount and the discards after it, and deleting the run's files.
Avoiding that sync needs `volatile`, and without discards the shares would undercount what a volume has yet to write. Neither was tried.

## A second profile

The next guess was the volume. A profile of all processes and kernel threads at 150 runs a second had 21,850 samples: executors 40%, storage 31%, the load 14%, kernel threads 14%.

| share of all samples | |
| --- | --- |
| the Go runtime's scheduler and monitor thread, in the nodes | 9% |
| receiving, syncing and acknowledging log entries, without apply | 9% |
| `recently_deleted`: ext4 without a journal allocating the mount point, the private directory and the layer's image | 8% |
| apply on five nodes, mostly cache misses in the memtable's skip list | 8% |
| loop, journal and block threads | 8% |

Each candidate then ran alone, at 200 runs a second for 6 s, pinned to 8 of 32 quiet cores. The figures are ms of processor time for a run, in two trials. The unchanged build's first trial was disturbed, at 45.2.

| | storage | executors | machine | verdict |
| --- | --- | --- | --- | --- |
| unchanged, second trial | 12.0 | 14.7 | 35.6 | |
| **timer slack of 500 µs**, here for the monitor thread alone | 11.2, 10.2 | 12.6, 12.8 | 33.6, 31.6 | kept |
| **entries batched for followers outside the quorum** | 10.9, 10.9 | 14.6, 14.5 | 34.3, 34.1 | kept |
| private directories reused instead of deleted | 13.3, 12.5 | 13.9, 14.1 | 36.9, 35.8 | removed |
| volumes without `discard` | 12.4, 12.1 | 14.2, 14.9 | 34.6, 35.3 | removed |
| and with buffered loop devices | 12.1, 12.5 | 12.3, 14.9 | 31.6, 36.2 | removed |
| `volatile` overlays, as a bound for the unmount's sync (one trial) | 12.5 | 15.3 | 34.3 | removed |

The machine's time beyond the processes, which is kernel threads, was 3.5 ms unchanged, 2.5 and 2.8 without `discard`, and 0.9 with `volatile`.
So the unmount's sync costs under a tenth of a run, and only ignoring a run's `fsync` removes it. Without `discard`, a volume's share would undercount what it has yet to write, for a gain of under 1 ms.

- **Timer slack.** The runtime's monitor thread wakes at the first system call of an idle process, and then polls every 20 µs. The slack saves about 45 of 210 context switches a run in storage, and as many in the executors.
  A process cannot name that thread, so all threads get it. A lone small commit took 3.2, 3.3 and 3.3 ms with 50 µs, and 3.0, 3.0 and 3.4 with 1 ms.
- **Batching.** From four entries in a tick of 25 ms on, a follower that the last commit did not need gets one append for each tick. The price is that a stall of a follower in the quorum delays commits by up to one tick, once.

`snapws bench play --rate 222 --duration 12s --warmup 2s --run-time 1s`, alternately, pinned to 8 of 32 quiet cores. Kernel threads were not pinned, which favors volumes. No answer was wrong.

| ms for a run | storage | executors | machine | p99 of light runs |
| --- | --- | --- | --- | --- |
| commit 1e12859 | 12.1, 10.4, 10.3 | 11.4, 10.2, 9.3 | 29.8, 25.8, 24.6 | not recorded |
| now | 9.6, 8.9, 8.9 | 11.9, 12.2, 11.0 | 30.9, 30.0, 28.4 | 102, 87, 68 |

At 250, 275 and 300 runs a second, one run of 10 s each, the p99 was 169, 217 and 396 ms, and every run was saved. At 27 ms a run, eight cores saturate near 300.

**Half the processor time is missed.** The nodes cost what they did at 1e12859, and the machine 4 to 16% more, for the volumes. No item of the profile reaches a tenth.
What could halve it is another design: a mount without a log entry, or without a file system of its own.

## Idle memory

Layers held their manifests for ten minutes, outside the cache's memory budget. The bound for a quiet executor dropped them after 20 to 30 s, but the collection that returns memory had run at 15 s.
Now a layer has only a digest, and asks the cache for the manifest when it needs a difference. If the cache has pruned it, the difference is taken from a lower layer. So an idle executor keeps its images and their page cache, and frees the heap.

One executor after 350 runs on 50 workspaces with 400,000 files in all:

| | resident after 40 s idle, MB | next mount of 80,000 files, ms | of 20,000 | of 2,000 |
| --- | --- | --- | --- | --- |
| first version | 144 | 307, 259 | 69, 77 | 18, 20 |
| layers without manifests | 78 | 160, 170 | 60, 38 | 16, 17 |
| and manifest pages decoded in parallel | 78 | 88, 82 | 43, 34 | 15, 16 |

Later mounts take 15 to 20 ms. What remains is reading the manifest and the chunk index back: 27 MB of heap for 80,000 files, of which an idle executor keeps 32 MB.

## The copy backend

All three slow shapes are bound by the kernel. The rooflines come from a throwaway program that makes only the system calls.

| 80,000 small files in one directory, single runs | wall, s | processor, s |
| --- | --- | --- |
| one thread | 3.0 | 3.3 |
| two | 1.9 | 3.9 |
| eight | 2.3 | 13.9 |
| four, with `O_TMPFILE` and `linkat` | 1.7 | 6.7 |

Creating a file holds the directory's lock, and 61% of a mount's samples were threads spinning on it. Two workers now write a directory's small files. The mount is no faster:
2.41, 2.65 and 2.46 s against 2.56, 2.37 and 2.39, which is 1.5 times the best row. Its processor time fell from 14.6, 14.1 and 14.0 s to 4.9, 5.7 and 5.7 in another series, where `cp -a` took 4.7 s. `O_TMPFILE` would need a second path for the file systems that lack it, and was not built.

400,000 files in 4,000 directories took 4.2 s, with 86% of the samples in system calls. Nothing was changed for that.

| one 3 GB file, three runs | wall, s | processor, s |
| --- | --- | --- |
| **`copy_file_range` of each chunk, one thread** | 1.1 to 1.3 | 1.5 to 1.7 |
| eight threads (two runs) | 1.3 to 1.4 | 7 |
| eight threads that first allocate the pages with `POSIX_FADV_WILLNEED` | 2.1 to 2.3 | 13 |
| eight threads into a shared mapping | 1.7 to 1.9 | 13 |
| eight threads with `O_DIRECT` | 2.5 to 2.6 | 4 |

The backend already does the first, in 2.6, 2.5 and 2.1 s where `cp -a` took 8.6. A mount that took 7.2 s spent 72% of its samples in the first touch of fresh pages, which this host has to back ([speed.md](speed.md)).
The parallel variants might hide that, but lose wherever pages are cheap, so none was adopted.
