# A step that was replayed is saved twice

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Trigger:** (a) `run --request-id job -- sh -c 'echo charge >> ledger; snapws commit . --path ledger --request-id step-1'` after `step-1` was applied, as in a rerun. It exits 0, and `ledger` has both lines (C13).
  (b) The same without the run's key, from a checkpoint that was made right after the step. A fix for false refusals caused this case.
  (c) After a replay, `commit --path notes --request-id notes-1` exits 76 unapplied, and a plain `commit` saves the replayed change.
- **Cause:** `checkNotSuperseded` takes any key for consent, also the run's and an inherited one. `addSuperseding` records nothing if the replayed generation is the mount's last.
- **Suggested fix:** Apply the check to a run's own commit and to an inherited key with other paths, and cover the pending paths that the replayed generation changed.
- **Test:** `TestKeyedRunSavesAReplayedStepAgain`, `TestResumedRunSavesItsLastStepAgain` in `test/knownbugs`, as an expected failure.
