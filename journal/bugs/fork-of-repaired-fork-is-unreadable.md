# The fork of a repaired fork was unreadable

- **Found by:** an independent tester (a model), in the [repair of lost content](put-of-lost-content-is-unreadable.md).
- **Symptom:** A `put` to the same path repaired an inherited file in a fork without changes. The file was unreadable in a new fork of that fork.
- **Cause:** The repair adds a pack but no row, and `startFork` omitted a layer without rows.
- **Fix:** Since format version 3, it keeps such a layer if that stores any chunk. [No fork is repaired](old-leader-collects-fork-repair.md) at an earlier version.
- **Cost** (not measured): one more layer for such a fork, and for a fork of the first generation of a fork that has committed content since.
- **Test:** `TestWriteOfLostContentIsReadable` (fork of a repaired fork) in `test/backup`.
