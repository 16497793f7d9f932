# `unmount` and `cleanup` ignored a revoked acknowledgement

- **Status:** fixed, except that `mounts` shows no `problem` until another call on the mount has adopted the revocation.
- **Found by:** an independent tester (a model).
- **Symptom:** A commit was applied and exited 76. Its repeat conflicted, and lost the reply to its acknowledgement. `unmount` then returned no `unreported_commit`, and `cleanup` removed the mount (C3).
- **Cause:** `Unmount` adopted the clients' records only if the state had an unreported outcome, which the acknowledgement had removed.
- **Fix:** It also adopts them if a revocation can restore an outcome.
- **Cost:** None.
- **Test:** `TestUnmountReportsACommitAfterARevokedAcknowledgement` in `test/writeback`.
