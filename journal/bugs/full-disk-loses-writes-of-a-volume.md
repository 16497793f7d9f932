# An overlay mount loses writes when another program fills the executor's disk

- **Status:** closed. Writable layers lie in [one allocated pool](../pool.md). The rest describes the volumes that it replaced.
- **Found by:** the fault suite.
- **Symptom:** ext4 has accepted a run's write, and its sparse image cannot grow. The volume turns read-only, the mount gives `no_space` for good, and it can only be copied by hand and discarded. Nothing wrong is committed.
- **Cause:** The limits of all mounts exceed the disk, so a volume's free blocks are not allocated in it.
- **Done:** The flush of a commit is refused on a full disk, where the dirty data can still wait. With less than 4 GiB free it first allocates the range that ext4 is expected to write.
  A rebase or a resume whose new volume fails is `no_space`, which was `internal`. The kernel's own writeback and a run's `fsync` can still fail.
- **Why no full fix:** Without a process in the path of each write, accepted writes are safe only if every block that ext4 may choose is allocated. With the whole default limit that is three mounts for each disk.
  A server below the loop device could wait for space, but its death would then lose the writes of every mount. Project quotas would need no volume, but the test kernel has none. Those were rejected on paper.
- **Failed attempt:** A ballast file in the volume took every block beyond a window, which the image had allocated. A loop polled every 5 ms, and allocated and released more ahead of the run.
  Online resizing would do the same, but needs `CAP_SYS_RESOURCE`. The attempt passed `TestFullDiskLosesAcceptedWritesOfAVolume`, and was not kept, because it fails ordinary work on a disk with room:

  | volume of 64 GiB | sparse | window of 16 MiB | of 256 MiB | of 1 GiB |
  | --- | --- | --- | --- | --- |
  | creation, ms | 5 to 10 | 295 to 529 | 195 to 468 | 218 to 265 |
  | disk of an idle volume | 64 KiB | 50 MiB | 290 MiB | 1,058 MiB |
  | buffered write of 1,500 MiB, ms | 374 to 418 | 644 to 1,281 | 475 to 744 | 879 to 1,015 |
  | `fallocate` of 2 GiB | works | `ENOSPC` | `ENOSPC` | `ENOSPC` |

  These are five to twelve runs each of the volume package alone, on 32 cores at a load of 50 to 200. No streaming writer got `ENOSPC`, also not four at once.
  But one `fallocate` beyond the window always does, as does any run that uses the window up while the executor restarts (M3, M8). And 1,500 idle mounts would take 73 GiB with the smallest window (M25).
  The inode tables beyond the window were not covered either.
- **Avoid it** with a file system of the executor's own, or with `--mount-size-limit none`.
- **Test:** `TestFullDiskLosesNoAcceptedWrite` and `TestDiskThatAnotherProgramFills` in `test/fault`.
