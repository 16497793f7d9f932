# A purge cannot reach a workspace whose creation was lost

- **Status:** open.
- **Found by:** the developer (a model) who fixed [the related bug](purge-trusted-indexes-of-a-lost-log.md).
- **Trigger:** `declare-lost` loses a workspace's creation. `delete WS --purge` is `not_found`, and executors' caches can still have the content.
- **Cause:** Storage has no record of the ID by which executors know the content (Q4).
- **Why no fix:** Erasing every unknown workspace at a fence could erase the last copy of a file. A purge by a name that executors have cached was not tried.
- **Test:** `TestWorkspaceWhoseCreationWasLostCannotBePurged` in `test/purge`, as an expected failure.
