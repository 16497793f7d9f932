# A choice for a committed checkpointed path dropped both names of a moved file

**Found by** an independent tester (a model), in unreleased code. The original committed a checkpointed `final` and deleted it.
After `mv draft final` in a resumed mount, `rebase --theirs .` and `commit` removed both names (P1). So did opposite choices for a checkpointed move that the head or the mount had undone.

**Cause.** `mergeCommittedChanges` decided one path at a time, and the deletion of the source stayed.

**Fix.** `checkDroppedMoveTargets` conflicts if the rebase also removes the source of a dropped file, which it finds by inode or equal content.
Beside the deletion or change of any other non-empty file, `--theirs` must name the dropped one. A change that the mount has undone [is no longer a conflict](rebase-reverted-a-path-outside-the-checkpoint.md).

**Cost.** An unrelated deletion makes `--theirs .` conflict on such a file. A rebase that drops one searches for moves once more.

**Test.** `TestTheirsDoesNotDropBothNamesOfACheckpointedPath` in `test/writeback`.
