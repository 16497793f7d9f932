# A copy took every directory for replaced after its executor's disk lost writes

- **Found by:** an independent tester (a model).
- **Symptom:** The data directory's file system lost its unsynced writes within 3 s of a mount on another one. Commits then conflicted without cause, and `rebase --ours .` deleted another run's file (X1, X24, P1).
- **Cause:** `directories.json` was synced only with [the copy](new-copy-cannot-commit-after-a-power-loss.md). It came back empty, which was only logged.
- **Fix:** It is written durably before the mount is published. One that cannot be decoded, as an earlier release can leave it, makes the mount `base_damaged`. After a failed read, recovery tries again.
- **Cost:** Two `fsync` calls for each mount of a copy. Not measured.
- **Test:** `TestCopyThatLostItsDirectoryIdentitiesIsDamaged` in `internal/executor/snapshot/backends`.
