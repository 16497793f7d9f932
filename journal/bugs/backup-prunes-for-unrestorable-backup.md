# `backup create` exited 0 for a backup that does not restore, and pruned the good ones

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** A volume mounted during the backup, a second cluster in the location, or a web server in place of S3 gave exit 0. `NAME.bak` counted toward `--keep`.
- **Cause:** Nothing read back what was written, a location had no owner until its first record, and any suffix made a backup's name.
- **Fix:** The record is written only if the location lists every object, and withdrawn if another appeared. Pruning first reads back what the deleted backups do not share with the new one, and leaves another cluster's backups. Names must have the exact form. Statuses below 500 are permanent, except 307, 408, 409 and 429.
- **Cost:** A pruning run reads the state pages, and the packs that are newer than the oldest deleted backup; not measured.
- **Tests:** `TestBackupThatDoesNotRestorePrunesNothing`, `TestBackupsOfTwoClustersDoNotShareALocation`, `TestPruneKeepsWhatItCannotAttribute`, `TestFileBesideARecordIsNoBackup`, `TestOnlyTransientFailuresAreRetryable`.
