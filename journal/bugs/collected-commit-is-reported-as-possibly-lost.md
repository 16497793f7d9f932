# A collected commit was reported as possibly lost

- **Status:** fixed, with format version 5.
- **Found by:** an independent tester (a model).
- **Symptom:** An executor is down from a loss until its lease has expired and the newest generation of its mount is collected. The mount was `history_lost`, although that generation had survived.
- **Cause:** [Readmission](../lost-history.md) looks for the generation's record, which a loss and a collection both remove. Missing evidence refuses.
- **Fix:** Collection keeps the ID of each generation from before the last loss, and `ReadLog` returns it.

| option | verdict |
| --- | --- |
| Compare the mount's log index, or its generation's number, with what survived | A survivor of `declare-lost` can have uncommitted entries of a deposed leader, so an equal number can be another commit. A wrong answer would delete the only copy. |
| Keep the IDs only of the generations that mounts pinned at the loss | A mount's record does not name its last commit, so that needs a scan in the log entry that releases the pin. |
| Keep the ID of every generation that was retained at the loss | Chosen. |

- **Cost:** 42 bytes for each such generation, until its workspace is removed. A cluster without a loss stores nothing.
- **Limit:** A generation that was collected before the loss still counts as lost. Its executor was then down for longer than the lease and the retention. `commit --to-fork` saves the mount.
- **Tests:** `TestCommitThatIsCollectedAfterALossIsNotLost` in `test/backup`, and `TestCollectionRetainsOnlyTheIDsOfGenerationsFromBeforeALoss`.
