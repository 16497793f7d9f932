# The check for torn files refused a commit without a reboot, and kept a mount from expiring

**Found by** an independent tester (a model). The fix of [power-loss-undoes-a-commit](power-loss-undoes-a-commit.md) caused it.

**Symptom.** A run emptied a file of a copy. After the executor restarted in a new mount namespace, as in a container, `commit` gave `base_damaged`.
After a real reboot, such a file kept a mount past its TTL, with its other changes in no checkpoint.

**Cause.** A copy took a new mount ID for a lost page cache, but each namespace has its own IDs. Expiry needs a checkpoint, which the check refused.

**Fix.** A copy compares the inode number of its file system's directory in sysfs, which lives as long as the superblock.
A checkpoint stores suspect files and lists them. A mount that resumes it records their inodes and ctimes, and refuses to save them until they are touched or rewritten.

**Rejected.** A record of a clean shutdown misses a killed executor, and would vouch for a disk that was restored from an earlier state.

**Cost.** A few system calls for each new copy, and one more capture to resume a checkpoint that has such files; not measured.

**Not covered.** A copy on another file system than ext4, XFS or Btrfs, or without sysfs, still goes by the mount ID. After a clean reboot, a synced file that looks torn still needs `touch -a`,
also for `commit --to-fork` and `rebase --theirs`.

**Tests.** `test/fault/tornfiles_test.go`.
