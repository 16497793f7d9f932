# A collected commit is reported as possibly lost

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Symptom:** An executor is down from a loss until its lease has expired and the newest generation of its mount is collected. The mount is `history_lost`, although that generation had survived.
- **Cause:** [Readmission](../lost-history.md) looks for the generation's record, which a loss and a collection both remove. Missing evidence refuses.
- **Mitigation:** A running executor checks within seconds of the loss. `commit --to-fork` saves the mount.
- **Test:** `TestCollectedCommitIsReportedAsPossiblyLost` in `test/backup`, as an expected failure.
