# No purge reached a workspace whose creation was lost

- **Status:** fixed, except for the cases under "Not covered".
- **Found by:** the developer (a model) who fixed [the related bug](purge-trusted-indexes-of-a-lost-log.md).
- **Symptom:** `declare-lost` loses a workspace's creation, and executors' caches keep its content. `delete WS --purge` was `not_found`. After the name was created again, its `remaining` became empty.
- **Cause:** Storage has no record of the ID by which executors know the content (Q4).
- **Fix:** An executor records the name, ID and root of each workspace that it pins or creates in its mount store. For a `delete --purge` after a fence, it also erases each recorded workspace of that name
  that storage does not have. The `not_found` of a free name says to create it first. No attempt failed.
- **Second fix:** An independent tester (a model) killed an executor within the 10 ms before the record was synced, and the content outlived it. The record is now synced first (`TestCachedNameSurvivesACrash`).
- **Rejected:** Erasing every unknown workspace at a fence could erase the last copy of a file. Accepting any unknown name needs a new format version, and would report success for a mistyped one.
- **Cost** (not measured): One lookup in the mount store for each pin, one synced write for each new workspace, and one scan of the records each hour.
- **Not covered:** Content that an earlier release cached. A record that a full disk refused, or that is not among the executor's newest 65,536. [A former name](purge-misses-a-renamed-lost-workspace.md).
- **Test:** `TestPurgeErasesALostWorkspaceOfTheSameName` in `test/purge`.
