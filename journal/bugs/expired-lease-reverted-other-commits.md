# After an earlier loss, an expired lease made `rebase --ours .` revert other writers' commits

- **Status:** fixed. No release has the bug.
- **Found by:** an independent tester (a model), as a regression of [an earlier fix](rebased-lost-commit-is-reported-saved.md).
- **Symptom:** A mount that was opened after a loss committed and rebased. Its lease expired, and its base was collected. `unmount` gave `base_expired`, and `rebase --ours .` reverted paths that the mount had never changed (X21, X23, H17).
- **Cause:** The check did not ask whether the loss came after the mount's pin. A rebase kept no paths of the mount's commits, so every path that differed in the head counted as lost.
- **Fix:** A mount records the fence index before it opens its pin, and has no lost commit while that index is current.
  A rebase and a checkpoint keep the hashes of the paths that the mount has committed, and only those paths can count as lost. No attempt failed.
- **Cost:** In a cluster that has recovered from a loss, one more linearizable read in each writable mount and each rebase without `--live`.
  In every cluster, the record and the checkpoints of a rebased mount have 8 bytes for each distinct path that it has committed. Neither was measured.
- **Limits:** The hashes have no generations, so beside a lost commit from before a rebase, the paths of the mount's surviving commits conflict too.
  No fence index is recorded by an earlier release's executor, under a leader that supports only version 2, or before a response has told the executor of the loss. Such a mount counts its collected commits as lost once its lease has expired.
- **Tests:** `TestCollectedCommitsAfterAnEarlierLossAreNotLost`, `TestMountKeepsTheFilesOfALostCommitAfterARebase` and `TestResumedMountKeepsOnlyItsOwnLostPathsFromBeforeARebase` in `test/backup`.
