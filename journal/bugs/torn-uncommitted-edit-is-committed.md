# An edit that a power loss tore was committed

**Found by** the developer (a model) who fixed [the related bug](power-loss-undoes-a-commit.md). An independent tester (a model) found the path through a live rebase.

**Symptom.** After a power loss, `commit` exited 0 and saved an empty new file, or a prefix that was no shorter than the saved file. `rebase --live` skipped the check altogether,
and advanced a torn file's ctime, so that the next commit saved it.

**Cause.** The check listed the shapes of damage that it knew, and accepted every other file.

**Fix.** It now refuses by default. A changed file whose ctime is in a `LossInterval` passes only if its size shows that its writeback finished: it ends within a block, differs from the saved size
(or fits one block), and has no hole or tail of zeros. [A clean shutdown](check-for-torn-files-refuses-too-much.md) opens no such interval. A live rebase runs the check too,
and `commit --accept-torn-files` confirms a whole mount.

**Why not refuse every uncommitted file.** A file that the run synced must stay committable (K13, M9). Take two runs: one writes `a` and calls `fsync`; the other writes `a`, which the kernel
writes back, and then `b`, which the power loss undoes. Both can leave the same bytes and metadata on the disk, so no check can accept the first and refuse the second.

**Cost.** After an unclean shutdown, an intact uncommitted file that is empty, sparse, block-aligned or overwritten at its saved size needs a confirmation. The time of the check was not measured.

**Not covered.**

- The second run above: the saved file is an earlier version that the run's file really had. A file that was both overwritten in place and extended can also mix old and new blocks.
- Any change of the ctime after the reboot, also by a rename or `chmod`, counts as the run's acceptance, as `touch -a` does.
- On a shared file system, a writeback error that another program's `syncfs` has seen while the executor was dead. The kernel keeps no record of it.

**Tests.** `TestFilesWithUnfinishedWritebackNeedAConfirmation` and `TestLiveRebaseRefusesATornFile` in `test/fault`. `TestModeChangeAcceptsATornFile` shows an open case, as an expected failure.
