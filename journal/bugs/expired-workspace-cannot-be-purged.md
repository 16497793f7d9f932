# A deleted workspace whose retention has ended cannot be purged

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). The purge of an unknown name erases everything that storage no longer retains. The fixes and limits below are those of version 3.
- **Found by:** an independent tester (a model).
- **Trigger:** `delete WS`, wait for the retention, and `delete WS --purge`: `not_found`. Executors may still have the content in their caches, until they evict it.
- **Cause:** Storage had erased the workspace's record, and with it the ID by which executors know its content.
- **Fix:** At format version 3 an expiry leaves a tombstone with the name and the IDs, for as long as a purge is recorded. A purge starts from it, and also covers the bases that were erased with the workspace.
- **Why the rest stayed open:** A tombstone for ever would grow the state with every fork that has a TTL. For a workspace that shared a pack or predates version 2, only its own records show which forks
  have the content, so a purge from the tombstone could report an empty `remaining` wrongly.
- **Rejected:** An erasure at every expiry would make each node truncate its log, and drop cached relatives, for every fork with a TTL. A full erasure for an unknown name would let a typing error empty every cache.
- **Cost:** Three small records for each expired workspace, for that time.
- **Test:** `TestExpiredWorkspaceIsPurgedFromTheCaches` and `TestWorkspaceIsPurgedAfterItsTombstoneHasEnded`.
