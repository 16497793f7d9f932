# After `declare-lost`, a new backup kept purged content

- **Found by:** an independent tester (a model).
- **Symptom:** A lost pack had a purged file and a retained one. After `backup create --keep 1`, the only backup still had the purged file.
- **Cause:** A purge cannot rewrite a lost pack, and the backup reused the location's object for it.
- **Fix:** Once the cluster has finished any purge, a backup replaces such an object by one with only the chunks that its files have (`backup/adoption.go`). Later backups reuse that one.
- **Rejected:** Listing the pack as lost would drop the last copy of the retained file with the older backup.
- **Cost** (not measured): While it reuses a lost pack, each backup reads that object twice and its own state pages once. It fails, and names the object, if that is corrupt.
- **Not covered** (by the code): If a second `declare-lost` loses the purge, later backups lack the purged chunks and do not list the pack as lost.
- **Test:** `TestBackupOmitsThePurgedChunksOfALostPack` in `test/purge`.
