# A majority with older disks loses commits without an error

- **Status:** open, and beyond [the fault model](../../docs/recovery.md#fault-model).
- **Found by:** an independent tester (a model), in the comparison of two pages: one said that an old disk never costs a right answer.
- **Trigger:** More storage nodes than `--max-stale-disks` return with older copies of their disks, and no other node has the newest commits.
- **Symptom:** The cluster is healthy, new mounts show an older head, and generation numbers are used again (P1, P2, P4).
- **Cause:** Those disks look like a restart, and no storage node has a record of the lost commits.
- **What is covered:** A mount that has seen a lost generation [gives `history_lost`](earlier-mount-overwrites-a-commit-after-a-rollback.md). An executor whose mounts have ended keeps no such record.
- **Why no fix is possible:** If every copy of a commit is rolled back, the storage nodes' disks equal, byte for byte, those of a cluster that stopped before that commit and must restart.
  No rule can serve the second and refuse the first, and nothing can bring the commit back. Only a witness outside those disks could report the loss:

| witness | verdict |
| --- | --- |
| A log position in the identity directory | A snapshot of the machine rolls it back too. It needs a second fsync in every commit, or misses the newest commits. |
| The highest log index that each executor has seen | Storage would serve, and use the numbers again, before that executor connects. Waiting for all executors lets one stop the cluster. Mounts already make this check. |
| The other cells, or the backup location | Neither is on a commit's path, and one cell without backups has neither. |

- **Test:** `TestMajorityWithOlderDisksLosesACommitWithoutAnError` in `test/knownbugs`, as an expected failure.
