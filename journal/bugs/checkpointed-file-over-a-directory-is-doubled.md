# A checkpointed file that replaced a directory was committed twice

**Found by** an independent tester (a model). After `rmdir notes; echo payment >notes` and a checkpoint, `commit --merge union` in the original and in a resumed mount saved the line twice (CP5).

**Cause.** A change got no change set if either side was a directory. The checks for forgotten checkpoints and commits had the same gap.

**Fix.** All three use `needsChangeSet`, which holds if either side is a file or link.

**Cost.** Two mounts of a checkpoint that replaces a file with a directory now conflict there, as they do on a deletion. A checkpoint of an earlier release still lacks these change sets.

**Test.** `TestCheckpointedChangeOfTypeIsCommittedOnce` and `TestTheirsDropsTheChangeOfAForgottenCommit` in `test/writeback`.
