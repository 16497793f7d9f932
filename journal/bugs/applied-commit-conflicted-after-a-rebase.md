# The repeat of an applied commit exited 3 after a rebase

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A commit with a precondition and no key was applied, and exited 76. So did a repeat that was interrupted. After a rebase, the next repeat exited 3, although the mount had no change (C2, C3).
- **Cause:** The interrupted repeat was an open request, whose preconditions a rebase invalidates.
- **Fix:** If the mount has an unreported result and no change, that result answers the open request.
- **Cost:** One capture before such a refusal.
- **Test:** `TestAppliedCommitIsReportedAfterAnInterruptedRepeatAndARebase` in `test/writeback`.
