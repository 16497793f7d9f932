# A plain `rebase` was slower than in release 53cc2b5

- **Found by:** the developers (models), in a benchmark on Linux 6.18.
- **Symptom:** It took 180 to 350 ms, against 23 to 93 ms. On Linux 7.3 it took 50 to 70 ms as an executor's first one, 90 beside 100 MB of another run's unsynced writes, and otherwise 33, like the release.
- **Causes:**
  1. The first unmount or rebase of an executor loaded [the program that counts references](../warm-unmount.md), for 35 to 65 ms. `BenchmarkShapes` times exactly that one.
  2. A rebase called `syncfs` for the files that it had written, which waits for every run's writes in the pool. The release wrote no files for a mount without changes.
  3. It froze the previous overlay. That syncs the pool in the background, and the rebase's remaining syncs waited for the same disk.
- **Fix:** The program is loaded when the backend opens. Up to 256 files and 16 MiB are synced one by one, as in a commit. An overlay with one mount is made read-only like an unmounted one, without a freeze.
  Beside the 100 MB, the second change alone gave 73 ms for 86, and with the third 35.
- **Not shown:** The figures of the symptom were not reproduced in full, because the build before the fix was timed only on Linux 7.3.
  A rebase still copies up each incoming file and its directories, so [a large one stays slower](../rebase-cost.md). Below 1,000 directories it took 150 ms before the fix.
- **Tests:** `TestSmallRebaseDoesNotSyncThePool` in `test/warmrun`, and `TestPowerLossKeepsTheChangesOfARebase` in `test/fault`, which fails without the calls of `fsync`.

Through the command line on 8 cores of an idle machine with Linux 6.18, with three storage nodes. The builds alternated three times. Times are in ms.

| | 53cc2b5 | 17e968b6 |
| --- | --- | --- |
| an executor's first rebase | 30, 33, 34 | 23, 25, 23 |
| median of 20 | 30, 31, 31 | 25, 27, 26 |
| the slowest of those | 32, 37, 35 | **43, 47, 71** |
| median of 6, beside 100 MB of unsynced writes | 30, 31, 31 | 25, 25, 25 |
| `snapws run` on 2,000 files, p50 of 400 | 56, 57, 57 | 38, 42, 43 |
| its p99 | 62, 64, 65 | 48, 52, 51 |

The slowest rebase was not traced. Ended overlays still sync the pool once a second.
