# `--keep` deleted a newer backup that the first release had written

- **Found by:** an independent tester (a model).
- **Symptom:** In a location that both releases wrote to during an upgrade, `--keep 2` deleted the newer of two backups.
- **Cause:** A record of 1e12859 has no sequence number, so it sorted before every other.
- **Fix:** Such a record sorts after those that it follows by both name and log index.
- **Cost:** None.
- **Test:** `TestBackupOfTheFirstReleaseCanFollowALaterReleasesBackup`.
