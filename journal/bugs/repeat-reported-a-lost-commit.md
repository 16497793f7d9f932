# The repeat of a commit reported a lost commit as saved

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** A keyed commit exited 76 and was applied, `status` resolved it, and `declare-lost` lost it. The repeat exited 0 with the lost generation, also after `rebase --ours` (V3, C1, C3).
- **Cause:** The executor answered from its stored outcome without asking storage, and a rebase kept that outcome.
- **Fix:** A commit or a rebase first turns a lost outcome into an open request with the same key, paths, preconditions and fork, so the repeat executes. That covers replays and commits to a fork.
  The first version omitted the paths, so the repeat of `commit --path` exited 75 as another request. An independent tester (a model) found that.
- **Cost:** In a cluster that has recovered from a loss, the repeat needs storage, and exits 76 during an outage.
  If the mount's pin has ended there, a collected commit, an expired key and a deleted fork count as lost, and the repeat creates that fork again.
- **Limits:** Until that commit or rebase, `mounts` and `unmount --discard` describe the stored outcome. [A lost fork whose name was used again](lost-fork-with-a-reused-name-is-reported-saved.md) needs a request ID.
- **Test:** `TestRepeatDoesNotReportALostOutcome` in `test/backup`.
