# A refused write fenced a mount after a clean reboot

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run's last write got `EDQUOT`. After an orderly stop and a reboot, the file's time was 50 ms earlier, and `commit` was `base_damaged`.
- **Cause:** Btrfs sets the time in memory before a write, and stores it only with data. The digest of the stop included it.
- **Fix:** The digest leaves out the times of changed files. One that 6d97976 stored still counts.
- **Cost:** None.
- **Test:** `TestContentDigestIgnoresOnlyTheTimeOfAChangedFile`.
