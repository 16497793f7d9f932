# A choice dropped a file that was moved to a regenerable path

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `rebase --theirs build` or `--ours build` dropped the target, and kept the deletion of its source.
- **Cause:** No regenerable path counted as content.
- **Fix:** A required output of either side counts, so its source conflicts until `--deletions` decides.
- **Cost:** One read of storage if a choice drops upstream's outputs.
- **Test:** `TestChoicesDropNoContentThatBothSidesHave` in `test/writeback`, and `TestRandomRebasesLoseNoContentThatBothSidesHave` in `internal/executor/merge`.
