# `mv` of a file with a long path was saved as a deletion

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** On an overlay, a path above 255 bytes that moved to an excluded or regenerable path was lost.
- **Cause:** The overlay refuses that rename, so `mv` copies, and nothing was recorded.
- **Fix:** A copy is a target for [the check of targets](../move-targets.md). Excluded files of the source's size are hashed.
- **Cost:** A commit that deletes a source, and saves no copy of it, lists the excluded directories.
- **Test:** `TestCopyOfADeletedSourceIsSavedOrRefused` in `test/writeback`, and `TestRandomCommitsLoseNoCopyOfADeletedSource` in `internal/executor/merge`.
