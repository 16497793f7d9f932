# A merge took equal bytes for a move

**Found by** an independent tester (a model). Both runs deleted a scratch file that held `ok`. One appended `ok` to an empty log, and the other `failed`. `--merge union` saved only `failed`.
Likewise `rebase --ours` for the scratch file deleted upstream's unrelated new file, or Git branch, that had its bytes.

**Cause.** A file with the bytes of one that both sides had deleted counted as its move, so the other side's file counted as an edit of it, and won.

**Fix.** A move must also keep the modification time, and a choice never drops a member of an atomic group as a move's target. A later test found that `union` then joined a real move whose time storage had advanced. Such new files now conflict.

**Cost.** The same move on both sides conflicts if one side copied the file, or if its time was advanced past a build output, unless the later run's file still has the source's inode.

**Tests.** `TestEqualContentAloneIsNoMove` and `TestChoiceKeepsAnUnrelatedFileOfEqualContent` in `test/writeback`.
