# A mount reported its lost commit as saved, and a rebase deleted its files

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** `declare-lost` lost a mount's commit. That mount's next `commit` exited 0 with the lost generation's number, and `rebase` or a plain `unmount` deleted the only copy of the files (V3, C1).
- **Cause:** The executor counted the lost commit's paths as saved, so it asked storage nothing. A rebase took their absence from the head for a deletion.
- **Rejected design:** A rebase that merges those paths again by itself. Their ancestor can be an earlier, surviving commit, whose lines would be repeated.
- **Fix:** In a cluster that has recovered from a loss, a mount that has committed and has no pin asks which of its commits storage has. If the last is missing, a `commit` without changes, `unmount`
  and the end of a TTL give `base_expired`. A rebase conflicts on each path of the missing commits that differs in the head, and `--ours` makes it a change again.
- **Cost:** In such a cluster, `unmount` and a `commit` without changes of a mount that has committed need one read from storage, so they fail during an outage.
  A commit that was collected after the pin ended, or inherited from a checkpoint, counts as lost.
- **Limits:** Nothing is checked at format version 1, or before the executor's first response from the recovered cluster since it started.
  A commit that preceded the mount's last rebase without `--live` is part of its base, and only `commit --to-fork` saves a lost base.
- **Test:** `TestMountKeepsTheFilesOfALostCommit` in `test/backup`.
