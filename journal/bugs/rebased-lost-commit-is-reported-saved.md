# After a rebase, a lost commit is reported as saved

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A mount committed and rebased without `--live`, and `declare-lost` lost the commit. `commit` and `drain --checkpoint` exited 0, and `unmount` deleted the only copy (V3, C1).
- **Cause:** A rebase replaces the commit state, so [the check for lost commits](lost-commit-was-reported-saved.md) had no commit to look for.
- **Fix:** A rebase keeps the generation and the mount ID of the last commit. That commit counts as lost if storage has neither it nor the mount's base.
- **Cost:** One more synced write in each rebase of a mount that has committed; not measured. In a cluster that has recovered from a loss, its `unmount` needs storage after a rebase too.
  After such a loss, [every path that the mount has ever committed](expired-lease-reverted-other-commits.md) conflicts if it differs in the head.
- **Limits:** An earlier release's rebase kept no such record. Its mount cannot be told from one that never committed, and no fix was tried.

## Closed

[A mount is fenced](../lost-history.md) unless storage has its newest generation, and always if an earlier release made it. `TestMountKeepsTheFilesOfALostCommitAfterARebase` and `TestUnmountKeepsALostCommitThatAnEarlierReleaseRebased` in `test/backup`.
