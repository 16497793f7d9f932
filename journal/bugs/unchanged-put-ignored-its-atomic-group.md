# An unchanged `put` ignored its atomic group

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** With `index/` atomic and `index/b` changed after the base, a `put` of the base's `index/a` succeeded with `changed: false`.
- **Cause:** Storage gets no change to judge, and the executor's own check read only the path.
- **Fix:** If the base is not the newest generation, storage judges the group's preconditions in a commit that cannot add a generation. A Git directory that merges is exempt.
- **Cost:** One log entry for such a `put`. Format version 1 has no such commit, so there it exits 75 until the upgrade is complete, or the newest generation is its base.
- **Test:** `TestFiles/UnchangedPutChecksItsGroup` in `test/nomount`, and `TestGroupCheckOfAnUnchangedPutNeedsVersion2` in `test/upgrade`.
