# A purge finished while a shard of a lost pack had the content

- **Found by:** an independent tester (a model).
- **Symptom:** After `declare-lost`, `remaining` was empty while a data shard on the survivor had the secret in plain bytes.
- **Cause:** Collection keeps a lost pack that a retained generation needs, because parts of it may be readable. The pass finished the purge anyway.
- **Fix:** The purge stays pending while the workspace keeps a lost pack of which a member has a shard, unless [it provably has only retained chunks](lost-source-pack-blocks-a-fork-purge.md). The leader logs what to do.
- **Cost:** Such a purge lists every node until the unreadable files are deleted and purged too, also if the shard never had the content. The leader repeats its pass meanwhile.
- **Test:** `TestPurgeIsPendingWhileAShardOfALostPackStays`.
