# A running executor misses a restore whose backup predates a `declare-lost`

- **Status:** open. No fix was tried.
- **Found by:** an independent tester (a model).
- **Trigger:** Back up, run `declare-lost`, and restore that backup at the same addresses while an executor keeps running. Its `watch` skips the reused generations, and it can lose the cluster when nodes are replaced.
- **Cause:** The restore's fence index is the backup's log index, which is below that of `declare-lost`. Executors detect only an increase (W6).
- **Suggested fix:** Treat any change of the fence as lost history.
- **Test:** `TestWatchContinuesAfterARestoreLowersTheFenceIndex` in `internal/storage/state`, as an expected failure. It covers the watch.
