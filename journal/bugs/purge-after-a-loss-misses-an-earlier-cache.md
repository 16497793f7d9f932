# After `declare-lost`, a purge misses content that an earlier release cached

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). An upgraded executor repeats every purge, and `discard-lost` needs no names. The fixes and limits below are those of version 3.
- **Found by:** a developer (a model), as a limit of the fixes for [lost workspaces](lost-workspace-cannot-be-purged.md) and [purges between two losses](purge-between-two-overrides-is-skipped.md).
- **Trigger:** An earlier release's executor caches a workspace whose creation is lost. Or it erases for a purge that is lost, and is down during a purge at format version 2 and a second `declare-lost`. After its upgrade, `remaining` is empty, and its cache has the content.
- **Cause:** Earlier releases recorded neither the names of cached workspaces nor the purges that they had received (Q4, Q5).
- **Why version 3 had no fix:** Without those records, the executor would have to erase every unknown workspace, or repeat every purge. Either can erase the last copy of a file.
- **Test:** `TestPurgeErasesALostWorkspaceThatAnEarlierReleaseCached` and `TestUpgradedExecutorErasesAPurgeBetweenTwoOverrides`.
