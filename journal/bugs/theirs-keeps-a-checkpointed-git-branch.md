# `rebase --theirs` keeps a checkpointed Git branch that upstream deleted

**Found by** a developer (a model), while fixing [the same bug for other files](theirs-keeps-a-committed-checkpointed-change.md). The original commits a checkpointed branch,
and another commit deletes it. The resumed mount's rebase conflicts, and `--theirs .git` keeps the branch (CP5, X24).

**Cause.** A Git directory is merged by content, in which only the mount has changed the ref.

**Why it stayed open.** Dropping its paths like other files would remove objects that the mount's later commits need, and G4 forbids dropping a ref that only one side has.
A merge of refs by history was not tried.

## Closed

[Only one copy of a checkpoint commits](../copy-groups.md), whatever it does with its files. The rebase is `superseded`. `TestRebaseFencesASupersededMount` in `test/writeback`.
