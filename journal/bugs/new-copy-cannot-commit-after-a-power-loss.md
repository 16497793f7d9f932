# A new copy could not commit after a power loss

- **Found by:** the developers (models), who documented it as a limit.
- **Symptom:** The machine lost power within about 3 s of a mount on the copy backend. The files stayed, but `commit` gave `base_damaged`, also for work that the run had synced. An overlay commits it (M6, M9).
- **Cause:** The copy was flushed in the background, so files that the run never touched could be truncated, and would have passed for its changes.
- **Fix:** A copy is flushed before it is published, as a commit is: by `fsync` of each entry if it is small, and otherwise by `syncfs`. If that fails, the mount is `no_space` and leaves nothing.
  Writing the untouched files again from the cache was rejected on paper: it cannot repair one that the run has edited in part.
- **Regression:** An independent tester (a model) found that this fix let a power loss delete a new copy whose run had only called `fdatasync`: nothing persisted the rename that publishes it any more.
  The parent directory is now synced too (`TestNewCopyKeepsAnOverwriteAfterFdatasync`).
- **Cost:** Every mount of a copy waits for its disk, and a large one also for other programs' writes. A run that ends within 3 s now writes its copy too. Not measured.
- **Not covered:** A copy that an earlier release made just before the power loss.
- **Test:** `TestNewMountCommitsASyncedFileAfterAPowerLoss` in `test/fault`.
