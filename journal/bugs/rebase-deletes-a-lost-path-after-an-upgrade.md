# After an upgrade, `rebase` deletes the only copy of a lost commit's file

- **Status:** fixed.
- **Found by:** a developer (a model), as a limit of [an earlier fix](lost-commit-check-chose-wrong-paths.md).
- **Trigger:** Under an earlier release's executor, a mount commits a file, and `rebase --live` then updates it. The executor is upgraded, and `declare-lost` or a restore loses that commit. `rebase` exits 0 with the head's version of the file, or without the file.
- **Cause:** That release's live rebase reset the path's generation, and recorded no `commit_generation`. The path looks like one that only other mounts changed (V3).
- **Why it stayed open:** The mount's state no longer shows that it committed the path. A conflict on each such path would also cover those that only other mounts changed. That was not tried.

## Closed

[A mount is fenced](../lost-history.md) unless storage has its newest generation, and always if an earlier release made it. `TestRebaseKeepsALostPathThatAnEarlierReleaseUpdated` in `test/backup`.
