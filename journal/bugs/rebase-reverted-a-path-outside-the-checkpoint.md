# A rebase reverted a path that neither the mount nor its checkpoint changed

**Found by** an independent tester (a model), in unreleased code. A mount undid a checkpointed edit of `config`, and a later checkpoint was resumed.
After the original committed another edit of `config`, the resumed mount's rebase conflicted, and `--ours .` reverted that edit (X23, X24, P1).

**Cause.** The change set outlived the undone edit, and the rebase took the path for a stashed change.

**Fix.** The check of stashed changes was removed.

**Cost.** [A change that is stashed during a rebase](rebase-hides-the-commit-of-a-stashed-change.md) can be committed twice again.

**Test.** `TestRebaseIgnoresAnUndoneChangeOfAnEarlierCheckpoint` in `test/writeback`.
