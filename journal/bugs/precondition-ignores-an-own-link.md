# Preconditions and reads missed the run's own link

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** After `ln -sfn v2 current`, a change of `v2/limit` refused neither `--require-unchanged current/limit`, nor `check`, nor a tracked read.
- **Cause:** Links were resolved only in the saved tree.
- **Fix:** They are resolved in both trees, and the union counts. A commit of some paths and a tracked mount's rebase scan the whole mount for its links first.
- **Cost:** That scan.
- **Not covered:** A link that the run has removed again before any capture.
- **Test:** `TestPreconditionsAndReadsFollowTheLinksOfTheRun`.
