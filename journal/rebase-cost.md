# Why a rebase is slower than the release's

[real-size.md](real-size.md) found a rebase 3 to 6 times slower than the release's, and `commit --to-fork` after a large one twice as slow.
`BenchmarkRebase` in `test/writeback` reproduces both. Its mount wrote a file after upstream wrote the new ones.

## Cause

A file that a rebase brings in must be newer than all that the mount has written, or a build tool takes a stale output for current. The release did not do that.
Each such file is therefore copied up to get its new time, and the time is stored so that it does not count as a change. Over 50,000 files:

| step | ms |
| --- | --- |
| pin the head and read the difference | 160 |
| classify and order the files | 375 |
| store their times | 600 |
| build the layer and the tree | 190 |
| `utimensat`, nearly all of it overlayfs's copy-up | 1,230 |

With 20 files, the new steps are 2 ms of copy-ups, 0.6 ms to sync the times, and 0.8 ms to sync the upper directory, which would otherwise be empty.
`--to-fork` then captures an upper directory of 50,000 files (0.5 s) and writes a row for each, because a fork has the times that the mount shows.

## What changed

- The times are stored while the files are written. Both still precede the swap. That hides the 600 ms.
- Files stay in path order, and only their times are sorted. Ordering fell from 375 to 220 ms.

Three alternating rounds on 32 cores under a load of 25 to 80, in milliseconds:

| | release | before | after |
| --- | --- | --- | --- |
| `rebase`, 20 files | 13, 13, 13 | 24, 18, 49 | 21, 21, 22 |
| `rebase`, 50,000 files | 220, 410, 270 | 2,400, 4,100, 3,900 | 2,000, 1,700, 1,700 |
| `--to-fork` after it | 750, 1,300, 1,300 | 1,300, 1,800, 1,500 | 1,400, 1,300, 1,500 |

The large rebase is still about six times slower than the release's. The small one and the fork did not measurably change.

## Not built

- **A private lower layer with the new times** would need no copy-up. Layers are shared by a workspace's mounts, and a large delta replaces the shared base, so it would
  need a layer type of its own, with its own recovery after a reboot and its own Git index.
- **Upstream's times in the fork** would spare its rows. An output that snapws does not recognize would then pass as current there, although it does not in the mount.
