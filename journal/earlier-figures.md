# Figures of earlier builds

[docs/performance.md](../docs/performance.md) has the current figures. These stood in the manual before format version 4 was finished, and other entries rest on them.

snapws has its defaults, with fsync, TLS and verification on, except that mounts are `--lazy` unless a row says `--complete`. Every result is checked. *Before* is release 1e12859, on the same machines
and data. The machines are AMD EPYC virtual machines (Linux 7.3, ext4) on shared hosts. One build varies by up to 2x between them, so compare within a row.
LARGE has 80,000 files and 2 GB, and SMALL 2,000 files and 50 MB.

The cold runs come from a development build before 0a97a7b. The other figures come from [development builds](real-size.md) before 4c9567c, and those marked † from earlier ones of these.
The failover figures name their own builds.

## Cold runs

```sh
go test -tags integration ./test/coldpath -run '^$' -bench ColdRun -benchtime 1x -files 40000 -modes default,complete
```

One 32-core AMD EPYC machine with Linux 7.3. The executor and the readers share four cores. Each of five storage nodes has an emulated link of 80 MB/s and 2 ms, and packs are replicated.
The workspace has 40,000 files and 1 GB, for which the links need 1.71 s. Each figure is one run, from before [scans dropped their devices' pages](page-cache.md).

| seconds (processor time) | default | `--complete` |
| --- | --- | --- |
| mount and 100 scattered files | 0.66 | 1.98 |
| mount and every file, 8 threads | 2.29 (6.3) | 2.42 (5.0) |
| mount and every file, 1 thread | 2.54 (6.3) | 3.32 (4.6) |

Linux 6.18 reads through loop devices. There, with 2 GB, 100 files take 0.88 s against 53cc2b5's 3.96, and every file 5.98 s against 7.47, in one pair of runs.

`-bench Burst` starts 150 light runs at once, and `-bench Profile` plays a trace of `snapws bench`, both on six executors of four cores behind such links.
On Linux 6.18 and 500 MB, the burst's slowest run takes 2.4 s against 53cc2b5's 3.1, and storage sends 5.7 copies against 4.9.

## Real size

Five storage nodes of 8 cores and 24 executors of 4 cores with 10 GB caches, on separate machines 2 to 3 ms apart, whose network runs through tunnels on the same cores.
[The benchmark](../docs/testing.md#the-benchmark) ran once for each cell, on erasure-coded packs and empty caches, with `--lazy --workspaces 48 --mean-size 500MB --rate 2.7 --placement random --warmup 150s --duration 255s`.
That measures about 670 runs, of which a third or more are cold unless they use forks. The *floor* is a separate program that only fetches what the same runs read, without TLS, checks or commits.

| overhead per run, p50 / p99 in s | snapws | before | floor |
| --- | --- | --- | --- |
| reference profile, seed 1 | 0.12 / **3.4** | 0.42 / 8.9 | 0.01 / 1.0 |
| seed 2 | 0.12 / **5.7** | 0.50 / 10.3 | 0.01 / 2.7 |
| seed 3 | 0.09 / **2.5** | 0.42 / 5.9 | 0.01 / 1.1 |
| their light runs, seed 1 | 0.10 / **1.0** | 0.31 / 8.7 | 0.01 / 0.40 |
| seed 2 | 0.09 / **1.0** | 0.40 / 8.2 | 0.01 / 0.48 |
| seed 3 | 0.07 / **0.93** | 0.29 / 5.5 | 0.01 / 0.39 |
| agent profile, seed 1 † | 0.27 / **5.0** | 1.2 / 7.5 | |
| the same with `--step-gap 0s` † | 0.33 / 5.3 | | |
| the same with `--no-read-hints` † | 0.27 / 4.8 | | |
| the same with 80% of the workspaces forked from ten templates † | 0.10 / **2.1** | 0.63 / 9.9 | |

The floor, and *before* for seed 2, ran on other machines of the same kind.

The targets are a p99 6 times lower than before, 25 times for light runs and 10 times for the agent profile. **All three are missed.** Runs that read a whole workspace
set the p99. On these machines they are bound by the processor, above all by the first use of memory pages. With forks, a run fetches 13 MB instead of 52. The agent profile's corpus was Redis, Django with a Python environment,
PHP with `node_modules`, and one repository of PHP, PostgreSQL and Redis. [journal/real-size.md](real-size.md) has the analysis.

| LARGE, on the same kind of cluster | snapws | before, on other machines | floor, likewise |
| --- | --- | --- | --- |
| the slowest of 144 runs that start at once on cold executors and read 100 files each | 3.6 s | 23.6 s | |
| a cold `--complete` mount beside five warm peers, median of three | 6.8 s | 8.7 s | 5.4 s |
| all executors prefetch from storage at once, two runs | 36 s, 26 s | 25 s | 12 s |
| four executors prefetch 750 MB over links capped at 50 MB/s: share of the links' rate | 78% | | |

None of these caused an election.

## Steps

This and the following tables come from 8 cores of one machine that ran five storage nodes, the executors, the peers and the load.
git 2.39, rsync and Subversion have one unreplicated server without TLS.

```sh
go test -tags integration ./test/peers -run '^$' -bench Steps -benchtime 1x -timeout 3h    # or Traffic, Writers, Shapes, Neighbor, Limits
```

The steps go through the command line. *Warm* is 20 files behind. *Save* finds and stores five changed files, one new and one deleted. git uses a mirror and
`worktree add` with parallel checkout, and rsync updates a mirror and copies it. Cold mounts read from storage. The times are medians of three machines, each with
three repeats and one import. Each ratio compares snapws with the best peer on the same machine; the target is 2.

| † | snapws | git | rsync | Subversion | ratios |
| --- | --- | --- | --- | --- | --- |
| LARGE, warm mount | 33 ms | 3.8 s | 8.4 s | | 153, 103, 144 |
| LARGE, save | 37 ms | 940 ms | 1.3 s | | 20, 26, 25 |
| LARGE, cold `--complete` mount | 1.9 s | 26 s | 16 s | | 9.9, 8.1, 8.1 |
| LARGE, cold mount to the first byte | 270 ms | | | | 71, 57, 57 |
| LARGE, import | 5.4 s | 144 s | 11 s | | **1.7**, 2.2, 2.4 |
| SMALL, warm mount | 39 ms | 260 ms | 320 ms | 430 ms | 6.0, 7.3, 6.7 |
| SMALL, save | 28 ms | 540 ms | 190 ms | 160 ms | 4.9, 4.5, 6.9 |
| SMALL, cold `--complete` mount | 110 ms | 810 ms | 460 ms | 2.2 s | 4.1, 3.2, 4.1 |
| SMALL, import | 780 ms | 4.7 s | 350 ms | 5.4 s | **0.4, 0.5, 0.5** |

Starting the command is over half of a warm mount or a save, [mostly in the servers' dependencies](command-startup.md). The Go and Python clients avoid it.

## Reads

Medians of three alternating runs. The real tree has the sources of PHP, PostgreSQL and Redis in one Git repository, with their `node_modules` and a
Python environment: 80,000 files and 2.3 GB.

| | LARGE | before † | real tree † | before † |
| --- | --- | --- | --- | --- |
| cold mount and ten scattered reads | 0.29 s | 2.1 s | 0.36 s | 1.0 s |
| cold mount and ripgrep over everything | 3.2 s | | 5.5 s | |
| the same with `--complete` | 1.7 s | | 2.9 s | |
| ripgrep in a new complete mount | 0.47 s | 2.0 s | 2.3 s | 1.8 s |
| first `git status` in a warm mount (0.12 s in a plain directory) | | | 0.16 s | 1.6 s |
| cold mount and `git status` | | | 0.60 s | |

The first column comes from a faster machine than the others. A run that will read the whole tree on a cold executor is faster with `--complete`, and far faster where the host withholds processor time.

## Overhead of small workspaces

`Traffic` plays about 230 runs on 20 workspaces of 100 MB, with a sixth of them cold. On three seeds the p99 overhead was 0.37, 0.60 and 0.47 s, and git's 8.7, 5.9 and 3.5 s. †

Warm runs at 222 a second, with `locate` placement and 50 workspaces of 5 MB; three alternating runs of 12 s. The processes were pinned to 8 of 32 cores, and the kernel's threads were not.

| | snapws | before |
| --- | --- | --- |
| p99 of light runs, ms | 102, 87, 68 | |
| processor time of the servers for a run, ms | 22, 21, 20 | 24, 21, 20 |
| the same for the whole machine | 31, 30, 28 | 30, 26, 25 |

Those cores saturate near 300 runs a second. The target of half the processor time is **missed**. [journal/warm-path.md](warm-path.md) has the profile.

When a zone is cut off, the other zones' p99 in the first 5 s is 0.61, 0.50 and 0.46 s, against 4.1, 4.5 and 4.1 s before (`BenchmarkZoneLoss`).

## Many writers

One workspace of 80,000 files, through the Go client; two alternating runs, each a median of three.

| † | snapws | before |
| --- | --- | --- |
| 150 writers, each its own file | 89, 85 ms | 77, 69 ms |
| 1,500 writers, each its own file | 510, 510 ms | 390, 370 ms |
| 150 writers append to one file | 130, 130 ms | 550, 530 ms |
| 1,500 writers append to one file | 2.8, 2.2 s | 9.8, 7.9 s |
| commits a second, 150 writers | 3,200, 4,700 | 4,400, 3,600 |
| a 10,000-file commit; while 150 writers append | 260, 240 ms; 1.2, 1.0 s | 820, 760 ms; 0.9, 0.9 s |
| p99 of another workspace's commits while they do | 170, 160 ms | 27, 30 ms |

Appenders overlap their round trips, so they load the machine more while they last. [journal/large-commits.md](large-commits.md) has the figures of large
commits, [journal/shared-bases.md](shared-bases.md) those of forks, and [journal/commit-latency.md](commit-latency.md) a comparison with etcd.

## Unusual inputs

Single runs of `Shapes`, in milliseconds: command line with `--json` / Go client, on the overlay backend. The copy backend also writes every file at a mount
and examines every file at a commit. The deep tree has 2,000 files, and the 3 GB file is text. The new files and the generations are added to 20 files after the first mounts.

| † | 20 files | 1,000 levels | 80,000 in a directory | 3 GB file | 50,000 new files | 100,000 generations | 800,000 files |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `create` | 25 / 10 | 880 / 910 | 1,800 / 1,900 | 3,400 / 3,300 | 32 / 16 | 28 / 21 | 26,000 / 27,000 |
| cold `mount --complete` | 27 / 11 | 100 / 110 | 670 / 540 | 3,300 / 1,500 | 25 / 14 | 34 / 18 | 8,600 / 8,800 |
| warm `mount` | 17 / 4 | 40 / 33 | 32 / 6 | 22 / 5 | 18 / 6 | 22 / 9 | 25 / 7 |
| `status` after an append | 14 / 1 | 180 / 180 | 27 / 2 | 180 / 170 | 15 / 2 | 17 / 3 | 17 / 3 |
| `commit` of it | 17 / 5 | 170¹ | 30 / 7 | 120 / 42 | 19 / 6 | 23 / 9 | 28 / 7 |
| `commit` of the new files |  |  |  |  | 1,500 / 1,400 |  |  |
| `commit` of one more file | 20 / 4 | 160¹ | 27 / 5 | 41 / 6 | 23 / 14 | 20 / 10 | 23 / 5 |
| `rebase` from the first generation | 72 / 43 | 220 / 220 | 29 / 19 | 130 / 40 | 2,700 / 2,700 | 48 / 44 | 85 / 89 |
| `commit --to-fork` | 26 / 12 | 100 / 84 | 34 / 12 | 68 / 32 | 1,500 / 1,400 | 38 / 31 | 25 / 15 |
| `run` | 46 / 11 | 58 / 16 | 48 / 13 | 47 / 12 | 38 / 15 | 48 / 28 | 58 / 14 |
| `commit` of the renamed top directory | 18 / 6 | 3,600 / 3,600 | 3,600 / 3,200 | 63 / 43 | 3,000 / 3,400 | 27 / 9 | 55,000 / 55,000 |
| `diff` across the rename | 17 / 4 | 530 / 100 | 1,000 / 320 | 20 / 6 | 380 / 180 | 23 / 13 | 18,000 / 5,400 |
| `log` | 15 / 2 | 15 / 3 | 18 / 3 | 27 / 2 | 20 / 3 | 1,700 / 1,100 | 18 / 4 |
| `fork` | 14 / 3 | 19 / 5 | 22 / 3 | 15 / 3 | 30 / 3 | 21 / 6 | 18 / 4 |
| `restore` across the rename | 20 / 8 | 1,100 / 1,200 | 2,900 / 2,700 | 48 / 20 | 940 / 940 | 31 / 24 | 41,000 / 41,000 |
| `export` | 26 / 8 | 240 / 170 | 710 / 570 | 5,300 / 3,800 | 54 / 160 | 34 / 18 | 6,400 / 4,500 |
| `gc` | 310 / 310 | 490 / 530 | 1,200 / 1,100 | 2,200 / 2,000 | 1,100 / 1,100 | 500 / 430 | 11,000 / 11,000 |
| `verify` | 18 / 5 | 250 / 250 | 1,500 / 1,500 | 1,900 / 2,000 | 1,100 / 1,000 | 4,100 / 4,200 | 20,000 / 21,000 |
| peak memory of an executor, MB | 43 | 260 | 510 | 240 | 380 | 83 | 2,100 |
| peak memory of a storage node, MB | 46 | 440 | 440 | 330 | 440 | 340 | 1,500 |

¹ The Go client, on a 32-core machine.

Renaming a directory writes two rows for each file in it, and so does a restore across the rename. A rebase gives a new time to each file that others changed,
and `--to-fork` then saves those times. [The journal](large-inputs.md#at-the-limits) has the figures at 2,000,000 entries and 128 GiB.

## Failover under load

`BenchmarkFailover` plays 111 runs/s on ten processes. These are ranges over five or six runs on an 8-core AMD EPYC VM, from before release 1e12859. No call failed in any of them.

| event | longest interval without an accepted commit | p99 overhead per run |
| --- | --- | --- |
| none | 64 to 78 ms | 64 to 236 ms |
| leader killed | 67 to 75 ms | 61 to 79 ms |
| leader paused or cut off | 395 to 448 ms | 537 to 725 ms |
| follower killed | 65 to 84 ms | 131 to 232 ms |
| rolling restart | 69 to 111 ms | 186 to 390 ms |

On a development build before 0a97a7b, `BenchmarkSlowAndDeadNodes` plays the same traffic beside slow and dead storage nodes, and counts handovers and demotions. These are ranges over three runs on 11 cores of a busy Xeon VM. No call failed.

| event | result | p99 overhead per run |
| --- | --- | --- |
| the leader runs for 5 ms in every 100 | a handover after 1.0 to 1.1 s | 537 to 625 ms |
| the leader's link carries 4 Mbit/s | an ordinary election after 0.5 to 0.9 s | 0.8 to 2.1 s |
| every node is throttled | no handover or demotion | 2.4 to 2.8 s |
| every connection carries 1.6 MB/s, which is less than the log needs | no handover or demotion | 22 to 30 s |
| a zone restarts beside a demoted voter | 209 to 240 ms without an accepted commit | 212 to 225 ms |
| all nodes crash, and four return | 1.4 to 1.5 s without an accepted commit | 1.6 to 1.7 s |

`TestPromisesHoldBesideSlowAndDeadNodes` checks a history under these faults, a restart beside two dead nodes, and a power loss after which one node stays down and one has an old disk.

`BenchmarkExecutorFaults` plays 111 light runs a second on six executors, of which 30 append to one file, and measures the healthy executors for 15 s from the start of a fault.
These are ranges over three runs on the same machine, whose other load dominates the rows without a fault.

| fault | appenders' p99, ms | all runs' p99, ms | slowest run, ms |
| --- | --- | --- | --- |
| none | 103 to 829 | 124 to 823 | 167 to 1,012 |
| a disk hangs during short merges | 86 to 384 | 72 to 312 | 141 to 457 |
| a disk hangs during large merges | 1,654 to 1,984 | 1,492 to 1,753 | 1,711 to 2,019 |
| an executor runs for 2% of the time | 55 to 146 | 63 to 140 | 92 to 204 |
| none, through the test's proxies | 66 to 470 | 75 to 590 | 90 to 816 |
| an executor's links stall | 152 to 555 | 162 to 628 | 321 to 954 |
| no executor reaches the leader | 454 to 572 | 408 to 532 | 588 to 640 |

`BenchmarkZoneLoss` cuts off the leader's zone while 36 executors start mostly cold runs. That zone's runs wait for its return. In the others, the p99 overhead is 534 ms
in the first 5 s, against 167 ms before (one run on a 32-core AMD EPYC VM). [journal/fault-suite.md](fault-suite.md#runs) lists the suite's long runs.

## Real executors

These are from one run each of release 1e12859 or its predecessors, on workspaces at least 100 times smaller than the reference traffic's. [performance.md](../docs/performance.md) has later builds at full size.

Nine 4-core storage nodes and up to 15 machines of executors ran in three zones, 3 ms apart, with `snapws bench play` at
`--rate 111 --workspaces 2000 --mean-size 5MB --run-time 10s --warmup 20s --duration 60s`. All runs were saved, and no answer was wrong. Overhead per run, in ms:

| executors | p50 | **p99** | p99, light and warm | p99, light and cold |
| --- | --- | --- | --- | --- |
| 10 | 26 | **142** | 75 | 366 |
| 100 | 36 | **138** | 92 | 314 |
| 800 | 38 | **139** | 97 | 200 |

When all 800 executors were killed and restarted at once, commits stopped for 1.6 s, and latency was normal within 5 s. [Failover under load](#failover-under-load) has the cost of losing a leader or a zone.

## Executors on one machine

`CGO_ENABLED=0 go test -tags integration ./test/soak -v -executors 1000 -timeout 0` runs five storage nodes and 1,000 real executors on one kernel. Each executor has its own ext4 in RAM and `GOMAXPROCS=2`.
The load is 111 runs a second of 140 s on 15,000 workspaces of 100 kB, for 30 minutes. The figures are from one run of an earlier release on a shared 32-core AMD EPYC VM. All 199,773 runs were saved, and no answer was wrong.

| | |
| --- | --- |
| overhead per run, p50; p99 | 33 ms; **109 ms** |
| resident set of a storage node in the last ten minutes, mean; largest | 835 MB; 993 MB, rising by 1.6 MB a minute |
| the same of an executor | 41 MB; 57 MB, rising by 0.08 MB a minute |
| highest rate with runs of 5 s (`-rate 55.5 -run Soak/ramp`) | 277 a second, with a p99 of 106 ms. At 333 the machine's processors are saturated. |

## The main number of release 6d97976

The main number is the p99 overhead per run of [the benchmark](../docs/testing.md#the-benchmark): mount + first read + commit. It is **5.2 to 6.9 s, which is no gain over release 53cc2b5**.
Light runs, which read at most 100 files, have a p99 2.6 to 4.0 times lower than before. Runs that read every file are 1.7 to 2.4 times slower, and set the p99: **mount those with `--complete`**.
The p99 is 1.1 to 1.7 times lower than the first version's, 3.1 to 4.2 times lower than with a tar file for each run, and 4.2 to 7.7 times lower than Git's.

| overhead in s, seeds 1 to 3 | p50 | p90 | **p99** | p99 of light runs | p50 of full reads |
| --- | --- | --- | --- | --- | --- |
| **snapws** | 0.27, 0.11, 0.15 | 1.2, 0.80, 0.87 | **5.2, 6.9, 5.7** | 1.7, 1.6, 1.3 | 2.3, 1.8, 2.0 |
| release 53cc2b5 | 0.36, 0.16, 0.20 | 1.8, 3.2, 2.1 | 6.8, 6.5, 4.1 | 6.8, 6.6, 3.3 | 1.4, 0.72, 1.2 |
| the first version, 61ba008 | 0.63, 0.14, 0.35 | 3.3, 4.0, 3.5 | 8.6, 9.1, 6.4 | 8.6, 9.7, 6.4 | 1.6, 0.92, 1.3 |
| a tar.zst for each run | 5.3, 3.8, 3.7 | 13, 12, 8.5 | 22, 26, 18 | 21, 28, 18 | 5.5, 3.2, 3.7 |
| Git 2.39 | 6.0, 4.0, 4.2 | 16, 19, 15 | 40, 40, 24 | 40, 46, 24 | 4.3, 3.5, 5.4 |
| fetch floor | 0.01, 0.01, 0.01 | 0.24, 0.26, 0.24 | 1.2, 1.4, 1.2 | 0.34, 0.46, 0.43 | 0.01, 0.01, 0.36 |
| **snapws**, agent profile | 0.36, 0.20, 0.23 | 2.8, 2.4, 2.3 | **4.9, 4.1, 4.8** | 2.6, 3.0, 1.3 | 0.56, 0.30, 0.32 |
| 53cc2b5, agent profile | 0.39, 0.14, 0.20 | 2.1, 2.0, 1.9 | 3.8, 3.9, 4.1 | 3.8, 3.4, 3.4 | 0.42, 0.15, 0.20 |

| target | result |
| --- | --- |
| a p99 3 times lower than before | **Missed.** On the agent profile it is 4 to 28% higher. |
| a p99 within 1.5 times the floor's | **Missed:** 4.2 to 4.9 times. |
| light runs' p99 6 times lower than before | **Missed.** |

Commit 537b0b3. Each seed had its own five storage nodes in three zones and 12 executors: separate machines of 4 cores with Linux 7.3, 3 ms apart, whose network runs through tunnels on the same cores.
Each system replayed the seed's trace once, after a new import, with empty caches. snapws had 10 GB caches and erasure-coded packs, and the current client drove all three builds. The replay program is not in the repository.
The traffic is `snapws bench` with `--workspaces 36 --mean-size 500MB --rate 2 --placement random --warmup 30s --duration 150s`. That measures about 300 runs, 38 to 47% of them cold, so the p99 is the third or fourth slowest.

- Git has a mirror of each workspace on each executor, and a worktree, commit and push for each run, without replicas or TLS.
- A tar run downloads an archive from five servers, and uploads a new one if it wrote. It has no cache, replicas, TLS or conflict check, and its results were not checked. Without the uploads, its p99 is 15, 14 and 10 s.
- The floor only downloads, verifies and writes the bytes that the runs read. It has no reader and no commit.
- The agent profile ran on a fourth set of machines, with `--workspaces 24 --warmup 20s --duration 100s`, on C++, Python and Go sources with installed packages. Its full reads are ripgrep's searches.

## 800 executors, before release 6d97976

Commit 8d1c7c8, one trial for each row, without a comparison with the release. 800 executors of one core ran on 400 machines, beside nine 8-core storage nodes, 2 ms apart.
The 15,000 workspaces of 50 MB to 3 GB were forks of 100 trees, so they held 48 GB of distinct data instead of 7.5 TB. A driver outside the repository played the benchmark's traffic.
The *limit* is the least time that this hardware could need. [The journal](where-the-time-goes.md) derives it, and shows where the time goes.

| round trip with the unmount, p50 / p99 in s | snapws | limit |
| --- | --- | --- |
| 40,000 runs an hour, each placed on an executor that has its tree | 0.065 / 3.6 | 0.008 / 0.13 |
| the same with random placement, 92% cold | 0.91 / 16.2 | 0.12 / 1.5 |
| 111 runs a second, placed by cache | 0.086 / 5.1 | |
| 333 light runs a second likewise, and the leader killed | 0.082 / 0.91 | |
| 800 cold runs at once on one workspace of 2 GB | 10.5 / 116 | 0.14 / 3.0 |

The aim of twice the limit is **missed**. Runs that read a whole workspace on one core set the p99. This cluster saturated at 510 to 700 light runs a second when they were placed by cache,
and at 22 to 44 runs a second with random placement, so **place runs with `locate`**.

Hundreds of cold runs at once saturate the storage nodes' network. 800 of them, on random workspaces, stopped commits for 133 s at that commit. With the change of 17c0d9f, the last run of four such bursts ended after 31 to 43 s, with up to three elections.
Read hints from random reads doubled the median cold mount, which `executor --no-read-hints` avoids.
