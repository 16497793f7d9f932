# A checkpointed new file was committed twice once its deletion was collected

**Found by** an independent tester (a model). The original's executor was paused beyond the lease and the retention. A resumed mount committed the new file, and a worker deleted it.
The original's `rebase` and `commit` saved it again (CP5).

**Cause.** For a collected base, `FindCommittedChanges` used the generation of the path's row, and collection had removed the tombstone.

**Fix.** That query reports a path without a row if at least two generations lie between its base and the oldest retained one. Log application is unchanged. A storage node of an earlier release still gives the old answer.

**Cost.** Storage cannot tell such a file from one that nobody committed, so that conflicts too, and needs `--ours`. The message says so.
Because the mount may have the only copy, `--theirs` drops it only if it names the file itself.

**Test.** The last `committed` script of `checkpoints.txt` in `internal/storage/state`, and `TestTheirsMustNameAPossiblyCommittedFile` in `internal/executor/writeback`.
