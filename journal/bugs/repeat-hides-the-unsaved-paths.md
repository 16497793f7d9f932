# A repeat hid the paths that were not saved

- **Status:** fixed for `put`, `commit-files` and checkpoints, and open for the cases that are not covered.
- **Found by:** a tester, which is a model.
- **Symptom:** The repeat of a `put` of an excluded path had an empty `skipped`.
- **Cause:** Storage records no such list.
- **Fix:** The repeat of a `put`, `commit-files` or merge of a checkpoint has the same changes, so it gives its own list, with storage's recorded omissions.
- **Cost:** None.
- **Not covered:** The repeat of `create`, of a fork's merge, and of a request whose base or proposal is gone. None of those has the first request's changes.
- **Test:** `TestResultsWithoutAnAttempt`. `TestRepeatOfAnImportListsNoSkippedPath` in `test/knownbugs` is an expected failure.
