# A running executor misses a second restore of the same backup

- **Status:** open. It is shown on the state machine, and not on a running cluster.
- **Found by:** a model that read the code.
- **Trigger:** Restore one backup twice at the same addresses while an executor keeps running. A `watch` that started between the restores skips the reused generations.
- **Cause:** Both restores set the fence index to the backup's log index (W6). The executor's record of erased purges relies on that index too.
- **Suggested fix:** Compare the cluster's ID along with the fence index. No fix was tried.
- **Test:** `TestWatchContinuesAfterARestoreKeepsTheFenceIndex` in `internal/storage/state`, as an expected failure. It covers the watch.
