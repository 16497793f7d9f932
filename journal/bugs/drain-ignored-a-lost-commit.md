# A drain ignored a lost commit

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `drain --checkpoint` exited 0 although a mount had the only copy of a commit that storage had lost.
- **Cause:** It skipped an unchanged mount without [the check for lost commits](lost-commit-was-reported-saved.md).
- **Fix:** It fails for that mount with `base_expired`.
- **Cost:** In a cluster that has recovered from a loss, it needs storage for each mount that has committed.
- **Test:** `TestMountKeepsTheFilesOfALostCommit` in `test/backup`.
