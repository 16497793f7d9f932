# A job on a branch corrupted a package of the workspace's branch

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** After an upgrade on a branch, the workspace had a package's old code with its new `words.db`, and npm accepted that.
- **Cause:** The extension made the file an atomic group, which is always saved. Its neighbors were skipped.
- **Fix:** A file in a regenerable package directory forms no database group, unless the caller may have named it. The first version asked only whether a rule matches, and a second tester lost a transaction in a `venv/` that Git did not ignore. Doing that in every output directory would omit a real `dist/results.db`.
- **Cost:** A rebase treats such a database and its log as separate outputs.
- **Test:** `TestDatabaseOfAPackageIsSkippedWithItsPackage` and `TestDatabaseInAPackageDirectoryThatIsSavedKeepsItsGroup` in `test/writeback`.
