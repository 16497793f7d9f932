# A full disk or a quota stops nodes

- **Status:** open.
- **Found by:** an independent tester (a model), at 1e12859.
- **Symptom:** A node whose identity directory is full stops at a membership change. A quota ends a node. A full leader keeps leading while its followers have room only for the log. A node that starts on a full disk ignores SIGTERM, and one that is full of collected packs never finishes a snapshot.
- **Cause:** `writeIdentity` has no reserve, `SpaceGuard` knows only `ENOSPC`, the handover asks who accepts shards, `pebble.Open` retries without end, and the sweep runs only after recovery.
- **Suggested fix:** Preallocate a spare identity file, treat `EDQUOT` as `ENOSPC`, hand over by `isDiskFull`, open the store in a goroutine, and delete the old state when a download lacks room.
- **Test:** `TestFullIdentityDiskStopsNodesAtAMembershipChange` in `test/knownbugs`, as an expected failure.
