# Parallel writers get `EDQUOT` below the size limit

**Found by** the measurements of [the pool](../pool.md).

**Symptom.** 64 threads create 512 empty files in their own directories, under a limit of 1 MiB. One gets `EDQUOT` in the first round of each of six runs. One thread creates the same files without an error.
In a single directory, whose lock serializes them, 16 to 64 writers failed early in 2 of 21 rounds, at 54% and 77% of the files that fit. An earlier run with 20 MB saw no failure. No accepted write is lost.

**Cause.** For each new file, Btrfs reserves several tree nodes of 8 KiB against the quota, until its transaction commits. A writer that finds the quota full commits the transaction, or waits for
the writer that does, and then tries once more. If the others have reserved the freed space by then, it fails. The chance falls as the unused part of the limit grows.

**Why it is open.** The single retry is in the kernel, and no option changes it or the reservation.

| option | verdict |
| --- | --- |
| A margin of 20 MB in place of 256 KiB | A run could write that much beyond its limit, which makes small limits meaningless. |
| Smaller tree nodes | They cannot hold the longest link target. |
| The executor raises the quota while the committed usage is low | A single writer outruns any poll, and the limit must hold without the executor. |

**Test.** The expected failure `TestParallelWritersReachTheSizeLimitEarly`.
