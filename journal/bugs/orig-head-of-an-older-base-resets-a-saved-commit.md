# A concurrent run's `ORIG_HEAD` reset a saved Git commit

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After two runs merged, `git reset --hard ORIG_HEAD` dropped a commit that either serial order keeps.
- **Cause:** The mount's value, from its old base, always won.
- **Fix:** If both sides wrote it and only upstream moved `HEAD` or its branch, upstream's stands, as if the mount's commands ran first.
- **Cost:** None.
- **Test:** `TestOriginalHeadOfAnOlderBaseYields` in `test/writeback`.
