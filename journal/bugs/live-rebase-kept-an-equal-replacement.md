# A live rebase kept a directory's replacement that a plain rebase ends

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A run created `d` again with equal content, and rebased with `--live`. Its later edit of `d/a` conflicted with another run's edit of `d/b` (LR1), and its commit marked `d` as replaced.
- **Cause:** A live rebase saved the new IDs only of the directories that it wrote to, or that had changes.
- **Fix:** It compares the ID of every scanned directory, before it freezes the run.
- **Cost** (not measured): One `statx` for each directory of a copy, and for each one that the run created on an overlay.
- **Test:** `EndsAReplacementWithEqualContent` of `TestLiveRebase` in `test/longrun`.
