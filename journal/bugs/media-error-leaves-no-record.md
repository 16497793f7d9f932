# A media error leaves no record

- **Status:** fixed on ext4, and on Btrfs with one device, of which only ext4 is tested. Open on XFS and the others.
- **Found by:** the developers (models), in a review of [the fence after a reboot](../shutdown-digest.md).
- **Trigger:** Outside the pool, as on the copy backend, the disk fails to write a run's file while the executor is down, and another program's `syncfs` reports that error.
- **Symptom:** The mount is not `base_damaged` (M33). Once the kernel has evicted the pages, a commit saves zeros in place of the run's bytes.
- **Cause:** The kernel reports an error that was already seen only to descriptors that were open before it.
- **Fix:** ext4 logs a warning for each failed write, and counts its warnings in sysfs. Btrfs counts the failed writes of each device. A mount records that count, and its recovery takes a higher one for a lost write.
  Neither needs a process or a privilege.
- **Cost:** A new mount outside the pool reads one file and writes one, without a sync. Any other warning of ext4, such as for a full directory index, also fences the mounts that outlast the next restart.
- **Still open:** XFS has no such counter.
- **Not built:** A descriptor in a process that outlives the executor. The copy backend has none, and it would leave the time in which both are down.
  A volatile overlay keeps the error's sequence number in the kernel, but needs the privilege that most users of the copy backend lack.
- **Tests:** `TestFailedWriteThatAnotherProgramSawIsNotCommitted` in `test/fault`. `TestFailedWriteThatAnotherProgramSawIsCommittedOnXFS` is an expected failure.
