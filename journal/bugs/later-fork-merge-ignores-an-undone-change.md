# A fork's later merge ignores a change that others undid

- **Status:** fixed.
- **Found by:** an independent tester (a model), in [the check of the promises](../promise-check.md).
- **Trigger:** After a fork's first merge, other commits change a path of the source and change it back. The fork changes that path too, and is merged again.
- **Symptom:** The merge is saved, where a mount's commit would conflict (P3). It replaces only the content that the fork started from.
- **Cause:** A fork records only its last merged generation, and the merge compares content with the head. [proposals.md](../proposals.md) has the other designs.
- **Fix:** Storage already had the generation of each merge, for preconditions, and `GetWorkspace` now returns those. A path whose last change is none of them is not based on the head, so storage refuses it as it does a mount's. The log is unchanged.
- **Cost:** A later merge reads the history of each path that it changes, 1,024 in a call. For 10,000 paths it took 516 to 828 ms (six runs) instead of 556 to 607 (three).
- **Not covered:** Storage nodes of release 6d97976. A new entry in a directory that the fork created, and that others deleted, created again and then gave another mode and back.
- **Test:** `TestLaterForkMergeConflictsAsAMountDoes` in `test/writeback`.
