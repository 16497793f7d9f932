# A deleted note came back under its new name

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** One run deleted a note, and another moved its directory. Both were accepted, and the head had the note.
- **Cause:** A merge accepted a deletion on both sides, and conflicted only if both had a target.
- **Fix:** [A deletion on both sides conflicts.](profile-lets-two-runs-consume-one-task.md)
- **Cost:** As there.
- **Test:** `TestTaskIsConsumedOnceUnderAMergeRule` in `test/writeback`, and `TestRandomMergesConsumeEachTaskOnce` in `internal/executor/merge`.
