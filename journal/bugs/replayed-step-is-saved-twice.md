# A step that was replayed is saved twice

- **Status:** open for a command's own later commit. Fixed for a run's commit, a resumed mount and an inherited key ([the fix](replayed-commit-is-applied-twice.md)).
- **Found by:** an independent tester (a model).
- **Trigger:** A script repeats `echo charge >> ledger; snapws commit . --path ledger --request-id step-1`, which is replayed, and does not undo it. Its next commit has an unused key, `step-2`, and includes `ledger`. That exits 0, and `ledger` has both lines (C13).
- **Cause:** A new key on `commit` is the documented way to save the covered changes anyway, and the next step's key looks the same.
- **Suggested fix:** Require a flag for that, in place of a new key.
- **Test:** `TestNextKeyedStepSavesAReplayedStepAgain` in `test/knownbugs`, as an expected failure. `TestReplayedStepIsNotSavedTwice` in `test/writeback` has the fixed cases.
