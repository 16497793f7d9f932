# A read-only run of a checkpoint left its mount, without a TTL

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `run --read-only --checkpoint ID` exited 0 with a `kept_path`.
- **Cause:** The checkpoint's changes counted as the run's unsaved work.
- **Fix:** Such a run discards its mount. The checkpoint still has the changes.
- **Cost:** None.
- **Test:** `TestRunLifetime` in `test/writeback`, and `test_read_only_run_of_a_checkpoint_keeps_no_mount`.
