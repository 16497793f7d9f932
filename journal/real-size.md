# On-demand mounts at real size

[earlier-figures.md](earlier-figures.md#real-size) has these figures and their method. This entry has two rounds of measurement, and what the figures do not show.

## What was run

Each row had its own 29 machines, which ran both builds one after the other, on new data each time. Seed 2 ran the new build first, and the others the release.
Five such clusters and ten single machines ran at once and may have shared hosts. The release's p99 was 8 to 10 s here and 19 s in an earlier measurement on other
machines with another trace, so ratios against that figure would flatter the result.

The hashes below, but for the release's, name development builds that were squashed into 4c9567c, and no longer exist.
The new build was 7ff50a0 for seed 2, and 4ed69b6 with the first half of 79486ee for seeds 1 and 3, the agent profile and the forks. The rows without gaps and without
hints, and the light load, used 32e3a27. The single-machine tables used 506fd32, and `Shapes` used 4ed69b6.
Of the LARGE rows, the burst and the capped prefetch used 79486ee, and the others 7ff50a0.

## Where the time goes

The 24 slowest runs of seed 2 were all full reads of a cold workspace. Their mounts took 0.07 to 0.34 s and their commits at most 0.05 s. The read was the rest:
1.8 GB took 9.6 to 11.9 s, but 0.4 GB sometimes took 5 to 6 s. Full reads are a tenth of the reference profile, and over a third of them are cold, so they set the p99.

| p50 / p90 / worst of the full reads, s | now | release |
| --- | --- | --- |
| seed 1 | 1.2 / 3.7 / 10.1 | 1.4 / 3.9 / 15.8 |
| seed 2 | 1.5 / 7.6 / 14.3 | 1.1 / 7.7 / 16.1 |
| seed 3 | 1.1 / 3.0 / 8.9 | 1.6 / 3.4 / 7.0 |

The network is not the only bound. On one machine a cold full read takes 1.3 (LARGE) to 1.9 (real tree) times a `--complete` mount and the same read. Each byte is written
to new pages of the segment, copied through the device server, and copied into EROFS's own new pages, and a mount keeps that path after its download has ended,
unless it is on a loop device. [cold-reads.md](cold-reads.md) has the profile and the levers that were tried. The floor's p99 is a third of ours, so most of the gap is ours to close. A sixth of the release's p99 is above the floor's
on seeds 1 and 3, and below it on seed 2.

The agent profile searches in 61% of its runs, which is why its p99 gains least. Its light runs went from 5.8 s to 0.99 s.
Read hints showed no gain: without them the p99 was 4.8 s against 5.0, and that of light runs 1.10 s against 0.99, on other machines. They do help runs that read the same files: [fetch-scheduler.md](fetch-scheduler.md).

With forks, 56 measured mounts were cold against 229, and the bytes fell by about the same factor, 3.9. The target was 5. Each executor must fetch each template once, and
a warm-up of 150 s gives it 17 runs for ten templates.

## Faults that this found

- 24 imports at once failed, on both builds: [concurrent-imports.md](concurrent-imports.md). The later setups of the reference profile started one executor every 3.5 s, so the fix has not been shown on separate machines.
- One run of a burst waited for relays: [fetch-scheduler.md](fetch-scheduler.md).
- Overload sustained itself on one machine: [warm-path.md](warm-path.md). On a real 8-core machine both builds still fall behind at 222 runs a second, and the new one further.
- A commit 1,000 levels deep resolved every ancestor from the root, and took 840 ms. It now takes 170 ms, and the release 60 to 90.

## A false alarm

With forks, `bench report` said for both builds that all 38 forks differed from the model. Each machine had run `git reset` in its own copy of the corpus, so `.git` differed between
them, and a fork was checked on another machine than the one that imported its template. Checked on that machine, all 38 of the new build passed. Give all shards identical files.

## Slower than the release

| case | release | now |
| --- | --- | --- |
| `rebase`, 20 files | 11 ms | 32 ms |
| `rebase` over 50,000 new files; then `commit --to-fork` | 0.53 s; 0.79 s | 3.3 s; 1.8 s |
| import of SMALL (the release's figure is from other machines) | 0.36 s | 0.78 s |
| `run` of a trivial command through the command line (likewise) | 25 ms | 46 ms |

[rebase-cost.md](rebase-cost.md) profiles the first two. `run` now isolates its command.

## The second round

It followed the changes in [cold-reads.md](cold-reads.md#a-second-look-with-a-timeline). Seed 2 and the LARGE rows used 78d2a95, and seeds 1 and 3 bba1b02.
Seeds 1 and 3 ran both builds on the same machines, in opposite orders. The release's run for seed 2 was lost to a fault of the driver script. For seed 1, its erasure coding ended 51 s into the warm-up.

| p99, s | first round | release | second round | release |
| --- | --- | --- | --- | --- |
| all runs, seeds 1 to 3 | 3.7, 7.7, 3.0 | 9.8, 10.3, 8.4 | 3.4, 5.7, 2.5 | 8.9, none, 5.9 |
| light runs | 0.85, 0.89, 0.83 | 9.4, 8.2, 10.5 | 1.05, 1.04, 0.93 | 8.7, none, 5.5 |
| slowest of 144 light runs | 5.1 | 23.6 | 3.6 | |
| all executors prefetch | 23 | 25 | 36, 26 | |

The ratio to the release did not improve: it was 2.6 and 2.8 on seeds 1 and 3, and is 2.6 and 2.4. The gain of 13% on isolated cold reads is below the differences between machines.
Light runs were slower in the second round. On one quiet machine, a cold mount with 100 reads took 0.37, 0.40 and 0.44 s at cd8e3e9, and 0.48, 0.40 and 0.44 s at 9f685e9, alternating, so that may be the machines too.

**Half of the slowest runs were warm.** In seed 1, six full reads of a cached workspace of 753 MB took 3.0 to 3.4 s, as long as cold ones. These machines page out what has been idle for a minute,
and one executor had read 3 GB from its disk by the middle of a trace. Such a read probably needs new pages twice, for the segment and for the image. We did not profile one.
Mounting an image with direct I/O when its segments are not resident would halve that, and was not tried.

**Prefetching from storage** ran at 200 to 500 MB/s for each node, with two to three of its eight cores busy and the pacer's rate halved every few seconds. One node finished several seconds after the others.
Each byte has one holder, while the floor's program asks any node for any byte.

24 imports at once now succeeded on separate machines, three times.

On a host that kept the virtual processors waiting (49 s in a run of 90), ripgrep over a cold on-demand mount of LARGE took 15 to 20 s, and 0.6 s after a `--complete` mount of 1.8 s. Each file's round trip needs two wake-ups.

## Against the first complete version

`snapws bench --workspaces 6 --mean-size 500MB --rate 4 --placement random --executors 4 --warmup 0s --duration 25s --run-time 1s`, on one quiet 32-core machine, alternating.
Each run has 107 runs of the trace, so the p99 is the second slowest.

| p99 overhead, s | |
| --- | --- |
| tag `baseline` | 6.96, 2.73, 1.59 |
| 9f14794 | 0.84, 0.81, 0.77 |
