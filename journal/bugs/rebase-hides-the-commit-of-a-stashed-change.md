# A rebase hid the commit of a stashed checkpointed change

**Found by** an independent tester (a model). The original committed a checkpointed file, and a worker deleted it. The resumed mount moved its copy out of the mount,
rebased, moved it back, and committed it again (CP5).

**Cause.** The rebase checked only current changes. Afterwards the path's base was newer than the other mount's commit.

**Fix.** The rebase also checks the paths that have a change set and no change, and conflicts until `--ours` or `--theirs` decides them.
It omits regenerable paths and Git directories, which have their own merge, and forgotten change sets, whose paths are unknown.

**Cost.** A change that was undone for good looks like a stashed one, so it needs a choice too, also in the mounts of a later checkpoint. `--ours .` then keeps the undone state.

**Test.** `TestRebaseReportsTheCommitOfAStashedChange` in `test/writeback`. `TestRebaseHidesTheCommitOfSomeStashedChanges` has the three omitted cases, which are open, as expected failures.
