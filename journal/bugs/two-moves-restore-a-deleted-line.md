# Moves to two names restored a deleted line

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** If one side also edited the file, both names were saved, one with the line that the other side had removed.
- **Cause:** The search for moves compared whole digests.
- **Fix:** [A deletion on both sides conflicts](profile-lets-two-runs-consume-one-task.md), so no search is needed.
- **Cost:** As there.
- **Test:** `TestTaskIsConsumedOnceUnderAMergeRule` in `test/writeback`, and `TestRandomMergesConsumeEachTaskOnce` in `internal/executor/merge`.
