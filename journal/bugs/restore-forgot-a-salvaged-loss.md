# `backup verify` passed a backup of a cluster that was restored from a salvaged one

- **Found by:** an independent tester (a model).
- **Symptom:** A backup salvaged a damaged pack, and was restored. The new cluster's backup had no `lost_packs`, and `backup verify` exited 0, although a restore of it had an unreadable file.
- **Cause:** The restore recorded the salvaged frames as an intact, smaller pack, and nothing recorded the rest.
- **Fix:** It also writes a pack without shards for the missing frames, referenced by the same workspaces. Backups list it as lost, and collection drops it once no retained chunk is missing.
  Reads and `verify` skip it, so the file still gives `not_found`.
- **Rejected:** A flag on the salvaged pack, which a compaction would drop. A check of all manifests in `backup verify`, which needs the state as a database.
- **Cost:** A field in the pack record. A cluster that an earlier release restored has no such record: only `snapws verify` shows its loss.
- **Test:** `TestBackupKeepsTheIntactFramesOfADamagedPack` in `test/backup`.
