# The phases of a large commit

## Problem

Behind five links of 80 MB/s, a commit of 6,000 new files took 0.7 s more than its bytes need, and 0.85 s even if no byte differed. Renaming 2,000 files 1,000 levels deep took 5.7 s.
[large-commits.md](large-commits.md) has the earlier work. This entry follows the profile of each phase.

    go test -tags integration ./test/coldpath -run '^$' -bench LargeCommit -benchtime 3x -files 100

The executor has 4 cores of an otherwise idle 32-core AMD EPYC, and five storage nodes are 2 ms away. Each commit follows its changes at once, and is compared on another executor.

## Results

Three alternating runs, in seconds. The first five rows are medians of three commits in each run.

| commit | 53cc2b5 | now | ratio of medians | roofline |
| --- | --- | --- | --- | --- |
| 1 MB | 0.051, 0.043, 0.041 | 0.044, 0.041, 0.047 | none | 0.008 on the links, and two syncs |
| 10 MB | 0.126, 0.127, 0.127 | 0.119, 0.117, 0.115 | 1.08 | 0.074 on the links |
| 50 MB | 0.53, 0.49, 0.48 | 0.47, 0.46, 0.46 | 1.06 | 0.37 on the links |
| 6,000 new files, 50 MB | 1.03, 0.90, 0.83 | 0.64, 0.61, 0.58 | 1.5 | 0.27 on the links |
| the same files written again | 0.89, 0.88, 0.83 | 0.34, 0.32, 0.34 | 2.6 | the mount's sync, about 0.25 |
| 2,000 new files, 1,000 levels deep | 4.5, 4.0, 4.8 | 0.86, 0.83, 0.82 | 5.5 | |
| renaming those | 5.7, 5.7, 5.8 | 1.42, 1.24, 1.24 | 4.6 | |
| renaming 80,000 files | 4.2, 3.9, 3.7 | 3.8, 3.6, 3.7 | none | 1.4, which is apply |

The target was 2.5 times for 50 MB and for 6,000 new files. **Both are missed**, and lie beyond the links' time for three replicas.
The build before this work took 0.92 to 1.02 s for the new files, 0.59 to 0.71 s for the same files, 1.4 to 1.5 s and 6.1 to 7.5 s for the deep tree, and 4.1 to 4.3 s for the rename, in an earlier series.

## Changes

They were timed together. The last column is the phase that each one addresses, from the commit's own timings or from a profile.

| cause | change | its phase |
| --- | --- | --- |
| The mount's sync preceded the upload. | It runs beside the upload and the staging. An attempt, a reservation and a refusal wait for it. | `scan` of 6,000 files: 430 to 490 ms, now 85 to 105 |
| Each saved path was opened again for its inode's identity, twice if only its time changed. | The scan reads the identity while it has the file open. | 110 ms of processor time for 6,000 files, and 400 ms for the deep tree |
| Every ancestor of every path was tested for a cache tag and against the regenerable globs. | Each directory is tested once. | `scan` of the deep rename: 4.9 to 6.1 s, now 0.2 |
| Each regenerable path built a classifier to rule out an atomic group. | One classifier serves all. | 2.5 s of processor time for 80,000 files below a cache directory |
| A staged commit of under 8 batches prepared one at a time. | From 4 on, two are in flight. | `storage` of 6,000 files: 80 to 87 ms, now 60 to 62 |
| The leader sent each batch to four followers as it was. | Log entries of 64 changes or more are compressed. | half the bytes on the links, and a fifth for deep paths |

**A wrong guess.** 17 MB of batches for each of four followers need 0.85 s on the leader's link, and staging the rename took 0.94 s. Compression removed that bound, and staging still took 0.94 s.

## A second round

Timestamps inside one commit showed two more causes.

| cause | change | alone |
| --- | --- | --- |
| Seeding the cache made one serial append for each file, so a pack of 1,200 files took 60 ms to build, and the links waited. | Appends of up to 1 MiB. | Without any seeding a pack took 27 ms, on a shared machine. The `upload` of 6,000 files fell from 400 to 445 ms to 330 to 380, with the next change. |
| Staging waited for round trips: four batches in flight, and none after each sixteenth. | Eight from format version 4 on, without the pause. | The rename's `upload` fell from 0.92 to 0.98 s to 0.66 to 0.74. Other writers can wait for twice as many batches; that was not measured. |

Three alternating runs again, in seconds. The host withheld processor time in the first and third run of this build, and in the second of the release. The last four shapes were not tuned to.

| commit | 53cc2b5 | now |
| --- | --- | --- |
| 50 MB | 0.50, 0.53, 0.49 | 0.46, 0.46, 0.47 |
| 6,000 new files | 0.83, 1.02, 0.84 | 0.57, 0.50, 0.61 |
| the same files written again | 0.87, 0.98, 0.84 | 0.38, 0.31, 0.37 |
| renaming 80,000 files | 3.80, 3.73, 3.84 | **4.29, 3.58, 4.17** |
| `chmod -R` of 6,000 files | 0.33, 0.36, 0.35 | 0.31, 0.29, 0.25 |
| `cp -r` of them | 0.44, 0.45, 0.45 | 0.37, 0.32, 0.42 |
| 20,000 new directories | 0.61, 0.59, 0.59 | 0.69, 0.52, 0.63 |
| 20,000 new symbolic links | 0.49, 0.41, 0.44 | 0.67, 0.45, 0.44 |

**The rename has not become faster.** It loses in apply (1.46 to 1.81 s against 1.30 to 1.34) and in saving its paths (0.73 to 0.97 s against 0.57 to 0.66) what it gains in staging. 800,000 files were not timed again.

## What is left

- **A rename writes two rows for each file,** and apply takes 9 µs a row. Its profile is flat: protobuf is two fifths, seeks and digests a seventh. Decoding the next batch ahead could gain a sixth.
  Only a row for a moved directory would change the order of magnitude. The keyed digest sums a hash of each whole path, so that needs a new digest too.
- **Saving the paths** takes 0.55 s for 160,000. They are written as pages and then as rows, to two replicas, and Pebble's flushes and compactions are a quarter of the executor's time.
  Memtables of 4 MiB took it from 0.75 and 1.6 s to 0.32 and 0.35 in two runs on a shared machine. They were not kept: the executor's reserve for a full disk is 4 MiB, and a flush must fit in it.

## Options judged on paper

| option | verdict |
| --- | --- |
| Erasure coding at upload | It sends 1.67 times the bytes in place of 3, for at most 0.30 s against 0.46. But no holder could check its shard against the chunks' hashes, so an executor could publish a pack that repair, collection and backups cannot read. A node that reads the pack back to check it brings the traffic to 3 times again. |
| Starting the sync during the scan | It gains at most the scan's 90 ms. A second sync must follow, and beside a heavy writer each waits for the whole pool. |
| More and smaller packs | They shorten the first build and the last verification by some tens of milliseconds, and compaction must then copy them. |
| Hashing each chunk once in place of three times during the upload | About 6 ms for 50 MB on four cores, which the links hide. |
