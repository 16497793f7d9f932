# `rebase --theirs` kept a checkpointed change that another mount had committed

**Found by** an independent tester (a model). The original committed a checkpointed file, and a worker deleted it. The resumed mount's rebase conflicted,
but `--theirs` kept its file, and the next commit saved it again (X24, CP5). A `restore`, a rename in the mount and a forgotten commit acted the same.

**Cause.** A choice suppressed the query for committed changes. The merge then found the head equal to the base, and never read the choice.

**Fix.** The rebase also queries the decided paths, and `mergeCommittedChanges` drops the conflicting ones with their atomic groups. Other changes below the choice stay.
[Git directories](theirs-keeps-a-checkpointed-git-branch.md) are not covered.

**Cost.** The queries of storage include the decided paths, and continue after the first conflict.

**Test.** `TestTheirsDropsACommittedCheckpointedChange` and `TestTheirsDropsTheChangeOfAForgottenCommit` in `test/writeback`.
