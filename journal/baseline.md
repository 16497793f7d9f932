# Baseline

`baseline` names commit 61ba0086db2722d82a59297678a615effbb034ca. Later versions are measured against it.

The first version that ran the main job end to end, and the measurements of other tools that the design started from.
Later versions are timed against `baseline`, alternately and in one run.

## First figures of `snapws bench`

Commit 432aefb, with the defaults: five storage nodes and five executors (overlay backend) on one 32-core AMD EPYC VM,
Linux 7.3, ext4; 50 workspaces of 5 MB on average; 20 runs/s of 2 s each for 30 s after a 5 s warmup; seed 1.

**The machine was heavily shared**: other builds and tests held the load average between 78 and 428 on its 32 cores.
Each column is a single run. The latencies are upper bounds that mostly show that load, and the two columns cannot be compared.
The counts and bytes depend on it much less.

| overhead in ms: p50 / p99 (runs) | `--placement locate` | `--placement random` |
| --- | --- | --- |
| **all runs** | 110 / **1,053** (591) | 299 / **1,754** (591) |
| warm | 109 / 1,053 (575) | 297 / 1,814 (488) |
| cold | 174 / 306 (16) | 306 / 1,037 (103) |
| contended | 340 / 1,737 (28) | 506 / 2,907 (25) |
| light and warm | 107 / 990 (524) | 306 / 1,814 (446) |
| step: mount | 62 / 652 | 225 / 1,574 |
| step: first read | 8 / 354 | 9 / 156 |
| step: commit | 24 / 590 | 23 / 502 |
| reruns per 1,000 runs | 30.5 | 28.8 |
| bytes per run from storage; from peers | 90 kB; 0 | 385 kB; 125 kB |
| longest interval without an accepted commit | 662 ms | 609 ms |
| unsaved runs; wrong answers | 0; 0 | 0; 0 |

Two things stood out. A warm mount cost more than a commit, though both are one log entry, so the time is in the
executor's local work. And the largest executor's resident memory grew from 153 MB to 219 MB during the `locate` run,
for 250 MB of workspaces in all.

## Other tools

These are throwaway experiments made before any code, on 8 cores of a shared AMD EPYC VM (Linux 7.3, ext4 without journal
or reflink, noisy disk, warm page cache, loopback), each tool with one unreplicated server. Figures are seconds, and medians of three
runs unless noted. `*` marks a run that overlapped other load, so an upper bound. They guided the design; a published ratio
needs both sides measured again in one run.

- **LARGE** has 80,000 files in 6,000 directories and 2 GB: log-normal sizes with a median of 4 KB, a few files of 50 to 200 MB,
  half text and half random bytes. **SMALL** has 2,000 files and 50 MB. `tree.Large` and `tree.Small` generate such trees.
- **Warm** is a new private copy when the local cache is 20 changed files behind.
- **Save** detects and stores five changed files, one added and one deleted.

| | SMALL cold | warm | save | LARGE import (1 run) | cold (1-2 runs) | warm | save | disk per extra copy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| git 2.56, mirror and `worktree add` | 0.72 | 0.27 | 0.22 | 133 | 27-29 | 5.8 | 0.84 | 2.1 GiB |
| rsync 3.5 and `cp -a` | 0.55 | 0.34 | 0.22 | 12.6 | 23-26 | 8.6 | 1.6 | 2.1 GiB |
| Subversion 1.14 | 2.3 | 0.59 | 0.24 | 621* | 109* | 41* | 1.3* | 4.2 GiB |
| lakeFS 1.84, `lakectl local` | 0.75 | 0.41 | 0.28 | 38* | 50* | 24* | 5.9* | 2.1 GiB |
| JuiceFS 1.4, lazy `clone` | 0.87 | 0.50 | 0.21 | 104* | 10.9* | 10.4* | 3.9* | 21 MiB |
| OSTree 2022.7 with overlayfs | 1.3 | 0.23 | 1.9 | 138* | 50-63* | 3.5* | not diagnosed | 23 MiB |

150 writers that start from one base, mostly single runs:

| | own files: s (attempts) | one shared file: s (attempts, most by one writer) | lines kept of 150 |
| --- | --- | --- | --- |
| git | 92 (2,886) | 105* (3,130, 44) | 150 |
| Subversion | 2.6 (150) | 27 (1,284, 16) | 150 |
| lakeFS API | 8.7* (150) | 77* (2,730, 27) | 150 |
| JuiceFS, direct writes and no commit | 0.21 | 0.19; 2.9 with `flock` | 4; 150 with `flock` |
| rsync | 0.55 | 0.96 | 2 |
| etcd 3.4, three members, bare compare-and-swap | 0.03 (150) | 3.7 (10,269, 136) | 150 |

Sustained, etcd had a median of 2.9 ms with one client, and did 6,042 operations a second with 150 clients on distinct
keys, but 36 a second on one key.

Every tool's warm copy of LARGE takes seconds, because each does work per file. The tools that keep all 150 lines pay
for it with retries that grow with the square of the writers. Those two costs are what the design set out to remove.
