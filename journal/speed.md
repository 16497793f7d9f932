# Each step against its roofline

All figures are from one otherwise idle 8-core AMD EPYC virtual machine with one ext4 disk, which ran five storage nodes, the executors and the client.
Its host was shared, and the same build varied by up to a factor of two between runs. Builds ran alternately, and every run is listed.
The steps and the trees LARGE (80,000 files, 2 GB) and SMALL are those of `test/peers`. They were timed through the command line by a throwaway
variant of that benchmark, which also took CPU profiles and sampled the busy cores.

## The machine

| operation | time |
| --- | --- |
| write and fsync 4 GB, eight files | 2.6 to 2.9 s, with 15 to 16 s in the kernel |
| the same with `O_DIRECT` | 2.3 to 2.8 s, with 1 s in the kernel |
| read 2 GB from the disk | 1.3 to 1.6 s |
| write 2.2 GB into pages that were just freed | 0.8 s in the kernel |
| the same, after the pages have been free for seconds | 6.4 s in the kernel |
| an empty Go program | 2.9 ms |

A fresh page costs eight times a reused one, presumably because the host has to back it first. That explains most of the variance below.

## Rooflines

A processor roofline is the profile's time in hashing, compression, TLS and system calls, divided by eight cores.

| step | roofline | before | after |
| --- | --- | --- | --- |
| import, LARGE | about 3 s of processor; under 3 s of disk | 5.4 to 8.8 s | 5.3 to 5.8 s |
| cold complete mount, LARGE | about 1.35 s of processor | 2.6 to 3.0 s | 2.2 to 2.8 s |
| cold lazy mount to first byte, LARGE | about 130 ms: storage's scan (75), the first read (50) | 430 to 560 ms | 320 to 440 ms |
| warm mount, save | 2.9 ms for a process, and 8 to 9 ms for the call after a `sync` | 25 ms, 24 ms | unchanged |
| one-file commit, Go client | two fsyncs in series and three round trips | 4.9 to 6.6 ms | unchanged |
| 150 sustained writers | all eight cores are busy | 2,600 to 3,300 a second | unchanged |

## What gained

**Forwarding the command line to the executor** took 10 ms from each warm mount and save, and was removed again for its complexity; see [command-startup.md](command-startup.md).

**Dropping large shards from the page cache after their fsync.** More than half of a storage node's profile during an import was `write`, allocating pages
for three copies of every pack. One `fadvise` lets the next shard reuse them, without the alignment rules of `O_DIRECT`.

**Overlapping upload slices.** The busy cores fell from 7 to 5 or 6 each time a 512 MB slice waited for its last packs. The next slice now starts
when the previous one reads its last chunk.

| import of LARGE, s | back to back | after 12 s of idleness | storage's processor seconds |
| --- | --- | --- | --- |
| before | 8.8, 7.3, 6.7 | 6.7, 6.8, 5.4 | 34, 25, 22; 22, 21, 15 |
| shards dropped | 6.0, 5.8, 6.0 | 6.1, 6.1, 6.2 | 16, 16, 16; 16, 17, 18 |
| and slices overlapped | | 5.6, 5.3, 5.8 | 16, 15, 16 |

Two earlier single runs with dropped shards took 16.6 and 7.6 s, against 7.1 s without. In the first the executor's own time doubled too, which points to the host.
Where pages are cheap, as in the 5.4 s run, dropping gains nothing. Its price is that the first reader of a pack reads the disk. That did not show here:

| first cold mount after the import, s | back to back | after 12 s of idleness |
| --- | --- | --- |
| before | 4.3, 4.6, 4.4 | 4.2, 4.7, 4.1 |
| shards dropped | 2.9, 2.8, 2.7 | 4.2, 2.7, 2.5 |

The first column looked like a cure, but each of those runs inherited the pages that the previous run had freed, so the second column was added. A slow first mount spends
7.7 s in `pwritev` to the cache, about twice a later one's system time. It is the cost of fresh pages, and not of anything that storage does after an import.

