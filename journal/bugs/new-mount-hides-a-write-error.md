# A new mount hid a write error from a mount that was not yet recovered

- **Status:** fixed. A first version of another fix caused it, and no release has it.
- **Found by:** an independent tester (a model), who tried to break the fixes.
- **Symptom:** A write failed while the executor was down. The mount was recovered after another had begun, and committed 20 MiB of zeros with exit 0.
- **Cause:** [A new mount syncs the pool](new-mount-inherits-an-old-write-error.md), which consumes its error, and only recovered mounts were told. A first repair missed a mount whose recovery had failed once.
- **Fix:** An error of the pool is also kept for each stored mount that has not been recovered.
- **Test:** `test/fault/failedpool_test.go`.
