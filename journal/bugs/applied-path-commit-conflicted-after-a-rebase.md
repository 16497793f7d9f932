# The repeat of an applied `commit --path` conflicted after a rebase

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `commit --path` with a precondition was applied and exited 76. After an interrupted repeat and a rebase, the next repeat exited 3 if the mount had a change outside its paths (C2, C3).
- **Cause:** The check for later changes captured the whole mount.
- **Fix:** It captures the request's paths.
- **Cost:** None.
- **Test:** `TestAppliedCommitOfPathsIsReportedAfterAnInterruptedRepeatAndARebase` in `test/writeback`.