**Building a cold manifest in parallel.** A lazy mount did 285 ms of work on one goroutine: validating and hashing entries (100), listing missing chunks (70), and
logging the manifest (110). The first is now spread over the cores, the other two run side by side with buffers of the right size, and the index that the first read needs is built
meanwhile. These were timed together, in the build that also drops shards.

| lazy to first byte, ms (two mounts a run) | back to back | after 12 s of idleness |
| --- | --- | --- |
| before | 499, 495, 563, 549, 506, 518 | 527, 476, 480, 462, 427, 470 |
| after | 404, 387, 349, 395, 366, 370 | 498, 324, 471, 395, 398, 345 |

## What did not

Single runs, within the machine's noise:

- **A larger heap** (`GOGC=400`): 3,403 commits a second against 3,251, and no faster lazy mount (535 and 510 ms against 561 and 593 in a slower period), for twice the memory under 150 writers.
- **Fewer threads** (`GOMAXPROCS=2` for all ten daemons): 3,869 a second. That only suits ten daemons on one machine, so it is no default.

## Missed targets

The save and the one-file commit were profiled later: see [command-startup.md](command-startup.md) and [commit-latency.md](commit-latency.md).

**A save of SMALL is at the edge of its 18 ms.** The medians above are of 15 saves that follow each other closely. `BenchmarkSteps` itself, which reads the whole tree between
steps, gave 20.2, 14.6 and 19.9 ms in one run of the final build (warm mount: 23.5, 18.3, 20.3). The difference was not profiled.

**A cold complete mount is 1.6 to 2 times its roofline, and the target is 1.5.** The manifest takes about 0.25 s before the first chunk is requested, and the image 0.3 s after the
last one, both mostly on one core. In between, six to seven cores are busy: the executor spends 4.1 s in system calls, 1.4 s in zstd, 1 s in BLAKE3 and 0.5 s in AES-GCM, and storage 3.7 s.
Building the image's directory structure during the download would save about 0.15 s, and was not tried.

**A one-file commit is more than twice etcd's compare-and-swap, and 150 writers reach less than half of its rate** ([merging.md](merging.md) has both side by side). A commit does etcd's work, and before it a
second RPC, a scan of the mount and a local fsync (I5). The profiles are flat. With one writer, system calls and futexes are half of the executor's and the leader's time. With 150,
a commit costs about 0.85 ms in the executor and 1.1 ms in the five storage nodes, where apply is 60% of a follower. Ten daemons and the client share the cores here, and etcd has five.

## Memory

Resident size of the executor, with 80,000 files and 3 GB, in MB:

| | one collection at idleness | two |
| --- | --- | --- |
| just started | 34 | 33 |
| peak of a commit of all files | 517 | 613 |
| peak of a cold mount | 278 | 290 |
| idle for 20 s, holding that mount | 184 | 80 |
| idle, after the commit and an unmount | 76 | 65 |

These are single runs. An idle executor returns its memory, but a `sync.Pool` keeps its buffers through one collection, so it now collects twice. That does not affect the peaks.
Another run saw 222 MB idle after 301 mounts, because the layer cache kept its trees; [warm-path.md](warm-path.md) has the fix.

## Other shapes

Single runs through the command line, in ms, to find a cost that grows faster than its job. The files have a few bytes each. "Deep" is ten chains of 500 directories, with a file in each.

