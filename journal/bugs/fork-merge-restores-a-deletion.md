# A fork's merge brought back what its source had deleted

- **Status:** closed.
- **Found by:** a tester, which is a model.
- **Symptom:** A second `merge --save run.log --merge text` restored the deleted log. An addition to a directory that the source had renamed created it again.
- **Cause:** An excluded path that the head lacked counted as never saved, and a diverged directory as omitted.
- **Fix:** [A fork merges completely](../fork-merges.md), so the mark is the ancestor of every path that has changed since the fork.
- **Cost:** None.
- **Test:** `TestLaterForkMerges` and `TestForkMergesEqualAMountOrAreRejected`.
