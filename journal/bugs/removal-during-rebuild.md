# A removal dropped the last copy of a pack while other nodes were rebuilding

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** Two of five nodes restarted with empty disks. Two removals exited 0 at once, and some workspaces could never be read again.
- **Cause:** The removal counted the shards that the catalog lists, also on nodes that did not have them yet.
- **Fix:** Before a pack loses a shard without a replacement, the remaining holders reread theirs (`Store.CheckIntact`).
- **Cost:** A removal rereads those packs, and waits for their repair.
- **Tests:** `TestRemovalWaitsForEmptiedMembersToRebuild`, `TestRemovalOfASurplusHolderWaitsForRepair`.
