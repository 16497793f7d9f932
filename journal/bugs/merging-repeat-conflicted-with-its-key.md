# A merging commit exited 3 although its request ID was applied

- **Found by** an independent tester (a model).
- **Symptom.** Two mounts made one change and committed it with one key and a merge mode. The second got a conflict with the first one's generation, in place of a replay (C2, C12).
- **Cause.** The executor finds the conflicts of a merge itself. Storage never saw the key if the mount had merged that file before, and saw it too early if the commits were concurrent.
- **Fix.** `mergeOrReplay` looks up the key before it returns such a conflict. If the key is applied, it sends the unmerged commit. Storage replays that, and the changes are marked as replayed.
- **Cost.** One more read of storage for a keyed merge that conflicts. If that read fails, its error takes the place of the conflict.
- **Test.** `TestMergeConflictWithAnAppliedKeyIsReplayed` in `test/writeback`. Both of its cases fail without the fix.
