# A purge finished while re-encoding was writing the purged pack

- **Found by:** an independent tester (a model).
- **Symptom:** `remaining` was empty, and two storage nodes had the secret in new shards for up to ten minutes.
- **Cause:** An erasure covered the files that existed at its start. The coordinator had the pack in memory, and its shards got their names later.
- **Fix:** An erasure first waits for the writes in progress. A holder refuses a repaired or re-encoded shard, before and after it writes it, if the pack has left the catalog.
- **Cost** (not measured): An erasure waits for the slowest upload that the node is receiving.
- **Not covered:** A coordinator of an earlier release. Compactions have [a later fix](compaction-stores-purged-content.md).
- **Test:** `TestErasureCoversAReencodingInProgress`.
