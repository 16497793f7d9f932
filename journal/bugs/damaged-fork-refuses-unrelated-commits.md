# Before format version 3, a fork with a lost pack refuses unrelated commits

- **Status:** open.
- **Found by:** an independent tester (a model), as a cost of [an earlier fix](fork-write-relies-on-source-garbage.md).
- **Trigger:** The fork has lost one of its own packs, and a mount has a local copy of an intact inherited file, as each mount of the copy backend does. Its commit is `unavailable`.
- **Cause:** `ListRetainedCopies` counts inherited chunks as lost, since their base may collect them. The commit first repairs them, and a fork's repair needs version 3 (X1).
- **Suggested fix:** Count a base's copy if the generation that the fork pins references it, which costs a scan of that manifest. No fix was tried.
- **Test:** `TestForkWithALostPackRefusesAnUnrelatedCommitAtVersion2` in `test/upgrade`, as an expected failure.
