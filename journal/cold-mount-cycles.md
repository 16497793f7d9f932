# The processor time of a cold mount

An on-demand mount of 80,000 files took about 550 ms on one core, nearly all of it processor time. Its limit is a few round trips and 4 MB of manifest.
The aim was twice the speed of 6d97976 on one or two cores. **It is missed: the mount is 1.5 times faster on one core, and 1.3 times on two.**

## Result

`snapws mount` of 2 GB on a new executor process that had mounted one small workspace, with five storage nodes of 6d97976 on other cores. The machine was an idle
AMD EPYC with Linux 6.18. 6d97976 and 1d401e40 alternated three times, and each figure is the median of four mounts, in ms.
`go test -tags integration ./test/coldpath -run '^$' -bench ColdRun/default/mount -executor-cores 1` measures the same step.

| | 6d97976 | now |
| --- | --- | --- |
| one core: elapsed | 531, 543, 604 | 393, 333, 363 |
| the executor's processor time | 483, 489, 552 | 341, 281, 301 |
| elapsed, with 100 scattered reads | 789, 819, 907 | 635, 546, 585 |
| two cores: elapsed | 342, 274, 285 | 219, 224, 258 |
| the executor's processor time | 534, 402, 444 | 320, 325, 360 |
| elapsed, with 100 scattered reads | 542, 514, 517 | 416, 412, 476 |

## What each change gained

These are `perf` samples of the executor during the mount, in ms, on one core of a shared Xeon whose speed varied by half between profiles. So compare within a row.

| change | what was measured | before | after |
| --- | --- | --- | --- |
| Background downloads pause while the layers are built. | receiving, verifying and writing chunks | 90 | 0 |
| The cache's index and a download's positions are a `chunk.Map`. | lookups and insertions | 128 | about 35 |
| The pages of a metabox share blocks. | writing the image | 57 | 19, and 4 for the sharing |
| A layer points to its tree's entries instead of copying them. | the layer and its layout | 72 | 36 |
| The manifest log is not compressed. It grows from 4.1 to 4.8 MB. | encoding it | 44 | 22 |
| A packed path is validated from its first new name. | validating paths | 12 | under 3 |
| The check for orphans keeps a stack of directories. | that check | 12 | 8 |

The first row moves work to after the mount, where it overlaps the run's waits. The rows with reads above show that the sum still fell.

`chunk.Map` alone showed no gain in elapsed time (715 against 764 ms, under load): the background download took the freed cycles.
The mount looks up each chunk about six times, in path order. A built-in map of 88,000 hashes has 8 MB, and a processor cache miss for each lookup.
A table of 4-byte slots has 512 KB, and its entries are in the order in which the passes visit them.

### Shared blocks

An inode's number is its position, and [JavaScript needs numbers 1 KiB apart](inode-numbers.md). So the image of 80,000 files wrote 86 MB of new pages for 8 MB of metadata,
and the kernel later wrote them to the disk. New pages are the slowest resource of [the measured virtual machines](where-the-time-goes.md#the-limit).
There, writing the image was four fifths of the layers' processor time in the `agent` profile before this change.

An image of an incomplete download already had its files' inodes in a metabox, which is a file and can have a block map. Directories are now in it too, and up to six
consecutive pages map to one block, with their inodes shifted within their slots. A shift below half a slot does not change what a number rounds to.

| option | verdict |
| --- | --- |
| Twice the padding, and inodes 512 bytes apart | It halves the pages, and costs each warm mount 64 more layers. Not built. |
| Dense inodes, each in a page of its own | An eighth of the pages, but a walk would copy a page for each file. Not built. |
| A metabox in complete images too | Their lookups would copy each page, which they now read in place. Not built. |

So complete images, and all images before Linux 6.17, are as large as before.

## Tried without a gain

| change | mount, ms | mount and 100 reads, ms | verdict |
| --- | --- | --- | --- |
| The download starts after the mount is published (commit 16553328), one core | 399 to 335 | 659 to 714 | Removed. It nearly meets the aim for the mount, and makes the run slower. |
| The same, two cores | 276 to 246 | 561 to 607 | |
| `GOGC=1200`, in place of a heap that doubles five times | 407 to 373 | 658 to 676 | Not built: the collection only comes later. |

## What is left

The profile is flat. Of 355 ms on the Xeon:

| ms | what | what it would take |
| --- | --- | --- |
| 76 | decoding the manifest, with 42 for three BLAKE3 hashes of each entry | a hash of many short inputs at once, which the library lacks |
| 55 | the download's start: listing, indexing and locating every chunk | to take the plan's list and positions |
| 51 | the layer, its layout and its chunk indexes | an image that is built once for all executors |
| 29 | garbage collection | fewer than 75 MB of allocations, whose page faults are also 43 ms of the other rows |
| 25 | the plan | |
| 22 | the manifest log | to store the received pages, and to replay them as parts |

## A commit of 50 MB

It was profiled on one core and not changed: 340 ms with 255 of processor time, as in 6d97976, against a limit of about 140. Its content was nearly incompressible.

| ms | what |
| --- | --- |
| 60 | four hashes: the scan, the read for the upload, the pack's builder, and the cache |
| 50 | checksums and TLS for three replicas, and copies of them |
| 24 | copying and writing the chunks to the cache |
| 17 | reading the files twice |

Two of the hashes could go, for a tenth of the time. Each is the check by which storage or the cache refuses bytes that do not have their hash, so they stay.

## Other fixed costs

- **A commit beside 20,000 omitted outputs** took 121 ms of processor time, against 7 in 6d97976. Building the saved tree from the smaller side gave 104. Not computing roles for the test of atomic groups was not timed.
  The rest classifies each output three times: for its group, for whether it is optional, and for the digest of the omissions.
- **A deletion beside 20,000 excluded files** calls `stat` on each, for 45 ms. Doing that on four cores gave 54 ms for the commit against 57, and took more processor time, so it was dropped.
- **Polling `cachestat`** was not among the largest items of an idle executor with a 2 GB mount. That executor took 2.5 to 4% of a core, mostly for wake-ups.
