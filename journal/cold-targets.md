# The cold path against its targets

[docs/performance.md](../docs/performance.md) has the current figures. This entry has the targets, two changes for bursts, and what stands in the way of each miss.

## One machine

`BenchmarkColdRun` and `BenchmarkBurst` of `test/coldpath` with LARGE, on an idle 32-core AMD EPYC virtual machine, alternating with 53cc2b5 on seeds 1 to 3. An executor has four cores, and each link 80 MB/s and 2 ms.
The kernel is 6.18, so images are on loop devices and have no [wrappers](wrapper-files.md). The disk writes about 0.5 GB/s. The bursts ran on tmpfs, because six executors would share that disk.

| | 53cc2b5 | now | target | |
| --- | --- | --- | --- | --- |
| cold mount and 100 files, s | 3.88, 3.85, 3.82 | 0.82, 0.91, 0.75 | | |
| cold full read, s | 6.87, 4.71, 4.60 | 4.15, 4.16, 5.39 | 3.88, which is 1.15 times the links' time | missed |
| its processor time for each GB, s | 8.9, 4.7, 4.7 | 6.1, 6.3, 7.1 | 5.8 | missed |
| page cache for each byte, cold | 2.68, 2.75, 2.75 | 1.25, 1.24, 1.39 | 1.4 | met |
| the same from disk | 2.21, 2.21, 2.21 | 1.31, 1.28, 1.21 | 1.4 | met |
| that read from disk, s | 1.22, 1.15, 1.20 | 1.29, 1.37, 1.31 | | |
| commit of 50 MB, s | 0.51, 0.51, 0.52 | 0.49, 0.48, 0.48 | 0.20 | missed |
| commit of 6,000 new files, s | 0.93, 0.92, 0.93 | 0.60, 0.63, 0.57 | 0.37 | missed |
| share fetched beside a workspace with the same files | | 0.7, 0.8, 0.9% | 5% | met |
| slowest of 150 cold light runs, s | 10.4, 7.6, 7.6 | 4.3, 4.3, 3.4 | 2.5 | missed |
| their copies from storage | 4.9, 5.0, 5.0 | 3.1, 4.0, 3.2 | 3.3 | met in two of three |
| the end of their downloads, s | 10.5, 7.7, 7.6 | 22.3, 21.7, 21.3 | | |

## Bursts

**Scattered reads of many mounts counted as a scan.** 25 runs on one executor miss 2,500 of 80,000 files. That passes the 1,024 misses of a scan in any order, and about 1% of them form a streak of three by chance.
The whole download then became urgent, took storage as a source beside its relays, and filled the links that the misses needed. Both limits now grow with the download's mounts.

**Each mount walked the whole tree twice,** to plan its chunks and to look for [missing neighbors](bugs/collected-neighbors-fail-a-read.md). Planning is now serialized, so later mounts find the tree planned, and a segment remembers the tree that it was planned for.
In one profile of 25 concurrent cold mounts of 80,000 files, on a loaded machine, that took their processor time from 2.8 s to 0.18 s. **The benchmark shows no gain from it beyond its noise.**

| alternating, seeds 1 to 3 | slowest mount, s | slowest run, s | copies from storage | end of the downloads, s |
| --- | --- | --- | --- | --- |
| neither | 1.9, 1.6, 1.7 | 5.9, 5.3, 5.7 | 5.7, 5.8, 5.8 | 8.3, 7.8, 8.4 |
| the limits alone | 2.2, 1.8, 1.7 | 4.7, 4.2, 3.9 | 3.2, 3.1, 3.2 | 22.8, 22.9, 21.9 |
| the same, in a second series | 1.6, 1.9, 1.6 | 4.2, 3.8, 4.5 | 3.2, 3.2, 3.6 | 23.2, 21.9, 21.6 |
| both, in that series | 2.2, 1.5, 1.4 | 4.3, 4.3, 3.4 | 3.1, 4.0, 3.2 | 22.3, 21.7, 21.3 |

The price is the last column. Nobody waits for those downloads, but the mounts need the network until they end. A zone's second executor now has one source, and 1.35 GB need 17 s on its link.
An earlier series on the shared disk ended after 27 to 37 s even as a scan. That was probably the disk: six copies need 24 s there.

## What stands in the way

| miss | cause |
| --- | --- |
| full read | The links need 3.37 s and the mount 0.25 s, which leaves 0.26 s for the start of the scan and its tail. Four cores need 3.1 to 3.5 s for the work, so links and cores are both near their limit. |
| its processor time | The release's download and read take 4.7 s for each GB in reused pages. Reading during the download adds a loop device and a FUSE round trip for each request. The executor's profile is flat: decompression 13%, receiving 11%, hashing 10% and writing 8%. Only a layout without the device server would remove the rest, and objects were not built. |
| 50 MB | Three replicas need 0.37 s on the links. The target needs [erasure coding at upload](commit-phases.md#options-judged-on-paper), and even that needs 0.21 s. |
| 6,000 files | The links need 0.20 to 0.23 s, and the scan, the staging and the log entry precede or follow them. |
| slowest of a burst | The slowest mount takes 1.4 to 2.2 s, where a lone one takes 0.27 s, and the cause was not found. A run then makes 100 serial misses, and some read a file of 50 MB or more. |

## The question for separate machines

What is the p99 overhead of one trace at real size for this code, 53cc2b5, 61ba008, Git, a tar file for each run and the fetch floor? One machine cannot answer it: its executors share one disk, whose rate decided the earlier results.
Seeds 1, 2 and 3 are fixed in advance, and each gets five storage nodes and 12 executors of four cores.
