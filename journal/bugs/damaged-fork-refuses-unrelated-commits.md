# Before format version 3, a fork with a lost pack refuses unrelated commits

- **Status:** fixed.
- **Found by:** an independent tester (a model), as a cost of [an earlier fix](fork-write-relies-on-source-garbage.md).
- **Trigger:** The fork has lost one of its own packs, and a mount has a local copy of an intact inherited file, as each mount of the copy backend does. Its commit is `unavailable`.
- **Cause:** `ListRetainedCopies` counts inherited chunks as lost, since their base may collect them. The commit first repairs them, and a fork's repair needs version 3 (X1).
- **Closed by:** This build [sends and applies no commit below format version 3](../finalized-upgrades.md). A cluster of an older release keeps that release's bugs.
- **Test:** `TestStoppedDataOfEachReleaseOpens` in `test/upgrade`.
