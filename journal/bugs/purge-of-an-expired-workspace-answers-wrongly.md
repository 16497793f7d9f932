# A purge of an expired workspace gave a wrong answer

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** Purging an expired fork emptied the `remaining` of its expired source's purge, although storage had the content. And after a later workspace of its name was recovered with `undelete --as`,
  `delete WS --purge` of an expired or already purged workspace was `not_found`, or purged an older one.
- **Cause:** `startErasure` reset the `BaseIds` of an erased workspace's restarted purge. `findLastDeletedID` scanned no tombstones, and a purged workspace had none (Q4, Q5).
- **Fix:** The restart keeps those IDs, and the search scans the tombstones. At format version 3, a workspace that was purged, or can no longer be, keeps a disabled tombstone, so that the search selects no older one instead.
- **Cost** (not measured): One small record for each such workspace, for as long as a purge is recorded, and a scan of the tombstones.
- **Test:** `TestPurgeOfAnExpiredForkKeepsTheHoldersOfItsBase`, `TestPurgeFindsItsWorkspaceAfterAnUndeletionOfThatName` and `TestPurgeTakesNoOlderTombstoneForAnUnpurgeableWorkspace` in `internal/storage/state`.
