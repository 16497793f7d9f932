# A database in a saved `venv/` lost a transaction

- **Status:** fixed. A first version of another fix caused it, and no release has it.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** Two concurrent commits exited 0, and a row of the database was lost.
- **Cause:** [The fix for installed packages](branch-job-corrupts-an-installed-package.md) formed no group wherever the rule for a package directory matched, also if that directory was saved.
- **Fix:** Only a package directory that is regenerable has no groups.
- **Test:** `TestDatabaseInAPackageDirectoryThatIsSavedKeepsItsGroup` in `test/writeback`.
