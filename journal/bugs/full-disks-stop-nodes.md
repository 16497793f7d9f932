# A full disk or a quota stopped nodes

- **Found by:** an independent tester (a model), in the first release.
- **Symptom:** A full leader kept leading while its followers had room only for the log. A quota ended a node. A node that started on a full disk ignored SIGTERM and spun. One that was full of collected packs never finished a snapshot.
- **Cause:** The handover asked who accepts shards. `SpaceGuard` knew only `ENOSPC`. Pebble retries a failed flush without end, also in `Open`. The sweep ran only after recovery.
- **Fix:** Nodes report whether they would accept commits. `EDQUOT` counts as a full disk. A stopping node abandons an `Open` that waits for space. A node that waits for space asks another which of its layouts are unlisted, and deletes those.
- **Second round:** an independent tester (a model) showed that a leader whose flush waited kept leading among nearly full nodes, and that a node at its quota stayed a target of repair. A waiting leader now hands over to any ready node, and a node that refused a shard is not writable until a trial allocation succeeds.
- **Cost:** A node of the first release is a target of a handover only once the leader waits for space.
- **Tests:** `TestFullLeaderHandsOverToANodeWithRoomOnlyForTheLog`, `TestOpenOnAFullDiskEndsWithItsContext`, `TestBlockedNodeDeletesOnlyFilesThatCanNeverBeListed`, `TestBlockedLeaderHandsOverToANearlyFullMember`, `TestNodeIsNotWritableWhileItsQuotaIsExhausted`.
