# A job on a branch corrupted a package of the workspace's branch

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After an upgrade on a branch, the workspace had a package's old code with its new `words.db`, and npm accepted that.
- **Cause:** The extension made the file an atomic group, which is always saved. Its neighbors were skipped.
- **Fix:** A file in a package directory that a rule matches forms no database group. Doing that in every output directory would omit a real `dist/results.db`.
- **Cost:** `commit --path` of such a database does not select its log.
- **Test:** `TestDatabaseOfAPackageIsSkippedWithItsPackage` in `test/writeback`.