| overlay backend (copy backend) | 20,000 files in one directory | 80,000 | deep |
| --- | --- | --- | --- |
| `status`, all files new | 245 (196) | 821 (984) | 974 (935) |
| `commit` of all files | 980 (924) | 3,928 (3,869) | 1,626 (1,863) |
| `commit` of one more file | 79 (95) | 316 (295) | 117 (161) |
| `rebase` of an empty mount | 294 (1,793) | 1,128 (5,607) | 232 (664) |
| `mount` | 133 (839) | 470 (3,252) | 230 (385) |
| `commit` of one file in that mount | 69 (83) | 147 (284) | 12 (111) |
| `commit` of the renamed directory | 1,163 (1,252) | 4,404 (5,709) | 2,671 (2,849) |
| `commit` of its deletion | 540 (477) | 1,973 (1,938) | 1,301 (1,321) |
| `diff` | 138 (143) | 474 (413) | 341 (372) |
| `fork` | 313 (337) | 1,134 (1,354) | 538 (633) |
| `export` | 420 (434) | 1,515 (1,705) | 443 (483) |
| `restore` | 1,083 (967) | 3,674 (3,819) | 1,682 (1,895) |
| `verify` | 688 (684) | 2,477 (2,565) | 745 (741) |

Four times the files cost at most five times the time. Two rows exceed their job. A mount rescans all files that it has ever written, so one more file costs 4 µs for each of them.
And one file in a fresh overlay mount should not depend on the directory's size. That run followed the unmount of 80,000 written files, whose deletion continues in the background; the cause was not confirmed.
[large-inputs.md](large-inputs.md) continues this with 800,000 files and the limits.

## Against the baseline, and under load

`snapws bench --rate 111 --duration 15s`, alternately on a 32-core VM whose host was busy (the virtual CPUs waited about a third as long as they ran).
p99 per run: `baseline` 126, 191 and 117 ms; commit 3b198ff 147, 115 and 51 ms. The ranges overlap, so **no gain is shown on this workload**, whose
workspaces are small and warm. The gains above are in large imports and cold mounts, which it does not exercise. In the same runs 3b198ff had a p99 of
499, 137 and 148 ms at 200 runs a second, 215, 110 and 133 ms at 300, and 5 to 8 s at 400.

Other runs of the figures that `docs/performance.md` had then, each on another 8-core VM: at 111 runs a second, a p99 of 83 ms (7ba5918); p99 per run against git,
830 ms against 6,937 (ef204b8); 150 sustained writers, 4,477 a second against etcd's 8,355; and another workspace's p99 in a storm, 85 ms against 23 idle (7ba5918),
which misses the target of 2x that two other runs met. A second trace at 0867dd6 gave snapws a p99 of 1,001 ms; git's half of it was not read before its machine was released.

The worst gap then was the cold tail of the main number, which [cold-mount.md](cold-mount.md) continues.

## The baseline again

`baseline` and 504da18, both without cgo, alternately on an otherwise idle 32-core VM, with seeds that no change was tuned on. p50 / p99 per run, in ms:

| workload | `baseline` | 504da18 |
| --- | --- | --- |
| warm: `bench --seed 71 --rate 111 --duration 20s`, 2,221 runs | 19 / 68, 17 / 69, 16 / 51 | 15 / 44, 15 / 41, 15 / 41 |
| half cold: `bench --seed 72 --rate 2 --duration 40s --warmup 0s --workspaces 20 --mean-size 100MB --placement random`, 74 runs, so the p99 is the maximum | 68 / 448, 47 / 226, 46 / 213 | 49 / 153, 38 / 147, 46 / 141 |
| processor seconds of both, measured by the host | 337, 300, 285 | 267, 257, 271 |

This time the ranges of the p99 do not overlap: it is 40% lower on the warm workload and 35% lower on the other, by the medians.

## Ratios depend on the host

The table of steps used to mix figures of several runs. It now has three whole runs of 4394b01, in which five ratios that single runs had met are missed at least once.
A warm LARGE mount took 21 ms on a quiet host (229x git, in a development build before b44a071), and 24, 30 and 33 ms in these runs, while git stayed between 3.5 and 4.7 s. We did not profile the slower runs;
our guess is that a step of a process start and a few wake-ups suffers more from a busy host than one of seconds. Subversion's LARGE steps did not finish in the one run that included it, apart from the import.
Three more traces of the main number ran on a machine that turned out to have other load and a nearly full disk, and were discarded unread.
