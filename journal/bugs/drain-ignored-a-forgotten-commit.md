# A drain ignored a forgotten commit

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A copy committed a file and deleted it, and its executor restarted from an older data directory. `drain --checkpoint` exited 0 without a checkpoint (V3).
- **Cause:** It checked an unchanged mount for lost commits, but not for forgotten ones.
- **Fix:** It shares both checks with `unmount`, and fails for that mount with `base_expired`.
- **Cost:** After a restart, it needs one read from storage for each unchanged writable copy.
- **Test:** `TestOlderDataDirectoryDoesNotHideADeletion` in `test/fault`.
