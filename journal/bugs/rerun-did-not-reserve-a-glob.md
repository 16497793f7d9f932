# A rerun under a glob conflicted without end

- **Found by** an independent tester (a model).
- **Symptom.** With `--require-unchanged 'index/*.seg'`, or that atomic rule, and a writer that kept adding matches, all 9 executions of `run --retries 8` conflicted.
- **Cause.** A conflict names the matches that exist, and the rerun reserved those names. Each new match was another path.
- **Fix.** The executor remembers which globs of a refused commit match each conflict, and reserves them with the paths. On the leader a glob is a lock of its own, which each later writer of a match must share.
- **Rejected.** Reserving the glob's directory needs no change on the leader, but `*.seg` would then stop the whole workspace for the length of a rerun.
- **Cost** (not measured). Writers of new matches wait for the rerun. The leader matches each commit's paths against the reserved globs of its workspace.
  An executor that restarts between the conflict and the rerun, and a leader of an earlier release, reserve only the paths.
- **Tests.** `TestRerunReservesTheGlobThatItConflictedOn`, `TestGlobCoversItsMatchesAndNoOtherPath`.
