# An overlay mount loses writes when another program fills the executor's disk

- **Status:** open, and narrowed.
- **Found by:** the fault suite.
- **Symptom:** ext4 has accepted a run's write, and its sparse image cannot grow. The volume turns read-only, the mount gives `no_space` for good, and it can only be copied by hand and discarded. Nothing wrong is committed.
- **Cause:** The limits of all mounts exceed the disk, so a volume's free blocks are not allocated in it.
- **Done:** The flush of a commit is refused on a full disk, where the dirty data can still wait. With less than 4 GiB free it first allocates the range that ext4 is expected to write.
  A rebase or a resume whose new volume fails is `no_space`, which was `internal`. The kernel's own writeback and a run's `fsync` can still fail.
- **Why no full fix:** Accepted writes are safe only if every block that ext4 may choose is allocated. With the whole default limit that is three mounts for each disk. With a smaller window that the executor extends,
  a fast writer, or any run while the executor is down, gets `ENOSPC` far below its limit. A server below the loop device could wait for space, but every write would then depend on it.
  Project quotas would need no volume, but they depend on the kernel and on how the disk was formatted. These were rejected on paper.
- **Avoid it** with a file system of the executor's own, or with `--mount-size-limit none`.
- **Test:** `TestDiskThatAnotherProgramFills` shows the loss and its detection.
