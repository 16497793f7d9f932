# A node with a hung or unreadable disk stayed ready

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** A hung follower stopped repair, the removal of a dead node, and cold mounts. A leader with a read error in its state kept an emptied node from catching up.
- **Cause:** No probe depended on the disk, and hung reads kept their slots, so the node answered `busy`, for which readers wait. A failed read for a snapshot was not reported.
- **Fix:** While an operation on a shard's file is over 15 s old, the node fails its probes and `/readyz`, and answers `unavailable` in place of `busy`. A failed read for a snapshot stops the node.
- **Cost:** A disk that is merely that slow counts as down for as long.
- **Tests:** `TestNodeWithAHungDiskIsUnavailable`, `TestFailedReadForASnapshotStopsTheNode`.
