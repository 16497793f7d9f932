# `rebase --theirs` keeps a checkpointed Git branch that upstream deleted

**Found by** a developer (a model), while fixing [the same bug for other files](theirs-keeps-a-committed-checkpointed-change.md). The original commits a checkpointed branch,
and another commit deletes it. The resumed mount's rebase conflicts, and `--theirs .git` keeps the branch (CP5, X24).

**Cause.** A Git directory is merged by content, in which only the mount has changed the ref.

**Why no fix.** Dropping its paths like other files would remove objects that the mount's later commits need, and G4 forbids dropping a ref that only one side has.
A merge of refs by history was not tried.

**Test.** `TestTheirsKeepsACheckpointedGitBranch` in `test/writeback`, as an expected failure.
