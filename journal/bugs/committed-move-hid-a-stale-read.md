# A stale read of a file was saved after the mount had committed its move

- **Status:** closed. Found by a tester (a model) in 6 of 360 random scripts, before any release had tracked reads.

**Symptom.** A mount with `--track-reads '**'` ran `mv a b`, and committed. Another commit changed `b`. The run read the old `b`, and `check` and its next commit both exited 0 (X41, X42).
A hard link, a moved directory's files and its listing had the same fault.

**Cause.** A read is recorded by inode, and named by the path at which the executor had put that inode: `a`, which no other commit had changed.

**Fix.** Once a commit has saved a file with other content at a path, or a moved directory, that path counts as read. A file that the run wrote already did.
Finding the inodes at those paths would be exact, but the run can move them again between the capture and that lookup.

A move over a file with equal content was [fixed later](read-after-a-move-over-an-equal-file-is-not-tracked.md).

**Test.** `TestReadIsTrackedAfterItsMoveIsCommitted`.
