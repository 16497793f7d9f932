# An edit that a power loss tore was committed

**Found by** the developer (a model) who fixed [the related bug](power-loss-undoes-a-commit.md). An independent tester (a model) found the path through a live rebase.

**Symptom.** After a power loss, `commit` exited 0 and saved an empty new file, or a prefix that was no shorter than the saved file. `rebase --live` skipped the check altogether,
and advanced a torn file's ctime, so that the next commit saved it.

**Cause.** The check listed the shapes of damage that it knew, and accepted every other file.

**Fix.** It now refuses by default. A changed file whose ctime is in a `LossInterval` passes only if its size shows that its writeback finished: it ends within a block, differs from the saved size
(or fits one block), and has no hole or tail of zeros. [A clean shutdown](check-for-torn-files-refuses-too-much.md) opens no such interval. A live rebase runs the check too,
and `commit --accept-torn-files` confirms a whole mount.

A rename, link or `chmod` after the reboot moved the ctime out of the interval, and the next commit saved the torn file. Recovery now captures the mount once for each interval, before it attaches an overlay,
and marks each suspect by its inode, size, mtime and atime (`snapshot/tornmarks.go`). Only a rewrite or `touch -a`, which release 9f07e9e documents, ends a mark. `FS_NOATIME_FL` keeps a read from doing so.

An independent tester (a model) broke those marks in four ways:

| case | cause | fix |
| --- | --- | --- |
| A repeated `git add` saved an empty loose object. | Git sets both times of an object that exists, and any new time ended a mark. | Equal new times confirm nothing. A mark has the birth time, so a new file with its inode number is not refused, and a mark that has ended is deleted. |
| `chmod` confirmed a file that equalled the saved one, beside a pending commit. | The scan compared only with the saved tree. | It also compares with the tree after the pending commit. |
| An excluded file of 200 GiB left all files unmarked. | The scan's capture exceeded a workspace's limit. | A large file whose size no saved file has is judged without being read. |
| A half-overwritten file was saved if it had been renamed before the scan. | Its saved size was looked up by its present path. | Each saved file that has left its path counts as its possible origin. |

An append, a partial overwrite, `touch -m` and `touch -r` ended a mark too, although the torn bytes stayed. Now only a truncation, a new inode or `touch -a` does.
A hash of the torn bytes cannot tell an append from a rewrite, because every rewrite starts with the bytes of an empty file. So a marked file gets a sentinel extent (`snapshot/truncation.go`):
one block that is preallocated far beyond its end, which a truncation frees and a write keeps, also while the executor is down.

**Why not refuse every uncommitted file.** A file that the run synced must stay committable (K13, M9). Take two runs: one writes `a` and calls `fsync`; the other writes `a`, which the kernel
writes back, and then `b`, which the power loss undoes. Both can leave the same bytes and metadata on the disk, so no check can accept the first and refuse the second.

**Cost.** After an unclean shutdown, an intact uncommitted file that is empty, sparse, block-aligned or overwritten at its saved size needs a confirmation. So does a new file that happens to have the size of a saved one that was deleted or changed. The hashing of the first commit after it moves into recovery, and includes small excluded files. Neither time was measured.
Marking takes one `syncfs`, and 4 KiB for each file until it is truncated or deleted. An intact log or database that looks torn now needs a confirmation even if the run has continued it.
`touch -a` must be repeated if a write follows it before a commit, because a plain `touch` and a write leave the same times.

**Not covered.**

- The second run above: the saved file is an earlier version that the run's file really had. A file that was both overwritten in place and extended can also mix old and new blocks.
- The scan does not read the journal of an interrupted live rebase, which is known only from the code. If it cannot mark a file, a `chmod` or rename [still confirms it](failed-scan-leaves-torn-files-unmarked.md).
- A copy is writable before its executor has recovered it. An append in that time can give a torn file a size that looks finished.
- A truncation to any length ends a mark, and so does a `touch -r` that changes only the atime. On a file system without `FS_NOATIME_FL`, a read together with another change does too.
- A file without a sentinel extent that is rewritten at its size or above stays refused until `touch -a`. A crash while the extent is allocated can leave its file a new mtime.
- On a shared file system, a writeback error that another program's `syncfs` has seen while the executor was dead. The kernel keeps no record of it.

**Closed.** All of the above is deleted: [the whole mount is fenced](../shutdown-digest.md) after a reboot, unless it has the digest of an orderly stop.

**Tests.** `test/fault/tornfiles_test.go`. The overwritten and extended file is the case `extended` of `TestNoChangeAfterAPowerLossLiftsTheFence`.
