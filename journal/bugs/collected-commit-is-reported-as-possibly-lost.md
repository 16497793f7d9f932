# A collected commit is reported as possibly lost

- **Status:** open.
- **Found by:** an independent tester (a model).
- **Symptom:** In a cluster that has ever recovered from a loss, a mount's pin ends, and its commit is then collected. `unmount` gives `base_expired`, the TTL does not remove the mount,
  and `rebase` conflicts on each path of that commit that has changed since.
- **Cause:** [The check for lost commits](lost-commit-was-reported-saved.md) looks for the commit's generation record, which a loss and a collection both remove.
- **Mitigation:** Both errors say that the executor cannot tell. The conflict says to compare the versions, because `--ours` overwrites other writers' content.
- **Rejected design:** Skipping the check if the fence index is that of the mount's creation. By the code, two restores of one backup can have the same index, and a rebase would then delete a lost commit's only copy. No fix was tried.
- **Test:** `TestCollectedCommitIsReportedAsPossiblyLost` in `test/backup`, as an expected failure.
