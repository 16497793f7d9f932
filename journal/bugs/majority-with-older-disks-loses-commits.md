# A majority with older disks loses commits without an error

- **Status:** open, and beyond [the fault model](../../docs/recovery.md#fault-model).
- **Found by:** an independent tester (a model), in the comparison of two pages: one said that an old disk never costs a right answer.
- **Trigger:** More storage nodes than `--max-stale-disks` return with older copies of their disks, and no other node has the newest commits.
- **Symptom:** The cluster is healthy, new mounts show an older head, and generation numbers are used again (P1, P2, P4).
- **Cause:** Those disks look like a restart, and no storage node has a record of the lost commits.
- **What is covered:** A mount that has seen a lost generation [gives `history_lost`](earlier-mount-overwrites-a-commit-after-a-rollback.md). An executor whose mounts have ended keeps no such record.
- **Test:** `TestMajorityWithOlderDisksLosesACommitWithoutAnError` in `test/knownbugs`, as an expected failure.
