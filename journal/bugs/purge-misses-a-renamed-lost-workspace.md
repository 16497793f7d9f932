# The purge of a lost workspace misses content that was cached under its former name

- **Status:** open, partly fixed.
- **Found by:** an independent tester (a model).
- **Trigger:** An executor caches a workspace, and `undelete --as` renames it through another executor, or gets no reply. `declare-lost` loses its creation. `delete --purge` of the new name has an empty `remaining`, and that cache has the content.
- **Cause:** An executor knows only the names under which it has used a workspace, and storage has lost the rename (Q4).
- **Why no fix:** The executor that renames a workspace now records the new name. The others would need the lost ID from it, through a record in storage and so a new format version, which was not tried.
- **Test:** `TestPurgeOfALostWorkspaceThatWasRenamed` in `test/purge`, as an expected failure.
