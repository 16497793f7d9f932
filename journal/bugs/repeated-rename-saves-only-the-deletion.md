# A repeated rename saved only the deletion

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** While the executor was paused, a file went through three directories and again into an excluded one. The commit saved its deletion.
- **Cause:** The kernel merges an event into an equal one that is still queued, so the chain ended at a name without a file.
- **Fix:** Such a chain has an unknown target, and an unchanged file is also found by its content.
- **Cost:** See [the check of targets](../move-targets.md).
- **Test:** `TestRenamesThatEndWithoutAFileAreReported` in `internal/executor/snapshot/renames`.
