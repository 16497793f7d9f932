# Faults under incomplete mounts

The code of [mounts on demand](on-demand.md) was read against the sources of Linux 6.1 and 6.12, and then put under faults.

## What was wrong

| fault | how it was found | fix |
| --- | --- | --- |
| A segment that completed while the server was adding it was released before its content was reported. Its reads waited for the timeout, although every byte was local. | Reading. `TestSegmentCompletesWhileTheServerAddsIt` forces the schedule. | The addition and the report hold the segment's write lock together. |
| An evicted incomplete segment has no name, so nothing told the layer cache, which kept its disk space for ten minutes outside `--cache-size`. | Reading. `TestFullCacheRefusesMountsAndFailsNoRead` failed. | Closing such a segment retires its layers. |
| `commit --to-fork` gave `not_found` with a chunk hash for collected content. | `TestExpiredLeaseWithCollectedContent` failed. | It gives `base_expired`. |
| After a restart, a miss could ask storage at the log index of an older mount. A lagging node then said that the chunk did not exist, which fails the read for good. | Reading. `TestChunkThatALaggingNodeLacksIsFound` simulates the node. | A linearizable request confirms `not_found`. |
| A mount failed with `not_found` when it joined a download of another generation's collected chunks, which a view of its own generation had started. | The fault suite, once its mounts were incomplete. `TestViewsIgnoreCollectedChunksOfAnotherGeneration` gives the same error. | `not_found` counts only while the view itself lacks a chunk. |
| A read of a deleted segment waited for its timeout, and the server kept every mount that ended meanwhile. | Reading. No test has the schedule. | The executor fails the read. |
| A background merge could send the descriptor of a closed segment, which ends the session. | Reading. No test has the schedule. | A closed segment refuses to be shared. |
| Ended mounts were never deleted if the data directory was not on the root file system. | A warning in the log of the emulated machine, whose `/tmp` is a disk of its own. | The removal starts from the parent directory. |

The first test of the race passed on the faulty code: when the download ended, a layer of complete files replaced the faulty one before the mount took it.

## The fault suite's mounts were complete

Its workspaces have 1.5 MB, and a mount that lacks under 4 MiB is complete. Larger workspaces would be cold only once, so the suite lowers that limit and delays the background download.
Its faults that change an executor's files used to wait until no session was reading. A read now waits for the end of an overlapping fault, so they give up after 3 s.
A power loss and a replaced disk kill the device server first, as the real ones do.

## Who switches a loop device

| option | verdict |
| --- | --- |
| The layer that attached it | A restarted executor has no layers, and its mounts keep their devices. |
| The device server | `LOOP_CHANGE_FD` waits uninterruptibly for the device's requests. A server killed during that wait would keep `/dev/fuse` open, and never answer them. |
| The executor, told by the server | Chosen. It finds the devices in sysfs and checks their inode. The server repeats the announcement at the next read, which covers a device attached late and a restart. |

The rejected options were not built. Direct I/O is turned off before the switch, because the kernel syncs the device's file for that, and would otherwise keep bypassing the segment's page cache.

A first read of 16,000 files and 384 MB by eight processes, over loop devices on Linux 7.3, once every byte was local. The builds alternated on 32 cores with a load average of 154 to 256,
so the noise exceeds the differences: the figures show no loss against the release, and do not establish the switch's gain.

| | three runs, in seconds |
| --- | --- |
| 1e12859, a complete mount | 4.2, 2.1, 2.0 |
| began incomplete, switched | 3.3, 1.7, 1.8 |
| began incomplete, switch disabled | 4.2, 2.3, 1.6 |

## Long runs

On Linux 7.3, 1,000 executor kills under the running readers of 89 mounts gave no wrong byte and no failed read, with half of them over loop devices.
900 incomplete mounts, each with a waiting reader, passed a storage pause and an executor's restart, with and without loop devices.

## Linux 6.1 and 6.12

The suites ran in QEMU guests of four emulated cores. So that emulation causes no timeouts, their clocks ran at a quarter of real time:
the kernel was told a fourfold TSC frequency (`tsc_early_khz`, with `tsc=reliable`). No test's limit, workload or seed changed, and none timed out.
Both kernels use loop devices, so the `direct` variants, which would repeat the `loop` ones, were mostly left out.
[dependency-review.md](dependency-review.md#a-third-pass) has the five causes of the failures: two in the product, and three in tests.
The 6.12 guest crashed once during the freezer tests, with an `int3` oops at a patched jump in `get_signal`. The likely cause is the emulator running stale code after version 1's
freezer switched its static key. The four interrupted jobs passed in a new guest.

A loop device over a complete segment has one worker for each cgroup, which copies every page. That is the likely reason why eight threads read local bytes three times
slower than from files ([the figures](#the-cost-of-loop-devices)). It was not profiled.

On ext4, Debian 12's 6.12.124 and 6.1.197 ran the backend suite, all of `test/ondemand`, and the tests of live rebases and of both freezers, but not the fault suite.
6.1's overlayfs reports no opens to inotify, so the tests of watches skip there. Those runs predate the pool and the on-demand default.
With both, `doctor`, a default mount (which was complete), a lazy one and a commit ran on Debian's 6.1.0-61.

## Not covered

The server holds an ending mount until the reads that it knows of have ended. Requests that are still queued in a loop device, beyond its 128, are unknown to it.

## A page fault on collected content never ended

Under the race detector, a Go program that read lost content through `mmap` on a loop device repeated one fault for minutes. The executor needed over 10 ms to learn again
that the chunk was gone. The likely cause is Go's preemption signal, which arrives that often and restarts the fault before the kernel's second, final attempt.
Timeouts already failed their repeats at once. Now a range that the executor has refused does too, for one second.

## The cost of loop devices

Both paths ran on Linux 7.3, on a 32-core AMD EPYC VM with a load average of 121 to 179 from other work. The workspace has 30,000 files and 750 MB, on one storage node
on the same machine. Each figure is the median and range of five alternating runs, in seconds, with every file's checksum compared.

| | release 1e12859, whose mounts are complete | files | loop devices |
| --- | --- | --- | --- |
| cold mount and 100 scattered reads | 2.1 (0.9 to 2.7) | 0.9 (0.7 to 1.3) | 0.9 (0.7 to 1.1) |
| cold mount and a full read by 8 threads | 2.2 (1.3 to 2.4) | 3.7 (3.0 to 6.4) | 5.2 (4.0 to 11.3) |
| first full read of local bytes by 8 threads | 1.2 (0.5 to 2.7) | 1.0 (0.5 to 1.2) | 2.9 (1.8 to 3.5) |
