# The purge of a lost workspace misses content that was cached under its former name

- **Status:** fixed at format version 4 by [stored ancestry](../purge-ancestry.md). `remaining` has `lost_history` until `discard-lost`, which needs no names. The fixes and limits below are those of version 3.
- **Found by:** an independent tester (a model).
- **Trigger:** An executor caches a workspace, and `undelete --as` renames it through another executor, or gets no reply. `declare-lost` loses its creation. `delete --purge` of the new name has an empty `remaining`, and that cache has the content.
- **Cause:** An executor knows only the names under which it has used a workspace, and storage has lost the rename (Q4).
- **Why version 3 had no fix:** The executor that renames a workspace now records the new name. The others would need the lost ID from it, through a record in storage and so a new format version, which was not tried.
- **Test:** `TestPurgeOfALostWorkspaceThatWasRenamed`.
