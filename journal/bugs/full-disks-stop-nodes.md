# A full disk or a quota stopped nodes

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** A full leader kept leading while its followers had room only for the log. A quota ended a node. A node that started on a full disk ignored SIGTERM and spun. One that was full of collected packs never finished a snapshot.
- **Cause:** The handover asked who accepts shards. `SpaceGuard` knew only `ENOSPC`. Pebble retries a failed flush without end, also in `Open`. The sweep ran only after recovery.
- **Fix:** Nodes report whether they would accept commits. `EDQUOT` counts as a full disk. A stopping node abandons an `Open` that waits for space. A node that waits for space asks another which of its layouts are unlisted, and deletes those.
- **Cost:** A node of the first release is no target of a handover for lack of space.
- **Tests:** `TestFullLeaderHandsOverToANodeWithRoomOnlyForTheLog`, `TestOpenOnAFullDiskEndsWithItsContext`, `TestBlockedNodeDeletesOnlyFilesThatCanNeverBeListed`.
