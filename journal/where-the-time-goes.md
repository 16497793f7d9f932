# Where the time goes at full size

One machine cannot limit the kernel's threads to an executor's cores, and has no network. So three questions needed separate machines:

1. On five storage nodes and 12 executors: which work sets the p99, before the changes to the read path, and after them?
2. On the same: is the p99 half that of 6d97976 and of 53cc2b5, on the seeds 601, 602 and 603? [On the agent profile it is, and on the reference profile only for one seed](../docs/performance.md#the-main-number).
3. With 800 executors: where does the time go now, and do 800 cold runs at once cause an election, or stop commits for over 2 s?

## The table

Commit 5a9b0304, with [`test/trial`](../docs/testing.md#trials) and seed 601. The 800 executors had one core each, on 400 machines with Linux 7.3, beside nine 8-core storage nodes. The 15,000 workspaces were forks of 60 trees,
so they held **31 GB of distinct data instead of 7.5 TB**. Settings were the defaults, but for caches of 9 GB. Each column is one trial, and times are in seconds.

| | 40,000 runs an hour, random placement | 800 cold runs at once, random workspaces | 800 cold runs at once, one workspace of 2 GB |
| --- | --- | --- | --- |
| measured runs; cold ones | 1,128; 95% | 800; 100% | 800; 100% |
| **round trip, p50 / p99** | **0.83 / 14.6** | **10.1 / 44.5** | **17.9 / 121** |
| [the limit](#the-limit), p50 / p99 | 0.12 / 1.2 | 0.13 / 1.5 | 0.14 / 3.0 |
| times the limit | 7 / 12 | 80 / 30 | 132 / 41 |
| *Finished, at 50% / 90% / last* | | | |
| mount | 0.26 / 0.62 / 2.2 | 5.9 / 6.9 / 8.8 | 7.3 / 9.6 / 10.8 |
| read | 0.74 / 1.9 / 38.9 | 9.7 / 12.1 / 54.9 | 17.2 / 20.2 / 145 |
| commit | 0.82 / 2.1 / 38.9 | 10.1 / 12.4 / 54.9 | 17.9 / 22.3 / 145 |
| unmount | 0.83 / 2.2 / 39.8 | 10.1 / 12.5 / 56.0 | 17.9 / 22.4 / 146 |
| the long tail, from 90% to the last | 37.6 | 43.5 | 123 |
| *Single requests in ms, p50 / p99* | | | |
| mount | 256 / 1,237 | 5,904 / 8,316 | 7,329 / 10,617 |
| a run's reads | 441 / 13,985 | 3,674 / 37,799 | 9,070 / 111,484 |
| commit | 37 / 1,183 | 72 / 2,328 | 79 / 10,808 |
| unmount | 7 / 230 | 7 / 231 | 7 / 528 |
| *The executor's core during the fastest 90% of the runs; during the slowest 1%* | | | |
| computing in snapws and the kernel | 48%; 56% | 13%; 38% | 15%; 38% |
| computing in the run's reader | 5%; 29% | 1%; 14% | 0%; 11% |
| sending and receiving, in the tunnel | 5%; 6% | 2%; 6% | 4%; 6% |
| waiting with a read or write pending | 24%; 0% | 27%; 24% | 30%; 25% |
| (the disk was busy, beside any of these) | 5%; 5% | 1%; 2% | 1%; 2% |
| waiting for a response | 7%; 0% | 50%; 10% | 37%; 5% |
| waiting for the host to run the core | 11%; 9% | 8%; 8% | 13%; 15% |
| the fastest 90%'s longest phases, in mean ms | manifest 89, layers 159, pin 19, verdict 15 | manifest 3,325, layers 1,634, pin 448, verdict 60 | manifest 6,882, layers 550, pin 243, verdict 77 |
| **why the slowest 1% were last** | **More work:** 12 of 12 read a whole cold workspace. The ten slowest had 1.7 GB at the median, and machines with 102% of the median speed. | **More work:** 8 of 8 read a whole cold workspace. The ten slowest had 1.7 GB at the median, and machines with 107% of the median speed. | **More work:** 8 of 8 read a whole cold workspace. The ten slowest had 2.0 GB at the median, and machines with 103% of the median speed. |
| GB that cold runs lacked; that were fetched | 623; 498 | 427; 294 | 1,601; 676 |
| unsaved runs | 0 | 0 | 0 |
| elections; the longest interval without a commit of the probe | 0; 0.90 | 0; 1.4 | 0; 1.1 |

**At full size the p99 shows no clear gain.** [The earlier trial](#the-earlier-table-at-8d1c7c8) had 0.91 / 16.2 s at the nominal rate, on other machines and another trace. The bursts now cause no election, but the one on a single workspace took 10.5 / 116 s then, so its median is worse. Its executors logged over 10,000 stalled peers, and a full read took 54 s for each GB.

- Both bursts began with empty caches. The first column followed the second, so each executor had one tree. It had 10 s of warm-up, 100 s of arrivals and runs of 5 s. The earlier trial's random burst was only 82% cold.
- `gc` had not finished its erasure coding after 100 s, and was interrupted. So an unknown share of the packs was still replicated, and coding may have gone on during the trials.
- The limit uses the rates of the earlier machines. The least round trip was again 2 ms.
- The probe is one more executor, with 30 light runs a second on five workspaces of 200 kB. **In the random burst, 6 of its 2,503 runs were unsaved,** each after 50 conflicts: its median mount took 0.47 s, so its runs overlapped on those few files, and their reruns piled up. It ran for the first 70 s of each burst, which covers all but the full reads.
- The model checked the reads, verdicts and generations of every run, and found no wrong answer. It compared the heads of only the 50 busiest workspaces of the first column, and 48 of the second's.
- In the third column, one executor logged that its disk had completed no write for 5 s. Its run was saved.
- Placement by cache, and loads beyond the nominal one, were not repeated.

## Twelve executors

Seed 1, the reference profile, and four cores for each executor. The last row had other machines, whose hosts withheld a fifth as much time, so part of its gain was luck: the final trial gave 1.4 to 2.3 times, and not 3.

| build | p99 in s | a full read, cold / warm, in s for each GB | the executors' core-seconds | share of the profile |
| --- | --- | --- | --- | --- |
| 53cc2b5 | 6.9 | 5.0 / 1.6 | 677 | |
| cc0ea3f | 8.0 | 5.7 / 3.2 | 1,116 | writing segments 13%, the page reserve 9%, frames for peers 11%, the device server 7%, the tunnel 11% |
| b38609e9 | 2.5 | 3.8 / 1.6 | 1,002 | writing segments 23%, frames for peers 5%, the device server 5%, the tunnel 13% |

In the final comparison the fetch floor started up to 7 s late, so some of its processes found no server. Only seed 602 has all of its runs.

## What stands in the way of twice the limit

| obstacle | the measurement | what it would take |
| --- | --- | --- |
| A cold full read is bound by cycles, above all those of new pages. | On one core it takes 14 s for each GB against 1.5, with no idle time: 56% in snapws and the kernel, and 29% in the reader. On four cores it takes 4.0 s. There, a quarter of all samples is the first use of a page. | Reusing pages, or one copy of the content in place of two. [chunk-redirects.md](chunk-redirects.md) and [page-cache.md](page-cache.md) have the attempts. |
| Cold light runs download what they never read. | At the nominal rate the executors fetched 498 GB, and a cold run cost 11 core-seconds. With 12 executors a cold light run costs as much as in 6d97976. Probably the larger transfers from peers take back what compressing them had cost. | No background download, or placement by cache. |
| A miss takes several round trips' time. | 12 ms on average at b38609e9, against 2, while the cores of light runs idled for 56% of the time. The cause is unknown. | A timeline of one miss through the tunnels and the storage node. |
| A cold mount's work grows with the number of files. | 180 ms for the layers, 102 for the manifest and 32 for the plan, on one core. | Layers that are built on demand. |
| In a burst, mounts wait for their manifests. | 3.3 s of a median mount of 5.9 s, with the executors' cores idle. Another 1.6 s is in the layers' phase, for an unknown cause. | Manifests from peers. |

## The earlier table, at 8d1c7c8

**The size that was available.** More than 500 machines were refused, so the 800 executors ran on 400 two-core virtual machines, each bound to one core, beside nine 8-core storage nodes.
The rate, the three zones, the 15,000 workspaces and their sizes of 50 MB to 3 GB are the full ones. The disks had 24 GB free, so the workspaces are forks of 100 trees,
which hold **48 GB of distinct data instead of 7.5 TB**, and each cache had 9 GB instead of 200. Each column is one trial. Times are in seconds.

| | 40,000 runs an hour, random placement | the same, placed by cache | 800 runs at once, random placement | 800 runs at once on one cold 2 GB workspace |
| --- | --- | --- | --- | --- |
| measured runs; cold ones | 3,277; 92% | 2,102; 0.3% | 800; 82% | 800; 100% |
| **round trip, p50 / p99** | **0.91 / 16.2** | **0.065 / 3.6** | **8.6 / 26.8** | **10.5 / 116** |
| [the limit](#the-limit), p50 / p99 | 0.116 / 1.54 | 0.008 / 0.13 | 0.10 / 1.6 | 0.135 / 3.0 |
| times the limit | 7.8 / 11 | 8 / 27 | 85 / 17 | 78 / 39 |
| *Finished, at 50% / 90% / last* | | | | |
| mount | 0.33 / 1.3 / 8.4 | 0.021 / 0.13 / 0.64 | 2.9 / 4.3 / 7.4 | 2.4 / 4.4 / 12.1 |
| read | 0.83 / 3.4 / 43.1 | 0.039 / 0.33 / 7.9 | 8.1 / 10.8 / 42.4 | 10.3 / 44.4 / 129 |
| commit | 0.89 / 3.5 / 43.1 | 0.059 / 0.54 / 7.9 | 8.5 / 11.1 / 42.4 | 10.5 / 44.9 / 129 |
| unmount | 0.91 / 3.5 / 43.4 | 0.065 / 0.57 / 8.1 | 8.6 / 11.3 / 42.7 | 10.5 / 46.0 / 130 |
| the long tail, from 90% to the last | 39.9 | 7.5 | 31.4 | 83.7 |
| each executor's slowest run | 2.4 / 10.5 / 43.4 | 0.19 / 1.3 / 8.1 | as above | as above |
| *Single requests in ms, p50 / p99 (their limit)* | | | | |
| mount | 325 / 3,645 (7 / 12) | 21 / 384 (4 / 4) | 2,927 / 5,421 (7 / 12) | 2,364 / 5,244 (12 / 12) |
| a run's reads | 370 / 15,321 (102 / 1,521) | 10 / 3,195 (0 / 46) | 4,981 / 22,876 (86 / 1,521) | 7,632 / 110,670 (117 / 2,941) |
| commit | 16 / 868 (4 / 122) | 15 / 770 (4 / 121) | 101 / 5,481 (4 / 103) | 41 / 3,299 (4 / 116) |
| unmount | 5 / 284 (0) | 4 / 175 (0) | 38 / 564 (0) | 5 / 915 (0) |
| *The executor's core during the fastest 90% of the runs* | | | | |
| computing in snapws | 62% | 44% | 20% | 22% |
| computing in the run's reader, its system calls included | 5% | 27% | 1% | 1% |
| sending and receiving | 15% | 6% | 9% | 8% |
| waiting with a read or write pending | 13% | 4% | 33% | 46% |
| (the disk was busy, beside any of these) | (3%) | (11%) | (4%) | (1%) |
| waiting for a response | 4% | 14% | 30% | 18% |
| waiting for the host to run the core | 6% | 6% | 8% | 5% |
| what it waited for, in ms per run | missing content 130, manifest at most 66, pin 13, verdict 7 | pin 13, upload at most 10, verdict 6 | missing content 2,340, manifest 1,230, verdict 330, pin 240 | missing content 4,290, manifest 2,020, pin 180 |
| **why the slowest 1% were last** | **More work:** 32 of 33 read a whole cold workspace, of 1.2 GB at the median. Their cores never idled. | **More work:** all 22 read a whole workspace, of 1.2 GB at the median. The reader took 74% of the core. | **More work:** all 8 read 1 to 3 GB, after waiting for storage like the others. | **More work, and waiting for others:** all 8 read 2 GB. For 28% of the time they waited for content, mostly from peers that were downloading too. |
| their machines' hash rate, against the median machine's | 102% | 93% | 93% | 100% |
| unsaved runs; wrong answers | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

The third column has [the fix of the hedges](#the-collapse), and the others are commit 8d1c7c8. **That commit failed the third column's trial:** 445 runs were still unsaved after a minute of retries.

At the nominal rate the executors compute, and storage is nearly idle: each node used 1.2 of its 8 cores and sent 65 MB/s. In a burst the executors wait for storage.

## Method

- The traffic is [the reference profile](../docs/testing.md#the-benchmark), with default settings but for `--cache-size`. `snapws bench` could not record phases, so a driver outside the repository played its trace and used its model.
- The first column had 60 s of warm-up, 300 s of arrivals and runs of 140 s, so the busiest workspace had 156 open at once. The second followed it without a gap, with 30 s, 190 s and runs of 30 s.
  Each executor began with one tree cached. The second column places a run on such an executor, as `locate` would. With 200 GB caches, random placement would be [47% cold](../docs/sizing.md), between the two.
- Runs arrive open-loop, so "finished" counts from each run's own arrival, without its idle time and its own writes. Reads count beyond a plain directory, and a rerun counts as commit.
- The driver read `/proc/stat` for its core, and the CPU clocks of the processes, at both ends of every phase. The network runs through a tunnel in user space, whose CPU time is "sending and receiving".
  That serves both cores, so a column can add up to 105%. The kernel counts a read of missing content as I/O wait, which the disk's busy time tells apart. The named waits are the calls' [timings](../docs/timings.md), and the I/O wait during reads.
- The zones had no added delay. Forks share cache files, peers and read hints, so a tree here has more of each than a real workspace would.
- The model checked each of the 55,097 recorded runs of all trials: the bytes read, the verdict, the order of generations, and staleness by clocks with a margin of 20 ms plus their measured drift.
  It compared each head in every path that a run could change, and in full for the first column's 100 busiest workspaces. It found no wrong answer, and did find a digest that was altered on purpose.

### The limit

Measured on the same machines, at the median: a round trip *R* of 2.07 ms, an `fdatasync` of 0.18 ms, and TCP at 630 MB/s each way, which takes 84% of the core.
One core hashes 3,980 MB/s, and decompresses 1,200 and compresses 320 MB/s of text. Half of the content is text, and 61% of its size crosses the network.
Together, a core can receive and verify 680 MB/s of content, or prepare and send 360. Each run has its own limit, and the table has their percentiles.

| phase | the least time |
| --- | --- |
| mount | 2 *R*, to the leader and its quorum. A cold one adds *R* and 47 bytes for each file. |
| read | Nothing for cached content. Otherwise *R* for each file plus the bytes read, or all missing bytes if that is less. |
| commit | 2 *R*, one `fdatasync` and one copy of the new bytes. Nothing without changes. |
| unmount | Nothing. |

It assumes idle servers, also in a burst, and free memory. These machines give a process only 340 MB/s of pages that it has not used before, against 2,450 on the machines that loaded the data.

## Beyond the nominal load

| load | round trip in s, p50 / p99 | result |
| --- | --- | --- |
| 111 runs a second, placed by cache | 0.086 / 5.1 | No error. |
| 333 light runs a second likewise, and the leader killed after 10 s | 0.082 / 0.91 | No commit for 0.83 s. The slowest run took 1.8 s, and no call failed. |
| 1,000 light runs a second likewise | 4.0 / 17.6 | **Saturated at 510 to 700 a second.** Mounts queue, the median commit takes 0.23 s, and all are saved. The leader sends 331 MB/s, and its tunnel takes 0.83 of the one core that it can use. |
| 800 runs append to one file, half of them cold | 8.2 / 19.1 | All are merged, the slowest commit in 8.0 s. One election. |
| 800 executors prefetch 409 GB of 100 trees at once | 31 / 51 | The last takes 77 s. Their cores idle for 73% of the time. |
| 22 runs a second, random placement, two trials | 1.3 / 16.8, then unsaved runs | **In the second, five storage nodes exited.** |
| the same with the fix of the hedges | 1.3 / 10.7 | No error. |
| 44 runs a second likewise, with both fixes | 2.3 / 24.7 | No error, and one election. The median grows from 1.5 to 6 s during the 45 s, so **random placement saturates between 22 and 44 a second**. |

At 333 and 1,000 a second the large writes had a fifth and a twentieth of their size, to fit the disks.

### The collapse

When 800 mostly cold runs started at once, storage lost its leader, and accepted no commit for 133 s. The executors sent 547,000 hedges for 62,000 misses.
A miss was hedged after at most 80 ms, however slow every node was, and a `busy` answer started a reconstruction too. Each reads five shards, and a cancelled request closes its connection, so the next needs a handshake.
The [pacer](link-pacing.md) exempts misses. The storage nodes' tunnels saturated, a bare TCP round trip took 2.3 s at p90, and Raft's heartbeats waited behind that.

The delay of such a hedge is now at least four times the recent latency of misses, and `busy` starts no reconstruction. These are all later bursts, in order, each with a trace of its own:

| build | round trip in s, p50 / p90 / last | hedges | new leaders |
| --- | --- | --- | --- |
| fixed | 8.6 / 11.3 / 43 | 30,000 | 1 |
| before | 21.7 / 23.2 / 42 | 123,000 | 5, and a node exited |
| fixed | 9.7 / 13.1 / 32 | 32,000 | 1 |
| fixed | 10.4 / 14.1 / 31 | 49,000 | 3 |
| *all storage nodes restart* | | | |
| before | **4.9** / 7.9 / 35 | 9,000 | 0 |
| fixed | 6.1 / 9.2 / 37 | 13,000 | 0 |
| before | 11.9 / 14.6 / 45 | 49,000 | 1 |

**This shows no clean gain.** No run was unsaved in any of them, so the full collapse did not repeat without the fix either. The best trial is one without it, directly after a restart that emptied the trackers' read hints,
and each later one is worse as the hints return. Before that restart the fix halved the median, against one trial. It stays because its test shows the amplification: ten slow misses made 50 requests, and now make ten. A burst can still cause elections.

Both builds were 93ac8fc with the two changes for bursts that d242aca records, and with the two changes that [showed no gain](#tried-without-a-gain).

### Out of file descriptors

At 22 cold runs a second, 800 executors hold 17,000 to 19,000 connections to each storage node, and these machines allow 20,000 descriptors. [sizing.md](../docs/sizing.md) asks for 65,536.
Five nodes reached the limit, could not open a file of their log, and exited. No supervisor restarted them, so 140 runs were unsaved. After the restart, all 814 recorded acknowledgements were in the log.
Seven executors' records of that trial were lost when it was stopped. Their commits explain the model's three gaps, and the heads of those three workspaces are unchecked.

A listener now closes connections that would take the last 2,048 descriptors. At 44 runs a second all nine nodes reached that bound, and none exited.

### Tried without a gain

A quarter of the executors ran each build at the same time, at 22 runs a second. The second trial of three ended in the exits above, so this is the first, with 226 to 269 cold light runs each.

| change | p50 / p90 in s | why it was tried |
| --- | --- | --- |
| none | 1.34 / 3.4 | |
| an isolated miss lowers the score that starts a scan | 1.36 / 2.8 | The kernel reads ahead past a file of over 128 KiB, and three such files make a light run a scan. |
| background downloads pause while a mount builds its layers | 1.40 / 3.5 | Mounts during which the machine received over 40 MB took 1.3 s and more, and the others with under 5 MB 0.23 s. |
| both | 1.39 / 3.2 | |

The second guess was wrong. Those bytes were probably hinted chunks, which no pause holds back: without hints the median mount takes half as long.

## What stood in the way at 8d1c7c8

| obstacle | the measurement | what it would take |
| --- | --- | --- |
| Read hints from random reads. Two runs that miss one chunk by chance make every later cold mount fetch it at once, up to 2,048 chunks. | Half of the executors ran with `--no-read-hints`, in one trial. Their cold mounts took 267 / 725 ms (p50 / p90) against 550 / 1,419, and their light runs 0.96 / 1.9 s against 1.34 / 2.6. | Hint a chunk by the share of runs that read it. Not built. |
| A cold mount's work grows with the number of files. | With almost no download beside it, it takes 234 ms against a limit of 7: 152 for the layers, 62 for the manifest and 33 for the plan. | Layers that are built on demand, or once for all executors. |
| A miss takes over three round trips' time. | A cold light run takes 7.0 ms for each file, against 2.07. | Fewer wake-ups between the loop device, the device server and the executor. |
| Cold runs download what they never read. | The first column's runs read 209 GB, and the executors fetched about 1,150 GB. Receiving from peers and serving them take 33% and 30% of the executors' profile. Compressing chunks again for each peer is 19%. | Placement by cache, which the second column shows to be 14 times faster at the median, or no background download. |
| A full read is bound by one core, and sets every p99. | A cold one runs at 76 MB/s against 680, with no idle time. A cached one runs at 282 MB/s against 940 in a plain directory, and [needs new pages](cold-reads.md). | Fewer copies, or more cores. At 340 MB/s of new pages, one cached copy alone takes twice the limit on these machines. |
| A warm run's fixed costs. | Its mount, commit and unmount take 21, 15 and 4 ms, against 4, 4 and 0. The pin alone takes 13 ms on average. Polling `cachestat` is 61% of the warm executors' profile, though only 1.4% of a core. | [warm-path.md](warm-path.md) has the steps. |
| Nothing admits a burst's misses. | The executors wait for 63% of the time while the storage nodes' network is saturated, and Raft shares that network. | Misses from peers first, and a bound on connections for each executor. |
