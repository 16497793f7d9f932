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

## Separate machines

The question: what is the p99 overhead of one trace at real size for this code, 53cc2b5, 61ba008, Git, a tar file for each run and the fetch floor? One machine cannot answer it: its executors share one disk, whose rate decided the earlier results.
Seeds 1, 2 and 3 were fixed in advance.

Commit 537b0b3. Each seed had its own five storage nodes in three zones and 12 executors: separate 4-core AMD EPYC virtual machines with 16 GB and Linux 7.3, 3 ms apart. Their network runs through tunnels on the same cores, and their speeds differ by up to 2x.
Each system replayed the seed's trace once, after a new import, with empty caches. snapws had its defaults, 10 GB caches and erasure-coded packs, and all three builds were driven by the current client. Seed 2 ran the release first.
The traffic is that of `snapws bench` with `--workspaces 36 --mean-size 500MB --rate 2 --placement random --warmup 30s --duration 150s`. That measures about 300 runs, of which 38 to 47% are cold, so the p99 is the third or fourth slowest.

| overhead in s, seeds 1 to 3 | p50 | p90 | **p99** | p99 of light runs | p50 of full reads |
| --- | --- | --- | --- | --- | --- |
| **snapws** | 0.27, 0.11, 0.15 | 1.2, 0.80, 0.87 | **5.2, 6.9, 5.7** | 1.7, 1.6, 1.3 | 2.3, 1.8, 2.0 |
| 53cc2b5 | 0.36, 0.16, 0.20 | 1.8, 3.2, 2.1 | 6.8, 6.5, 4.1 | 6.8, 6.6, 3.3 | 1.4, 0.72, 1.2 |
| 61ba008 | 0.63, 0.14, 0.35 | 3.3, 4.0, 3.5 | 8.6, 9.1, 6.4 | 8.6, 9.7, 6.4 | 1.6, 0.92, 1.3 |
| a tar.zst for each run | 5.3, 3.8, 3.7 | 13, 12, 8.5 | 22, 26, 18 | 21, 28, 18 | 5.5, 3.2, 3.7 |
| Git 2.39 | 6.0, 4.0, 4.2 | 16, 19, 15 | 40, 40, 24 | 40, 46, 24 | 4.3, 3.5, 5.4 |
| fetch floor | 0.01, 0.01, 0.01 | 0.24, 0.26, 0.24 | 1.2, 1.4, 1.2 | 0.34, 0.46, 0.43 | 0.01, 0.01, 0.36 |
| **snapws**, agent profile | 0.36, 0.20, 0.23 | 2.8, 2.4, 2.3 | **4.9, 4.1, 4.8** | 2.6, 3.0, 1.3 | 0.56, 0.30, 0.32 |
| 53cc2b5, agent profile | 0.39, 0.14, 0.20 | 2.1, 2.0, 1.9 | 3.8, 3.9, 4.1 | 3.8, 3.4, 3.4 | 0.42, 0.15, 0.20 |

- Every run was saved, and the model found no wrong answer in any build of snapws or in Git. The tar runs were not checked.
- Git has a mirror for each workspace on each executor, and a worktree, commit and push for each run. Each workspace is on one of the five servers, without replicas or TLS.
- A tar run downloads the imported archive, striped over the five servers, and uploads a new one if it wrote. It has no cache, replicas, TLS or conflict check. Without the uploads' time, its p99 is 15, 14 and 10 s.
- The floor only downloads, verifies and writes the bytes that the runs read, from sources that answer from memory. It has no reader and no commit.
- The agent profile ran all seeds on a fourth set of machines, alternating, with `--workspaces 24 --warmup 20s --duration 100s` (about 200 runs). Its full reads are ripgrep's searches. Its corpus was C++ headers, Python's library and Go's, with installed Node and Python packages.

| target, against 53cc2b5 | result | |
| --- | --- | --- |
| p99 3 times lower, reference profile | 1.3, 0.93 and 0.71 times | missed, and no gain |
| the same, agent profile | 0.78, 0.97 and 0.85 times | missed, and slower |
| within 1.5 times the floor | 4.2, 4.9 and 4.8 times | missed |
| p99 of light runs 6 times lower | 4.0, 4.0 and 2.6 times | missed |

### The tail moved from light runs to full reads

Seven or eight of the release's ten slowest runs read at most 100 files, and waited for a whole workspace. Now nine or ten of them are full reads, and those have become slower:

| median of mount and read, s for each GB | cold | warm |
| --- | --- | --- |
| 53cc2b5 | 4.4, 4.6, 3.9 | 1.8, 1.4, 1.9 |
| now | 8.9, 7.1, 7.1 | 3.3, 2.8, 4.1 |

The executors also used 33 to 65% more processor time, and took three times as many bytes from peers. The guess from one machine was that wrappers had made a cold full read as fast as a complete mount's. There the links set the time and hid the cost.
Here the cores set it. Three more executors without peers each mounted 753 MB in 30,000 files and ran ripgrep with 8 threads, alternating between throwaway variants:

| median and range | wall, s | processor, s |
| --- | --- | --- |
| cold, default; nine runs each | 4.7 (3.8 to 5.6) | 14.3 |
| without either [page drop](page-cache.md) | 4.9 (4.6 to 5.7) | 16.1 |
| on virtual files, without loop devices and wrappers | 3.3 (2.7 to 3.7) | 10.9 |
| `--complete` | 3.0 (2.3 to 3.6) | 9.5 |
| 6 s after the download, default; six runs each | 2.6 (2.4 to 2.7) | 8.0 |
| the same, `--complete` | 1.5 (1.4 to 1.7) | 5.2 |

**The loop devices and wrappers are four fifths of the difference, and the device server the rest.** The likely cause is the wrapper's additional copy of each byte: preparing new pages was about two fifths of the busy samples, because these machines return free memory to their host.
That path is what lets a default mount [leave the device server](device-standby.md), so removing it would withdraw a guarantee. It was kept. None of the following was built:

| option | what it could gain |
| --- | --- |
| A file-backed image for mounts that begin after the download, unless a scan has filled the old image's pages | Warm full reads like the release's. The p99 is set by cold ones. |
| Virtual files without loop devices for `--lazy`, which does not promise to leave the server | 30% of a cold full read, for that mode only. |
| Objects: large files as plain files under overlayfs | Unknown. They were never measured against wrappers. |

Even a full read as fast as `--complete` would leave an estimated p99 of 3 to 4.5 s, by the release's 4 s for each GB, and still miss the target. A run that reads everything should use `--complete`.
