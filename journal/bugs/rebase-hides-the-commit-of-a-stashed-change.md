# A rebase hides the commit of a stashed checkpointed change

**Found by** an independent tester (a model). The original commits a checkpointed file, and a worker deletes it. The resumed mount moves its copy out of the mount,
rebases, moves it back, and commits it again (CP5). The bug is open.

**Cause.** The rebase checks only current changes. Afterwards the path's base is newer than the other mount's commit.

**Why it stayed open.** An attempt also checked the paths that have a change set and no change. A change set outlives a change that was undone for good, so an unrelated commit conflicted, and `--ours .` reverted it. The attempt was removed.
[That regression](rebase-reverted-a-path-outside-the-checkpoint.md) lost a committed edit. Clearing the change set at a checkpoint would let a stashed change be merged twice.

## Closed

[Only one copy of a checkpoint commits](../copy-groups.md), whatever it does with its files. The rebase is `superseded`. `TestRebaseFencesASupersededMount` in `test/writeback`.
