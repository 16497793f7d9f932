# A purge omitted an expired fork that a checkpoint kept

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** A fork deletes an inherited secret, gets a checkpoint whose `--ttl` exceeds the retention, is deleted, and expires. A purge of the source had an empty `remaining`, and a pack had the secret (Q4, Q5).
- **Cause:** `listHoldingForks` omitted a hidden workspace because its forks are listed, but a checkpoint can be its only pin.
- **Fix:** `remaining` lists each checkpoint of such a workspace, with the kind `checkpoint` and its ID.
  If the fork is a copy that expired before the purge, the release of its last pin starts no erasure. `PlanPurge` is then `busy`, and names the checkpoint.
- **Rejected:** Listing the fork's name, which another workspace may have taken, and which `delete --purge` finds only for a limited time.
- **Cost:** One seek for each hidden holder. In the second case, the purge cannot start before the checkpoint is deleted or expires.
- **Test:** `TestPurgeListsTheCheckpointOfAnExpiredFork` and `TestPurgeIsBusyWhileACheckpointPinsAnExpiredCopy` in `internal/storage/state`.
