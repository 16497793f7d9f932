# The check for torn files refused a commit without a reboot, and kept a mount from expiring

**Found by** an independent tester (a model). The fix of [power-loss-undoes-a-commit](power-loss-undoes-a-commit.md) caused it.

**Symptom.** A run emptied a file of a copy. After the executor restarted in a new mount namespace, as in a container, `commit` gave `base_damaged`.
After a real reboot, such a file kept a mount past its TTL, with its other changes in no checkpoint.

**Cause.** A copy took a new mount ID for a lost page cache, but each namespace has its own IDs. Expiry needs a checkpoint, which the check refused.

**Fix.** A copy compares the inode number of its file system's directory in sysfs, which lives as long as the superblock.
A checkpoint stores suspect files and lists them. A mount that resumes it records their inodes and ctimes, and refuses to save them until they are touched or rewritten.

A clean reboot, after which a synced file that looked torn was refused too, is now told from a power loss (`snapshot/restart.go`):

- A volume's superblock has ext4's recovery flag unless it was unmounted. The executor stores that verdict on the image before it mounts it.
- On a shared file system, a stopping executor stamps each root's ctime, calls `syncfs`, and stores the stamp. Older files are on disk. A killed executor stores none, which only refuses more,
  and a restored disk has an older root, which voids the stamp. An overlay without a size limit now compares the superblock too.

**Cost.** A few system calls for each new copy or unlimited overlay, one small file for each at a stop, and one more capture to resume a checkpoint that has such files; not measured.

**Not covered.** On a shared file system, the files that changed after the executor's last orderly stop still count as exposed at a reboot. So they do in a new mount namespace, on another file system than ext4, XFS or Btrfs.
Another program's failed write within 10 s before a new mount there still counts against it. Only `syncfs` consumes that error, and one for each mount waits for all programs' dirty data,
which took 0.1 to 15 s on a loaded machine.

An independent tester (a model) found that an upgrade makes a new empty file `base_damaged` if the previous release had recovered its mount after a clean reboot, and the file is older than that reboot.
That release stored the same `restart_nanos` after a clean reboot and after a power loss, so accepting the file would also save one that a power loss emptied. `commit --accept-torn-files` or `touch -a` saves it.

**Tests.** `test/fault/tornfiles_test.go`. `TestCleanRebootRefusesAFileThatOutlivedTheExecutor` shows the first open case, as an expected failure.

The check of single files is now [a fence of the whole mount](../shutdown-digest.md). This refusal stays on purpose, because no record shows that the files are whole.
