# A media error leaves no record

- **Status:** open.
- **Found by:** the developers (models), in a review of [the fence after a reboot](../shutdown-digest.md).
- **Trigger:** Outside the pool, as on the copy backend, the disk fails to write a run's file while the executor is down, and another program's `syncfs` reports that error.
- **Symptom:** The mount is not `base_damaged` (M33). Once the kernel has evicted the pages, a commit saves zeros in place of the run's bytes.
- **Cause:** The kernel reports an error that was already seen only to descriptors that were open before it.
- **Left to try:** A descriptor in a process that outlives the executor. That narrows the interval to the time in which both are down, and cannot close it.
- **Test:** `TestFailedWriteThatAnotherProgramSawIsCommitted` in `test/fault`, as an expected failure.
