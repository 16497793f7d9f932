# A compaction stored purged content after its erasure

- **Found by:** a developer (a model), as a limit of [an earlier fix](purge-misses-a-running-reencoding.md).
- **Symptom:** A compaction read a workspace's content before a purge, and uploaded it after a storage node had erased it. `remaining` did not name that node, which kept the content until its next sweep (Q4, Q5).
- **Cause:** An erasure covers only the shards that exist or are being written at its start.
- **Fix:** A compaction's upload names its workspace and the log index of its inventory. A holder refuses it, before and after it writes the file, if that workspace has started a purge or was removed since. The sender then stops, and drops its packs.
- **Cost** (not measured): Two reads of the catalog for each shard of a compaction. Storage would have refused such a compaction's swap anyway.
- **Not covered:** A sender or holder of an earlier release.
- **Test:** `TestCompactionStoresNoContentAfterItsErasure` and `TestOnlyAnInventoryFromBeforeAPurgeIsRefused` in `internal/storage/packstore`.
