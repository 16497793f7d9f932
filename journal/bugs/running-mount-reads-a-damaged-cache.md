# A running overlay mount reads wrong bytes

- **Status:** open. Once the damage is known, the mount commits no change (`TestKnownDamageRefusesChangesWithoutNewContent`).
- **Found by:** the developers (models), in a review of their own work.
- **Trigger:** Overwrite a segment under a complete overlay mount, and read the file (P2). `mounts` reports that and `commit` refuses, unless the damage changed no timestamp, or was repaired with its modification time.
  On Linux 6.1 a truncated segment reads as zeros too, also in release 6d97976. Linux 7.3 gives `EIO` there, with and without loop devices.
- **Cause:** The kernel reads segments directly, and verifies nothing.
- **Why no fix:** A complete mount's reads need no process (M3), so only the kernel could verify them. fs-verity and dm-verity cannot cover a segment that still grows, and [the test kernel has neither](../cache-verity.md).
  That leaves preventing the write. The cache is closed to all but the executor's user, which for an overlay is root, and no mode binds root.
- **Failed attempt:** On ext4, the immutable flag on a file refused an overwrite. It also refused an append, a new timestamp, a rename and `rm -rf` of the directory, and the append-only flag refused the deletion too.
  So the cache, or a dead executor's data directory, could no longer be deleted (K10, K11). A read-only bind mount refuses deletions likewise. Neither stops corruption below the file system, or root, which can lift both.
- **Failed attempt:** the cache on its own Btrfs with data checksums, in an image on a loop device with direct I/O, as the pool is. [The figures are below.](#a-cache-on-btrfs)
  It turns corruption below the file system into `EIO`, but an overwrite through the file gets a new checksum, and the mount reads it.
- **Failed attempt:** hashing a mount's segments before its commit, so that at least no commit saves the wrong bytes. [It is below.](#hashing-before-a-commit)
- **Avoid it** with the copy backend, which hashes each chunk that it copies. A data directory on a file system with data checksums, such as Btrfs, turns corruption below it into read errors.
- **Test:** `TestRunningMountReadsADamagedSegment` in `test/knownbugs`, as an expected failure.

## A cache on Btrfs

| under a running mount, on Linux 7.3 | result |
| --- | --- |
| bytes of the image change (`TestCorruptionBelowABtrfsCacheFailsTheReadsOfARunningMount`) | `EIO` |
| the segment is overwritten through its path | **wrong bytes, no error** |

Its speed is not the obstacle. These are three alternating runs of `BenchmarkColdRun -files 40000` (1 GB; 4 EPYC cores; links of 400 MB/s in all), without and with `-btrfs-cache`.

| | ext4 | Btrfs |
| --- | --- | --- |
| complete mount, s | 2.04 1.98 2.10 | 2.01 2.00 2.05 |
| its CPU, s | 3.35 2.91 2.92 | 3.99 3.90 4.26 |
| on-demand full read, s | 2.45 2.53 2.66 | 2.78 2.74 2.64 |
| its CPU, s | 7.53 7.88 7.93 | 9.54 8.95 8.80 |
| full read from disk, s | 0.93 0.65 0.61 | 0.71 0.67 0.69 |
| its page cache, for each byte | 2.2 to 3.0 | 2.2 |

Btrfs could also stop the overwrite. Mounts would read a file without a name, and the cache would keep a reflink of it under the segment's name. In a script, an overwrite of the named file
then left the other intact. A reflink first writes its source back: 0.9 s for a new segment of 1 GiB, and 0.28 ms after an append of 8 KiB, which itself takes 0.01 ms.

That was not built, because the image broke three things that hold today:

- When the disk under a sparse image filled, Btrfs became read-only, and stayed so after the space was freed. Running mounts keep it from being mounted again, so no new content could be cached until all of them end.
  Today that is one retryable `no_space`. The alternatives are to allocate the cache's whole limit, half of the disk, or to grow the image ahead of downloads as the pool does.
- A file that was overwritten with zeros, synced and deleted was still whole in the image. A purge would have to trim the image, as it does the pool's.
- Running mounts hold the one image, so deleting the cache would free no space until the last of them ends, not only the segments that each reads.

A machine without Btrfs or loop devices would keep the bug. A data directory on Btrfs gives the first table's `EIO` without any of these costs.

## Hashing before a commit

In a prototype, each mount began to hash its segments from the disk in the background, and its commit waited for that. One variant skipped a segment that had been hashed within 10 min.
A sector was zeroed below an ext4 data directory, the segment's pages were dropped, and the run copied the file.

| the sector was zeroed | today | hashed for each mount | at most every 10 min |
| --- | --- | --- | --- |
| between a prefetch and the mount | **saved** | `base_damaged` | **saved** |
| 1 s after the mount | not run | **saved** | not run |
| warm mount, write, commit and unmount of 500 MB, ms | 85, 83, 84 | 135, 141, 132 | 74, 67, 65 |

The times are medians of seven round trips in each of three alternating runs, on a busy machine, so the first and last columns differ by noise. The disk was an image in the host's memory: on a real one, the middle column adds the time to read the whole workspace.

It was not kept. Only the variant that reads the whole workspace for each run refused the commit, and only for corruption that preceded the mount. With an interval it is a shorter `--cache-scrub-period` for which commits wait.
A complete check has to know what the run read from the disk:

| record of those reads | why it was not built |
| --- | --- |
| Every open, as `--track-reads` records them | It [costs a search 8 to 23%](../tracked-reads.md#recording) before any hash, and has a gap at each restart of the executor. |
| The segment's resident pages, from `cachestat` or `mincore` | A page that was evicted and read again looks like one that stayed. |
| A BPF program on additions to the page cache | It would be exact and cost a warm run nothing. But it runs for every file of the machine, needs more privilege, and has the same gap unless it is pinned. It is the next one to try. |

## Review

A model that did not write the code checked the argument. **It holds, and the attempts were real.** The test kernel's configuration has neither `CONFIG_FS_VERITY` nor `CONFIG_MD`, so verity code could not be tested; a kernel with them is untried.
The reflink variant is no small fix. It needs the cache on Btrfs or XFS, and the unnamed file would have to get each append and outlive the executor.
It would stop only root's write through the cache's path, and not corruption on the disk, which is the case inside the fault model.
