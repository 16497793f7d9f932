# With pnpm 11, any two jobs conflicted

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** The second job exited 3 on `.pnpm-store/v11/index.db`, and the first saved that index without the store.
- **Cause:** A database was never regenerable.
- **Fix:** As for [a package's database](branch-job-corrupts-an-installed-package.md).
- **Cost:** None.
- **Test:** `TestDatabaseOfAPackageIsSkippedWithItsPackage` in `test/writeback`.
