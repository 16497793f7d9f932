# A rebase or a resume turned a moved file into an excluded one

**Found by** an independent tester (a model). With `--exclude build/`, a run moved `state.json` into `build` and rewrote it. After a rebase, or a checkpoint and a resume,
the commit saved only the deletion, and `unmount` dropped the last copy.

**Cause.** A move of an edited file is recognized by its inode, and a new snapshot has new inodes.

**Fix.** The rebase and the checkpoint record each path that a rule covers and that a commit would have saved. The record ends when the path is saved.

**Cost.** A rebase under exclude rules looks for moves, as a commit does. Not measured. A second move of that file, to another excluded path, is recognized only if more than half of its saved content is left.

**Tests.** `TestFileMovedToAnExcludedPathSurvivesANewSnapshot` and `TestSecondMoveAfterARebaseIsSaved` in `test/writeback`.
