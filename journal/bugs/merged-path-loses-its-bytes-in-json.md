# `merged_paths` lost the bytes of a path that is not UTF-8

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** JSON had only U+FFFD, so the caller could not tell which file to read again.
- **Cause:** `CommitResult` had no raw form of those paths.
- **Fix:** `merged_paths_base64` has them.
- **Cost:** None.
- **Test:** `TestCommitResultHasItsRawMergedPaths`.
