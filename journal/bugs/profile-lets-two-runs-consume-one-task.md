# Two runs consumed one task file

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Under the agent profile, two runs each deleted `memory/inbox/refund.json` and wrote a result. Both were accepted.
- **Cause:** A merge accepted a deletion on both sides.
- **Fix:** That conflicts unless the file is regenerable, and only a choice resolves it.
- **Cost:** Equal deletions and moves need a rerun, or `rebase --theirs`.
- **Test:** `TestTaskIsConsumedOnceUnderAMergeRule` in `test/writeback`, and `TestRandomMergesConsumeEachTaskOnce` in `internal/executor/merge`.
