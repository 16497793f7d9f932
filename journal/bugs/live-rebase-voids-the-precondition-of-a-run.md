# A rebase inside a run lifted the run's preconditions

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** `run --require-unchanged limit` saved a result of the old limit, because its command had called `rebase --live`.
- **Cause:** Preconditions refer to the generation that the mount shows, and a rebase moves that.
- **Fix:** A live rebase, and any rebase through the mount socket, first has storage judge the run's preconditions, after it has read its head. If they hold up to there, moving their base changes nothing. Otherwise it conflicts.
  Storing the first generation with the preconditions would also work, but needs that generation's history through plain rebases and checkpoints.
- **Cost:** One log entry for each such rebase of a run that has preconditions.
- **Test:** `TestRebaseInsideARunKeepsItsPreconditions`.
