# An unrelated lost pack of the source kept the purge of a `commit --to-fork` pending

- **Status:** fixed. It was a regression of [the erasure of a mount's uploads to its source](purge-of-a-fork-leaves-source-uploads.md).
- **Found by:** an independent tester (a model).
- **Trigger:** After `declare-lost`, the source needs a lost pack that has a shard left. After `commit --to-fork F` and `delete F --purge`, `remaining` kept every node, although none had the content (Q5).
- **Cause:** The purge waits for an erasure of the source, which [any such pack kept pending](purge-keeps-a-shard-of-a-lost-pack.md).
- **First fix:** A pass counts the retained chunks that are in no readable source. If the lost packs have exactly that many chunks, they have no purged one, and the erasure finishes.
  That holds only without a base or an open stage, either of which may have some of those chunks. Log application is unchanged.
- **Second fix:** That left a lost pack with a dead chunk, and a source with a base. But a pack that the source referenced before the mount began cannot have its uploads.
  The executor keeps the lowest log index of a mount's pins, through rebases and losses, and `commit --to-fork` records it in the fork's ancestry (format version 5). For a merged fork the bound is its creation.
  The erasure of the source carries the lowest bound of the purges that wait for it, and any other start resets it to 0. A pass ignores the lost packs below it, and rewrites readable packs as before.
- **Rejected:** Not waiting for the source, because the lost pack can be the mount's own upload. Comparing the pack's age with the mount's base, because a rebase can follow the upload.
  A flag on each pack whose chunks were all referenced by generations: the leader would count across the batches of a stage, and it would not cover the packs that exist already.
- **Cost:** One more loop over the marks in a workspace with a lost pack. The finished erasure lets executors [drop the source's cached generations](../../docs/purge.md#cost), like any purge after a loss.
- **Limit:** The purge rightly waits for a lost pack from the mount's lifetime or later, whose index is unreadable. There is no bound for a mount of a checkpoint or of an earlier release, or for a fork from before format version 5.
- **Tests:** `TestForkPurgeFinishesIfALostSourcePackHasOnlyRetainedChunks`, `TestPurgeIsPendingIfAChunkOfABaseIsUnclaimed`, `TestForkPurgeWaitsOnlyForALostSourcePackThatFollowedItsMount`,
  `TestForkPurgeDoesNotFinishThePendingPurgeOfItsSource` and `TestPurgeOfAMergedForkIgnoresAnOlderLostSourcePack` in `internal/storage/gc`.
