# The repeat of an applied commit exited 1 after the mount's parent was moved

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A commit without a key was applied, its reply was lost, and the mount's parent was renamed. The repeat gave `not_found` (C3).
- **Cause:** The repeat also captures later changes, and failed with that capture.
- **Fix:** A mount that is not in place counts as one that cannot be recovered: the repeat returns the result, and says under `skipped` that later changes are not saved.
- **Cost:** One `lstat` for a commit that follows an unreported one.
- **Test:** `TestRunLifetime` in `test/writeback`.
