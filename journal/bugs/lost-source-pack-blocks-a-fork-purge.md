# An unrelated lost pack of the source keeps the purge of a `commit --to-fork` pending

- **Status:** partly fixed. It is a regression of [the erasure of a mount's uploads to its source](purge-of-a-fork-leaves-source-uploads.md).
- **Found by:** an independent tester (a model).
- **Trigger:** After `declare-lost`, the source needs a lost pack that has a shard left. After `commit --to-fork F` and `delete F --purge`, `remaining` kept every node, although none had the content (Q5).
- **Cause:** The purge waits for an erasure of the source, which [any such pack kept pending](purge-keeps-a-shard-of-a-lost-pack.md).
- **Fix:** A pass counts the retained chunks that are in no readable source. If the lost packs have exactly that many chunks, they have no purged one, and the erasure finishes.
  That holds only without a base or an open stage, either of which may have some of those chunks. Log application is unchanged.
- **Rejected:** Not waiting for the source, because the lost pack can be the mount's own upload. Comparing the pack's age with the mount's base, because a rebase can follow the upload.
- **Cost:** One more loop over the marks in a workspace with a lost pack. The finished erasure lets executors [drop the source's cached generations](../../docs/purge.md#cost), like any purge after a loss.
- **Still open:** The purge stays pending if a lost pack has a dead chunk or one that was written again, or if the source has a base.
  The pack's index is unreadable, so storage cannot show that it lacks the fork's content. Delete the files that `verify` lists, and purge the source.
- **Left to try:** Record with each pack that generations referenced all of its chunks, and with each erasure that it concerns only uploads. A commit of some paths can reuse a larger upload, so that needs the leader to count a pack's
  referenced chunks across the batches of a stage, and compaction to pass the flag on. It would not cover the packs that exist already.
- **Test:** `TestForkPurgeFinishesIfALostSourcePackHasOnlyRetainedChunks` and `TestPurgeIsPendingIfAChunkOfABaseIsUnclaimed` in `internal/storage/gc`.
  `TestForkPurgeWaitsForALostSourcePackWithAnUnrelatedDeadChunk` there is an expected failure.
