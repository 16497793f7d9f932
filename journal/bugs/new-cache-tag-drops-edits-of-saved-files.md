# A run's new `CACHEDIR.TAG` dropped its edits of saved files

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A run edited `data/labels.csv` and tagged `data/` for `tar`. Beside another commit, both were omitted.
- **Cause:** A tag counted in whichever tree the caller passed.
- **Fix:** A new tag covers only a directory that the base lacks, and no file that the mount has saved. A removed tag covers nothing.
- **Cost:** The first commit that tags a saved directory can conflict.
- **Test:** `TestChangeIsSavedUnlessAllEvidenceMakesItOptional` in `test/writeback`, and `TestOnlyChangesThatTheModelAllowsAreOmittedOrYield` in `internal/executor/merge`.
